//go:build linux && acceptance

package e2e

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"tenure/verify/known"
)

// The session begins after hold's last look, and the debugger has asked to see the postmaster exit.
func TestAcceptancePostgresAnswersNoNewSessionOfAPrimaryThatCannotDie(t *testing.T) {
	bug := known.Sometimes(t, "pg-frozen-postmaster")
	d, primary := idle(t, "TENURE_TTL=4s")
	postmaster := int(primary.column(postmasterID)[0])
	d.freezeOurs(primary)
	session, err := primary.connectApplication(t.Context())
	if err != nil {
		return // The fuse has been quicker.
	}
	defer session.Close(t.Context())
	if trap(t, postmaster, unix.PTRACE_O_TRACEEXIT) != nil {
		return
	}
	d.commit(d.others(primary)...)
	if d.readsStale(session, func() {}) {
		bug.Errorf("the old primary answers as one, and lacks a row that its successor has committed")
	}
}

func TestAcceptancePostgresCannotBeKeptUnledByAnOutsider(t *testing.T) {
	bug := known.Sometimes(t, "pg-outsider")
	d, _ := idle(t)
	hold := d.tenure("hold", "postgres", "--node", "outsider", "--address", d.subnet+"104:15432", "--promote", "true", "--demote", "true", "--stop", "true")
	hold.prints("standing")
	d.tenure("lease", "move", "postgres", "outsider").succeeds()
	hold.prints("msg=leading")
	if !slices.ContainsFunc(d.nodes, (*postgres).leads) {
		bug.Errorf("a node that is no member has the lease, and the database has no primary")
	}
}
