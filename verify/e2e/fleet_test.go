//go:build linux

package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// candidate starts a node that stands for the shards, and gives up any that it is asked to.
func (c *cluster) candidate(name string, shards ...string) *client.Node {
	c.t.Helper()
	node := c.join(client.Config{Name: name, Address: name + ":5432", OnLease: func(lease *client.Lease) {
		select {
		case <-lease.Yield():
			lease.Release(context.Background())
		case <-lease.Context().Done():
		}
	}})
	var candidacies []client.Candidacy
	for _, shard := range shards {
		candidacies = append(candidacies, client.Candidacy{Shard: shard})
	}
	check(c.t, node.Stand(within(c.t, patience), candidacies...))
	eventually(c.t, "every shard to be led", func() bool { return c.status().Unled == 0 })
	return node
}

func TestListingsSpanPages(t *testing.T) {
	c := newCluster(t).steady().founded()
	var shards []string
	for i := range pb.MaxPage + 5 {
		shards = append(shards, fmt.Sprintf("s/%04d", i))
	}
	c.candidate("a", shards...)
	_, lease := c.holder("b", pb.MaxTTL)
	for _, key := range []string{"big/1", "big/2", "big/3"} {
		_, err := lease.Put(t.Context(), key, make([]byte, pb.MaxValueBytes))
		check(t, err)
	}
	_, err := lease.Put(t.Context(), "small", []byte("\x1b[2J"))
	check(t, err)

	equal(t, len(result(c.tenure("lease", "list", "--prefix=s/", "--json"), &pb.ListLeasesResponse{}).Leases), len(shards))
	c.tenure("lease", "list").succeeds(`^SHARD +HOLDER +TOKEN`, `\ns/1004 +a +\d+ +10s +a:5432`)
	c.tenure("lease", "get", "b", "--json").succeeds(fmt.Sprintf(`"holder":"b","token":"%d"`, lease.Token()))
	c.tenure("lease", "get", "nobodys").succeeds(`nobodys +\(vacant\)`)
	c.tenure("node", "list").succeeds(`\na +live +1005 +1005 `, `\nb +live +1 +0 `)
	c.tenure("meta", "list", "b").succeeds(`"big/3" +\d+ +1048576 `, `"small" +\d+ +4 +"\\x1b\[2J"`)
	equal(t, c.tenure("meta", "get", "b", "small").succeeds().stdout.String(), "\x1b[2J")
	c.tenure("meta", "get", "b", "absent").fails("NOT_FOUND")
	c.tenure("lease", "get", "two words").fails("INVALID")
}

func TestMoveAndDrain(t *testing.T) {
	c := newCluster(t).steady().founded()
	c.candidate("a", "x", "y", "only-a")
	c.candidate("b", "x", "y")
	c.candidate("dead", "x").Drop()

	c.tenure("lease", "move", "x", "b").succeeds(`x +b `)
	c.tenure("lease", "move", "x", "b").succeeds(`x +b `)
	c.tenure("lease", "move", "only-a", "b").fails("does not stand for")
	c.tenure("lease", "move", "x", "nobody").fails("nobody")
	c.tenure("node", "drain", "nobody").fails("nobody")

	c.tenure("node", "drain", "a").fails("a keeps 1 stranded shard .*: only-a\n")
	c.tenure("node", "list").succeeds(`\na +live,drained +1 `)
	c.tenure("node", "drain", "a", "--undo").succeeds()
	c.tenure("node", "drain", "b").succeeds("b holds no shard")
	eventually(t, "a to hold all", func() bool { return c.status().Unled == 0 })
	c.tenure("lease", "list").succeeds(`\nx +a `, `\ny +a `)

	eventually(t, "the dead node to be missed", func() bool {
		return strings.Contains(c.tenure("node", "list", "--prefix=dead").succeeds().stdout.String(), "silent")
	})
	c.tenure("lease", "move", "x", "dead").fails("dead")
}

// The shard is vacant while the other candidate is asked, and then goes back.
func TestADrainDoesNotSucceedWhileItsShardMayComeBack(t *testing.T) {
	t.Run("by one command", func(t *testing.T) { drainBesideADecliner(t, true) })
	t.Run("by a second", func(t *testing.T) { drainBesideADecliner(t, false) })
}

