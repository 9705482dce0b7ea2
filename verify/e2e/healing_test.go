//go:build linux

package e2e

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
)

func TestANamedSpareReplacesADeadLeader(t *testing.T) {
	c := newCluster(t).secured().founded()
	c.settles(c.servers...)
	leader, others := c.roles()
	spare := c.spares(1)[0]
	_, lease := c.holder("n", 10*time.Second)

	c.tenure("cluster", "spares").succeeds("no spares are named")
	c.tenure("cluster", "spares", leader.address()).fails("address of the voter " + leader.name)
	c.tenure("cluster", "spares", spare.address(), "--dead-after=0s").fails("must be from 1s")
	c.tenure("cluster", "spares", spare.address(), "--off").fails("or else turn healing off")
	_, err := c.as(certs.Reader, "bob").Cluster.SetSpares(t.Context(), &pb.SetSparesRequest{Off: true})
	equal(t, pb.RefusalOf(err).GetReason(), pb.Reason_FORBIDDEN)
	c.tenure("cluster", "spares", c.subnet+"99:17400", spare.address()).succeeds("1 of 2 spares ready", "dead for 5m0s", "s4 .* ready", "no server answers")

	leader.kill()
	c.tenure("cluster", "spares", "--dead-after=1s", "--at-most-every=1d").succeeds("dead for 1s", "once in 24h")
	c.settles(append(others, spare)...)
	stillHeld(t, lease)
	c.tenure("cluster", "history").succeeds("a spare for a dead voter")
	if h := result(c.tenure("cluster", "spares", "--json"), &pb.Healing{}); len(h.Spares) != 1 || h.RestsFor.AsDuration() < 23*time.Hour {
		t.Errorf("afterwards: %v", h)
	}
	c.tenure("cluster", "spares", "--off").succeeds("no spares are named")
}
