//go:build linux && acceptance

package e2e

import (
	"path/filepath"
	"testing"

	"tenure/internal/certs"
)

func TestAcceptancePostgresCannotBeKeptUnledByAnOutsider(t *testing.T) {
	d := newCluster(t).secured().founded().newDatabase("pg", 101)
	for _, n := range d.nodes {
		dir := filepath.Join(d.dir, "certs-"+n.name)
		check(t, d.authority.Issue(dir, certs.Request{Role: certs.Node, Name: n.name, Prefixes: []string{"postgres"}}))
		succeeding(t, "chown", "-R", "postgres", dir)
		d.start(n, "--certs", dir)
	}
	primary := d.settled()
	d.tenure("hold", "postgres", "--fenced", "--no-position", "--node", "outsider", "--certs", d.issueFor(certs.Node, "outsider", "billing/"),
		"--address", d.subnet+"104:15432", "--promote", "true", "--demote", "true", "--stop", "true").fails("outside the prefixes")
	d.tenure("lease", "move", "postgres", "outsider").fails("does not stand")
	equal(t, d.commit(d.nodes...), primary)

	d.crash(primary) // The members' own prefix must leave them all that a failover needs.
	d.commit(d.others(primary)...)
}