func drainBesideADecliner(t *testing.T, sawTheRelease bool) {
	var asked atomic.Bool
	c := newCluster(t).steady().founded()
	c.candidate("a", "x")
	declining := c.join(client.Config{Name: "b", OnLease: func(*client.Lease) {}, Position: func(ctx context.Context, _ string) (uint64, error) {
		asked.Store(true)
		<-ctx.Done()
		return 0, ctx.Err()
	}})
	check(t, declining.Stand(within(t, patience), client.Candidacy{Shard: "x"}))
	if sawTheRelease {
		c.tenure("node", "drain", "a").fails("a keeps 1 stranded shard .*: x\n")
		return
	}
	c.tenure("node", "drain", "a", "--no-wait").succeeds()
	eventually(t, "the shard to be released", func() bool { return asked.Load() })
	c.tenure("node", "drain", "a").fails("a keeps 1 stranded shard .*: x\n")
}

func TestADrainDoesNotSucceedWhileAShardThatWasAcquiredIsUnled(t *testing.T) {
	var willing atomic.Bool
	c := newCluster(t).steady().founded()
	_, lease := c.holder("a", pb.MaxTTL)
	other := c.join(client.Config{Name: "b", OnLease: func(l *client.Lease) { <-l.Context().Done() }, Position: func(context.Context, string) (uint64, error) {
		if !willing.Load() {
			return 0, errors.New("the database is down")
		}
		return 1, nil
	}})
	check(t, other.Stand(within(t, patience), client.Candidacy{Shard: "a"}))
	c.tenure("node", "drain", "a", "--no-wait").succeeds()
	check(t, lease.Release(within(t, patience)))

	drain := c.tenure("node", "drain", "a")
	eventually(t, "the drain to wait", func() bool { return strings.Contains(drain.stderr.String(), "to take 1 vacant shard") })
	willing.Store(true)
	drain.succeeds("a holds no shard")
	c.tenure("lease", "get", "a").succeeds(`a +b `)
}

// It may only be paused, and would then be given the shard.
func TestADrainDoesNotSucceedWhileASilentNodeIsTheLastResort(t *testing.T) {
	c := newCluster(t).steady().founded()
	node := c.join(client.Config{Name: "a", TTL: 2 * time.Second, OnLease: func(l *client.Lease) { <-l.Context().Done() }})
	check(t, node.Stand(within(t, patience), client.Candidacy{Shard: "x"}))
	node.Drop()
	eventually(t, "the shard to be vacant, and the node to be missed", func() bool {
		return strings.Contains(c.tenure("node", "list").succeeds().stdout.String(), "silent") && c.status().Unled == 1
	})
	c.tenure("node", "drain", "a", "--timeout=10s").fails("no other node has taken 1 vacant shard")
}

func TestAMoveIsNotDoneByTheLeaseOfAnEarlierProcess(t *testing.T) {
	c := newCluster(t).steady().founded()
	earlier, lease := c.holder("a", 3*time.Second)
	earlier.Drop()
	c.candidate("a", "a")
	shown := c.tenure("lease", "move", "a", "a").succeeds(`\na +a `).stdout.String()
	if slices.Contains(strings.Fields(shown), fmt.Sprint(lease.Token())) {
		t.Errorf("the move has ended with the old token:\n%s", shown)
	}
}

func TestWatchFollowsTheLeader(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	c.candidate("a", "in/x", "out/x")
	c.candidate("b", "in/x", "out/x")
	watch := c.tenure("lease", "watch", "--prefix=in/")
	watch.prints("as of revision")
	start := c.status().Revision

	c.tenure("lease", "move", "in/x", "b").succeeds()
	leader, _ := c.roles()
	leader.kill()
	c.tenure("lease", "move", "out/x", "b").succeeds()
	c.tenure("lease", "move", "in/x", "a").succeeds()
	watch.prints("held by a")
	watch.signal(syscall.SIGINT)
	watch.succeeds(`^SHARD.*\nin/x +a .*\n\nas of .*\n.* vacant\n.* by b .*\n.* vacant\n.* by a .*\n$`)

	c.tenure("lease", "watch", "--json", fmt.Sprint("--after=", start)).prints(`^\{"changes":\[\{"revision":"\d+","lease":\{"shard":"in/x"`)
	c.tenure("lease", "watch", fmt.Sprint("--after=", start+1_000_000)).fails("INVALID")

	// A newcomer knows no change from before its snapshot.
	newcomer := c.spares(1)[0]
	c.tenure("cluster", "replace", leader.name, newcomer.address()).succeeds()
	c.tenure("cluster", "transfer", newcomer.name).succeeds()
	c.tenure("lease", "watch", "--after=1").fails("REVISION_GONE", "without --after")
}
