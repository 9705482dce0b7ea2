//go:build linux && acceptance

package e2e

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"tenure/verify/known"
)

// freezeOurs stops tenure-postgres, hold, the watchdog and the hooks, and leaves PostgreSQL running.
func (d *database) freezeOurs(n *postgres) {
	n.signal(syscall.SIGSTOP)
	for pid, command := range descendants(n.cmd.Process.Pid) {
		if strings.HasPrefix(strings.TrimPrefix(command, d.dir+"/"), "tenure") {
			syscall.Kill(pid, syscall.SIGSTOP) // It may have ended.
		}
	}
}

func TestAcceptancePostgresAnswersNoOpenSessionOfAFrozenPrimary(t *testing.T) {
	bug := known.Sometimes(t, "pg-frozen-postmaster")
	d, primary := idle(t, "TENURE_TTL=4s")
	session := must(primary.connectApplication(t.Context()))
	defer session.Close(t.Context())
	check(t, syscall.Kill(int(primary.column(postmasterID)[0]), syscall.SIGSTOP))
	d.freezeOurs(primary)
	d.commit(d.others(primary)...)
	var rows int
	if session.QueryRow(within(t, patience/6), "select count(*) from writes where not pg_is_in_recovery() and id = $1", d.writes[len(d.writes)-1].id).Scan(&rows) == nil {
		bug.Errorf("the old primary answers as one, and has %d of the rows that its successor has committed", rows)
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
