//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRebalance(t *testing.T) {
	c := newCluster(t).steady().founded()
	shards := []string{"u", "v", "w", "x", "y", "z"}
	c.candidate("a", shards...)
	c.candidate("b", shards...)

	c.tenure("lease", "rebalance", "--dry-run").succeeds(`6 leases on 2 nodes`, `\na +6 +3\n`, `\n[u-z] +a +b\n`, `3 shards would move`)
	c.tenure("node", "list").succeeds(`\na +live +6 `)
	c.tenure("lease", "rebalance", "--rate", "9999").fails("the limit is 2000")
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
