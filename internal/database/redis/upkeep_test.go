//go:build linux

package redis

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"tenure/internal/database"
	"tenure/internal/network/certs"
	"tenure/verify/known"
)

// These are an administrator's chores that leave a trace after they are over.

func TestAnACLLoadDoesNotLetAReplacedMachineBack(t *testing.T) {
	a, b, _, _ := withStranger(t)
	a.run("ACL", "SAVE")
	successor := newReplica(t, "c")
	successor.must(successor.Follow(a.ctx(), a.holder(5)))
	a.must(a.Check(a.ctx()))
	a.run("ACL", "LOAD")
	a.must(a.Check(a.ctx()))
	a.write("second", 2)
	b.position(true)
	successor.position(true)
	a.confirmsNothing()
}

func TestAMemberFollowsThoughItsTLSFilesAreNewerThanItsServers(t *testing.T) {
	for name, replaced := range map[string][]string{"all": {"ca.crt", "tls.crt", "tls.key"}, "its own": {"tls.crt", "tls.key"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			issue := func() string {
				dir := t.TempDir()
				authority, err := certs.NewAuthority(dir)
				if err == nil {
					err = authority.Issue(dir+"/own", certs.Request{Role: certs.Server, Name: "a"})
				}
				if err != nil {
					t.Fatal(err)
				}
				return dir + "/own/"
			}
			dir, newer := issue(), issue()
			settings := fmt.Sprintf("tls-port 16380\ntls-replication yes\ntls-ca-cert-file %sca.crt\ntls-cert-file %[1]stls.crt\ntls-key-file %[1]stls.key", dir)
			a, b, c := newReplica(t, "a", settings), newReplica(t, "b", settings), newReplica(t, "c", settings)
			a.lead(5)
			holder := a.holder(5)
			holder.Address = a.host + ":16380"
			b.must(b.Follow(b.ctx(), holder))
			for _, file := range replaced {
				a.must(os.Rename(newer+file, dir+file))
			}
			b.position(true)                           // It has claimed its login, and c has not.
			for _, standby := range []*replica{b, c} { // A try fails if the holder's reset overtakes its refusal.
				standby.await("its link", func() bool { return standby.Follow(standby.ctx(), holder) == nil })
			}
			a.write("first", 2)
		})
	}
}

func TestAPrimaryThatWasToldToFailOverIsDemotedAndFollows(t *testing.T) {
	a, b, _ := trio(t)
	a.run("CONFIG", "SET", "masteruser", "unknown", "masterauth", "wrong") // As a former standby has.
	a.run("FAILOVER")
	a.await("its failover", func() bool { return a.shows("master_failover_state:failover-in-progress") })
	a.must(a.Demote(a.ctx()))
	b.lead(6, a)
	b.write("second", 1)
}

func TestAStandbyThatWasWritableGivesNoPositionUntilItHasTakenACopy(t *testing.T) {
	a, b, _ := trio(t)
	b.run("CONFIG", "SET", "replica-read-only", "no")
	b.run("DEL", "first")
	b.must(b.Follow(b.ctx(), a.holder(5)))
	b.run("CONFIG", "SET", "replica-read-only", "yes")
	if _, err := b.Position(b.ctx(), false); !errors.Is(err, database.ErrForked) {
		t.Errorf("its reading gave %v", err)
	}
	b.must(b.Follow(b.ctx(), a.holder(5)))
	if b.position(false); !b.has("first") {
		t.Fatal("it has kept its own write")
	}
}

func TestAStandbyThatWasWritableUnseenGivesNoPosition(t *testing.T) {
	_, b, _ := trio(t)
	bug := known.Bug(t, "redis-writable-standby-keeps-its-writes")
	_, err := b.do(command{"CONFIG", "SET", "replica-read-only", "no"}, command{"DEL", "first"}, command{"CONFIG", "SET", "replica-read-only", "yes"})
	b.must(err)
	if position, err := b.Position(b.ctx(), true); err == nil {
		bug.Errorf("it offers %v without a confirmed write", position)
	}
}

func TestAStandbyThatHasLostItsMarkSaysThatItMayHaveMore(t *testing.T) {
	a, b, _ := trio(t)
	a.run("FUNCTION", "FLUSH")
	a.write("second", 2)
	if position := b.position(true); position.Epoch != 0 || position.Offset == 0 || position.Unsure == 0 {
		t.Fatalf("it is at %v", position)
	}
	unled := newReplica(t, "d", "replicaof no one")
	if unled.run("SET", "old", "x"); unled.position(true).Unsure != 0 {
		t.Fatal("data from before Tenure would hold up a failover")
	}
}
