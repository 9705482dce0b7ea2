//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestPlannedWorkFailsIfTheNextNodeNeverLeads(t *testing.T) {
	t.Parallel()
	for command, why := range map[string]string{"node drain a": "stranded|no other node has taken", "lease move orders b": "without leading|no longer moving"} {
		t.Run(command, func(t *testing.T) {
			p := newPair(t)
			p.node("a").prints("msg=leading")
			p.node("b", "--promote", "sleep 1 && false").prints("standing")
			p.tenure(strings.Fields(command)...).fails(why)
		})
	}
}

func TestResumeWaitsForAHolderThatIsRestarting(t *testing.T) {
	p := newPair(t)
	a := p.node("a")
	a.prints("msg=leading")
	b := p.node("b")
	b.prints("standing")
	p.tenure("lease", "pause", "orders", "--for", "10m").succeeds()
	terminated(p, a)
	p.goes("a.leads")
	a.succeeds()
	p.node("a", "--position", "cat ready").prints("declining")
	resume := p.tenure("lease", "resume", "orders")
	resume.prints("waiting for holders")
	check(t, os.WriteFile(p.path("ready"), []byte("1"), 0o600))
	resume.succeeds()
	p.comes("a.leads")
	if strings.Contains(b.stderr.String(), "token=") {
		t.Error("the restart was a failover")
	}
}

func TestRebalancingDeposesNoPrimaryThatGivesNoPosition(t *testing.T) {
	p := newPair(t)
	a := p.node("a", "--position", "! [ -e a.leads ] && echo 9 || { echo >> asked; false; }", "--check", "echo >> checked")
	a.prints("msg=leading")
	p.node("b", "--position", "echo 1", "--priority", "1").prints("standing")
	lines := func(name string) int {
		text, _ := os.ReadFile(p.path(name))
		return len(text)
	}
	for lines("asked") < 3 {
		p.tenure("lease", "rebalance").fails("")
	}
	checked := lines("checked")
	eventually(t, "two more checks, or a demotion", func() bool {
		return lines("checked") >= checked+2 || strings.Contains(a.stderr.String(), "cannot be kept")
	})
	if strings.Contains(a.stderr.String(), "cannot be kept") {
		t.Error("the primary stepped down for a bound that nobody had asked for")
	}
}

func TestAHoldThatIsStoppedWhileItYieldsGivesItsLastPosition(t *testing.T) {
	c := newCluster(t).founded()
	a := c.holding("a", 0, "--ttl=60s", "--demote-time=20s", "--position", "test -e told && echo 9 || echo 5",
		"--promote", "touch promoted", "--demote", "while test -e promoted && ! test -e told; do sleep 0.05; done")
	a.prints("msg=leading")
	c.holding("b", 5, "--ttl=60s")
	c.tenure("node", "drain", "a", "--no-wait").succeeds()
	a.prints("stepping down")
	a.signal(syscall.SIGTERM)
	time.Sleep(200 * time.Millisecond) // For the signal to arrive. If it is later, this only tests less.
	check(t, os.WriteFile(filepath.Join(c.dir, "told"), nil, 0o600))
	a.succeeds()
	eventually(t, "the shard to wait for the last writes", func() bool {
		return strings.Contains(c.tenure("lease", "get", "orders").succeeds().stdout.String(), "position 9")
	})
}
