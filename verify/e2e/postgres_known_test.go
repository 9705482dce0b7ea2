//go:build linux && acceptance

package e2e

import (
	"slices"
	"testing"

	"tenure/verify/known"
)

func TestAcceptancePostgresCannotBeKeptUnledByAnOutsider(t *testing.T) {
	bug := known.Bug(t, "pg-outsider")
	d, _ := idle(t)
	hold := d.tenure("hold", "postgres", "--fenced", "--node", "outsider", "--address", d.subnet+"104:15432", "--promote", "true", "--demote", "true", "--stop", "true")
	hold.prints("standing")
	d.tenure("lease", "move", "postgres", "outsider").succeeds()
	hold.prints("msg=leading")
	if !slices.ContainsFunc(d.nodes, (*postgres).leads) {
		bug.Errorf("a node that is no member has the lease, and the database has no primary")
	}
}
