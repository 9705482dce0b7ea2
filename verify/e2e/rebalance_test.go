//go:build linux

package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tenure/client"
)

func TestRebalance(t *testing.T) {
	c := newCluster(t).steady().founded()
	shards := []string{"u", "v", "w", "x", "y", "z"}
	c.candidate("a", shards...)
	c.candidate("b", shards...)

	c.tenure("lease", "rebalance", "--dry-run").succeeds(`6 leases on 2 nodes`, `\na +6 +3\n`, `\n[u-z] +a +b\n`, `3 shards would move`)
	c.tenure("node", "list").succeeds(`\na +live +6 `)
	c.tenure("lease", "rebalance", "--dry-run", "--json").succeeds(`"moves":3`)
	c.tenure("lease", "rebalance", "--rate", "99999").fails("the limit is 50000")
	c.tenure("lease", "rebalance", "--rate", "0").fails("at least 1")
	c.tenure("lease", "rebalance", "--auto", "--prefer-zone", "east").fails(`no node has registered in zone "east"`)
	c.tenure("lease", "rebalance").succeeds("every node is within a tenth")
	c.tenure("node", "list").succeeds(`\na +live +3 `, `\nb +live +3 `)
	c.tenure("lease", "rebalance", "--dry-run").succeeds("nothing would move")

	c.candidate("c", shards...)
	c.tenure("lease", "rebalance", "--auto", "--rate", "50").succeeds("rebalancing automatically")
	c.tenure("cluster", "transfer").succeeds()
	c.tenure("cluster", "status").succeeds("rebalancing automatically, at up to 50 moves a second")
	eventually(t, "the leases to be even", func() bool {
		r := c.status().Rebalancing
		return r.Balance != nil && r.Balance.Leases == 6 && r.Balance.Even()
	})
	c.tenure("node", "list").succeeds(`\na +live +2 `, `\nb +live +2 `, `\nc +live +2 `)
	c.tenure("lease", "rebalance", "--stop").succeeds("rebalancing is off")
}

func TestRebalanceUnderHoldWaitsForTheReplicaToCatchUp(t *testing.T) {
	c := newCluster(t).steady().founded()
	replayed := filepath.Join(c.dir, "replayed")
	c.holding("a", 9).prints("leading")
	b := c.holding("b", 0, "--priority", "1", "--position", "cat "+replayed)

	check(t, os.WriteFile(replayed, []byte("8"), 0o600))
	c.tenure("lease", "rebalance").fails("1 shard could not be moved")
	equal(t, strings.Join(c.hooks(), ", "), "a promote")

	check(t, os.WriteFile(replayed, []byte("9"), 0o600))
	c.tenure("lease", "rebalance").succeeds()
	b.prints("leading")
	equal(t, strings.Join(c.hooks(), ", "), "a promote, a demote, b promote")
}

func TestUnderHoldAShardGoesBackToAHolderWhoseLastWritesNobodyElseHas(t *testing.T) {
	c := newCluster(t).steady().founded()
	demoted := "grep -q 'a demote [0-9]' " + filepath.Join(c.dir, "hooks")
	c.holding("a", 0, "--position", demoted+" && echo 10 || echo 9").prints("leading")
	c.holding("b", 9, "--priority", "1")

	c.tenure("lease", "rebalance").fails("1 shard could not be moved")
	eventually(t, "a to lead again", func() bool { return strings.Join(c.hooks(), ", ") == "a promote, a demote, a promote" })
}

// inZone starts a candidate that yields at once.
func (c *cluster) inZone(name, zone string, shards []string) *client.Node {
	node := c.join(client.Config{Name: name, Zone: zone, OnLease: func(lease *client.Lease) {
		select {
		case <-lease.Yield():
		case <-lease.Context().Done():
		}
		lease.Release(context.Background())
	}})
	var candidacies []client.Candidacy
	for _, shard := range shards {
		candidacies = append(candidacies, client.Candidacy{Shard: shard})
	}
	check(c.t, node.Stand(within(c.t, patience), candidacies...))
	eventually(c.t, "every shard to be led", func() bool { return c.status().Unled == 0 })
	return node
}

func TestAZoneIsDrainedLetBackAndPreferred(t *testing.T) {
	c := newCluster(t).steady().founded()
	shards := []string{"w", "x", "y", "z"}
	c.inZone("a1", "east", shards)
	c.inZone("a2", "east", shards)
	c.inZone("b", "west", shards)

	c.tenure("node", "drain").fails("name one node")
	c.tenure("node", "drain", "a1", "--zone", "east").fails("name one node")
	c.tenure("node", "drain", "--zone", "East").fails(`zone "East"; the zones include east, west`)
	c.tenure("node", "list").succeeds(`\na1 +live +4 `)
	c.tenure("node", "drain", "--zone", "east").succeeds(`zone east \(2 nodes\) holds no shard`)
	c.tenure("node", "list").succeeds(`\na1 +live,drained +0 `, `\na2 +live,drained +0 `, `\nb +live +4 `)
	c.tenure("node", "drain", "--zone", "west").fails("keeps 4 stranded shards")
	c.tenure("node", "drain", "--zone", "west", "--undo", "--json").succeeds(`"nodes":1`)
	c.tenure("node", "drain", "--zone", "east", "--undo").succeeds("may hold shards again")

	c.tenure("lease", "rebalance", "--prefer-zone", "east").succeeds("no holder is outranked")
	c.tenure("node", "list").succeeds(`\na1 +live +2 `, `\na2 +live +2 `, `\nb +live +0 `)
}
