package replica_test

import (
	"fmt"
	"strings"
	"testing"

	"tenure/verify/sim/world"
)

// These tests show why some waits have no cure. Each plays two runs, after which the servers that start have the same disks and
// sync markers, and so must act alike. In one they ought to serve, and in the other that loses a write.

// knowledge is all that some stopped servers will start from. Their states are made from their logs, which are whole.
func (s *script) knowledge(names ...string) string {
	var all strings.Builder
	for _, name := range names {
		disk := s.Server(name).Disk()
		fmt.Fprintln(&all, name, s.Server(name).MarkerVouches(), disk.Identity, disk.Hard, disk.Base, disk.Entries)
	}
	return all.String()
}

func requireAlike(t *testing.T, a, b *script, names ...string) {
	t.Helper()
	if a.Err() != nil || b.Err() != nil || a.knowledge(names...) != b.knowledge(names...) {
		t.Fatalf("the runs differ (%v, %v):\n%s\n%s", a.Err(), b.Err(), a.knowledge(names...), b.knowledge(names...))
	}
}

func requireOnlyOneMayServe(t *testing.T, honest, lossy *script, lines ...string) {
	t.Helper()
	for _, s := range []*script{honest, lossy} {
		s.playAll(lines...)
		s.Run(world.Promptly)
	}
	if honest.Leader() == nil || honest.Err() != nil || lossy.Err() == nil || !strings.Contains(lossy.out.String(), "acknowledged: ok") {
		t.Errorf("in one run %v leads (%v), and the other ends with %v after\n%s", honest.Leader(), honest.Err(), lossy.Err(), &lossy.out)
	}
}

// The write reaches nobody, or else it reaches s3, which is then rolled back. The power goes before s1 has synced that it committed.
func TestASickLeadersTailCannotBeToldFromAForgottenWrite(t *testing.T) {
	play := func(sick, comesBack string) *script {
		return played(t, "run 500ms", "back-up s3", sick, "send s1 put k acknowledged pad=2000", "run 10ms", "off s1 s2 s3", comesBack, "run 100ms")
	}
	honest, lossy := play("drop from=s1 over=1000", "off s3"), play("drop from=s1 to=s2 over=1000", "restore-blocks s3")
	requireAlike(t, honest, lossy, "s1", "s2", "s3")
	requireOnlyOneMayServe(t, honest, lossy, "drop from=s1 over=1000", "drop kind=tail", "start s1 s2 s3", "run 2s", "off s1", "run 1s", "accept-risk s2 s3")
}

// If s1 and a rebooted s2 served beside a copy of s3, they would do so after s2 had moved by a snapshot too. The operator stands in for
// that rule here. The originals then see only that their processes have restarted beside a dead server, and must serve.
func TestACopiedVotersOriginalCannotBeToldFromARestart(t *testing.T) {
	stopped := func(lines ...string) *script {
		return played(t, append([]string{"run 1s", "kill s2 s3", "run 100ms"}, lines...)...)
	}
	rebooted := stopped("off s2", "back-up s3", "move s3", "off s3", "restore-files s3")
	moved := stopped("move s2", "off s2", "back-up s3", "move s3", "off s3", "restore-files s3")
	requireAlike(t, rebooted, moved, "s1", "s2", "s3")

	moved.playAll("start s2 s3", "run 2s", "accept-risk s2", "run 2s", "ask s1 put k acknowledged via=session", "off s1", "move-back s2 s3", "run 100ms")
	restarted := stopped("off s1")
	requireAlike(t, restarted, moved, "s2", "s3")
	requireOnlyOneMayServe(t, restarted, moved, "start s2 s3")
}
