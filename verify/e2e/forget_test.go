//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

func TestForgettingANodeWaitsOutItsLeases(t *testing.T) {
	c := newCluster(t).secured().founded()
	node, lease := c.holder("a", 5*time.Second)
	c.tenure("node", "forget", "a", "--no-wait").fails("stop it first|must run out")
	c.tenure("node", "forget", "nobody").fails("there is no node nobody")

	node.Drop()
	promised := lease.Deadline()
	c.tenure("node", "forget", "a").succeeds("a is forgotten")
	if early := time.Until(promised); early > 0 {
		t.Errorf("the node was forgotten %v before the time that it was promised", early)
	}
	leader, _ := c.roles()
	leader.kill()
	if status := c.status(); status.Nodes != 0 || status.Leases != 0 {
		t.Errorf("the next leader has %d nodes and %d leases", status.Nodes, status.Leases)
	}
	if again, _ := c.holder("a", 5*time.Second); again.Incarnation() <= lease.Token() {
		t.Errorf("incarnation %d follows token %d", again.Incarnation(), lease.Token())
	}
}

func TestARetiredShardLosesItsMetadataAndNoOtherDoes(t *testing.T) {
	c := newCluster(t).secured().founded()
	node, doomed := c.holder("s", 3*time.Second)
	neighbour, err := node.Acquire(within(t, patience), "s1")
	check(t, err)
	stillHeld(t, neighbour)
	for i := range 50 {
		_, err := doomed.Put(within(t, patience), fmt.Sprint(i), []byte("value"))
		check(t, err)
	}
	c.tenure("lease", "retire", "s").fails("held by node s", "--force")

	promised := doomed.Deadline()
	c.tenure("lease", "retire", "s", "--force").succeeds("retired 1 shard")
	if early := time.Until(promised); early > 0 {
		t.Errorf("the shard was retired %v before the time that its holder was promised", early)
	}
	leader, _ := c.roles()
	leader.kill()
	if left := result(c.tenure("meta", "list", "s", "--json"), &pb.ListMetaResponse{}); len(left.Items) > 0 {
		t.Errorf("the retired shard has %v", left)
	}
	c.tenure("meta", "list", "s1").succeeds("proof")
	c.tenure("meta", "shards").succeeds(`STATE\ns1 +in use\n$`)
	check(t, neighbour.Release(within(t, patience)))
	c.tenure("meta", "shards", "--abandoned").succeeds(`s1 +abandoned`)

	again, err := node.Acquire(within(t, patience), "s")
	check(t, err)
	if err := node.Check(within(t, patience), "s", doomed.Token()); !errors.Is(err, client.ErrStaleToken) || again.Token() <= doomed.Token() {
		t.Errorf("token %d follows %d, whose check gives %v", again.Token(), doomed.Token(), err)
	}
}
