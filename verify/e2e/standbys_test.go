//go:build linux

package e2e

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// comesToCount waits until a server's metrics have all these lines at once. They trail what a command says by a few ticks.
func (m *member) comesToCount(lines ...string) {
	m.t.Helper()
	eventually(m.t, fmt.Sprintf("the metrics of %s to have %q", m.name, lines), func() bool {
		metrics := must(http.Get("http://" + m.httpAddress() + "/metrics"))
		defer metrics.Body.Close()
		shown := strings.Split(string(must(io.ReadAll(metrics.Body))), "\n")
		return !slices.ContainsFunc(lines, func(line string) bool { return !slices.Contains(shown, line) })
	})
}

func TestAStandbyThatIsDownIsShownAndKeepsOthersFromStopping(t *testing.T) {
	c := newCluster(t).steady().founded()
	a, b, d, token := c.threeUnderAQuorum()
	a.reaches("orders", client.Position{Epoch: token, Offset: 170})
	c.comesToPrint("170", "lease", "get", "orders")
	c.tenure("node", "can-stop", "b", "--json").succeeds(`{"can_stop":true}`)
	c.tenure("node", "can-stop", "b", "--keep", "3").fails("not safe to stop b")
	c.tenure("node", "can-stop", "b", "d").fails("not safe to stop b d")
	c.tenure("node", "can-stop", "b", "nobody").fails("nobody")
	c.tenure("node", "can-stop", "--zone", "nowhere").fails("no node has registered")
	c.tenure("node", "can-stop").fails("name some nodes")
	c.tenure("node", "can-stop", "b", "--keep", "0").fails("at least 1")

	check(t, d.Stand(within(t, patience), client.Candidacy{Shard: "orders", Unfit: true, Condition: client.Down}))
	c.comesToSay(`a standby is down or behind in 1 shard \(orders: d is down\)`)
	c.tenure("lease", "get", "orders").succeeds(`\nd +down `, "Degraded: d is down")
	c.tenure("lease", "list", "--degraded").succeeds(`orders +a +d is down`)
	leader, _ := c.roles()
	leader.comesToCount(`tenure_bad_standbys{condition="down"} 1`, "tenure_degraded_shards 1", "tenure_at_risk_shards 1")
	eventually(t, "the servers to be healthy", func() bool { return c.tenure("health", "--strict", "--only-servers").exitCode() == 0 })
	c.tenure("lease", "move", "orders", "d").fails("on node d is down")
	c.tenure("node", "can-stop", "d").succeeds("safe")
	refused := c.tenure("node", "can-stop", "b")
	refused.fails("not safe")
	matches(t, refused.stdout.String(), `orders +a +a write needs 2 .*\(d is down\)`)

	b.reaches("orders", client.Position{Epoch: token, Offset: 170})
	c.tenure("node", "drain", "a").fails("a is drained and holds no shard, but it is not safe to switch off")
	b.comesToLead(t, "orders")
	check(t, d.Stand(within(t, patience), client.Candidacy{Shard: "orders"}))
	d.reaches("orders", client.Position{Epoch: b.lease("orders").Token(), Offset: 170})
	eventually(t, "the drain to succeed", func() bool { return c.tenure("node", "drain", "a").exitCode() == 0 })
}

func TestAMoveToAReplicaThatIsDownIsCalledOff(t *testing.T) {
	c := newCluster(t).steady().founded()
	a, b, _, token := c.threeUnderAQuorum()
	b.down.Store(true)
	c.tenure("lease", "move", "orders", "b").fails("its state is down, so the move is called off, and a leads on")
	equal(t, c.lease("orders").Successor, "")
	equal(t, a.lease("orders").Token(), token)
}

func TestAFailoverIsLoggedAndFollowedWithItsReason(t *testing.T) {
	c := newCluster(t).steady().founded()
	a, _, d, token := c.threeUnderAQuorum()
	all, one := c.tenure("lease", "failovers", "--follow", "--json"), c.tenure("lease", "failovers", "orders", "--follow")
	for _, p := range []*process{all, one} {
		eventually(t, "the command to follow", func() bool { return p.stderr.String() != "" })
	}
	d.reaches("orders", client.Position{Epoch: token, Offset: 120})
	leader, _ := c.roles()
	c.dies(a)
	positions := fmt.Sprintf(`d %d:120, b %[1]d:100, a \(stopped\)`, token)
	all.prints(`"from":"a","shard":"orders".*"to":"d".*"why":"it was the furthest ahead"`)
	one.prints(`orders went from a to d .*furthest ahead \[` + positions)
	leader.prints(`failover.*shard=orders.*to=d.*furthest ahead.*` + positions)
	c.tenure("lease", "failovers").succeeds(`orders .* d +it was the furthest ahead`)
}

func TestAPolicyKeepsWhatItsFlagsDoNotName(t *testing.T) {
	c := newCluster(t).steady().founded()
	c.tenure("lease", "policy", "kv/", "--ordered").succeeds()
	c.tenure("lease", "policy", "kv/eu/", "--prefer-zone", "b", "--never-zone", "d", "--never-zone", "c").succeeds(`kv/ +true +- +-`, `kv/eu/ +true +b +c,d`)
	c.tenure("lease", "policy", "kv/eu/", "--prefer-zone", "c").fails("cannot be the preferred one")
	c.tenure("lease", "policy", "kv/eu/", "--never-zone", "").succeeds(`kv/eu/ +true +b +-`)
}

func TestAPolicysZonesBearOnRebalancing(t *testing.T) {
	c := newCluster(t).steady().founded()
	c.replica("east", "east", "kv/1", "orders")
	eventually(t, "east to lead", func() bool { return c.lease("kv/1").Holder+c.lease("orders").Holder == "easteast" })
	c.replica("west", "west", "kv/1", "orders")
	c.tenure("lease", "policy", "kv/", "--never-zone", "east").succeeds()
	c.tenure("lease", "policy", "orders", "--prefer-zone", "east").succeeds()
	c.tenure("lease", "rebalance").succeeds()
	equal(t, c.lease("kv/1").Holder+" "+c.lease("orders").Holder, "west east")
	c.tenure("node", "can-stop", "--zone", "west").fails("not safe to stop zone west")
	c.tenure("node", "drain", "--zone", "east", "--keep", "2").fails("zone east is drained and holds no shard, but it is not safe")
}

func TestRefusalsAboutAQuorumAndADateSayWhy(t *testing.T) {
	c := newCluster(t).steady().founded()
	a, b, d, _ := c.threeUnderAQuorum()
	_, err := c.operator().Nodes.Rebuilt(within(t, patience), &pb.RebuiltRequest{Node: "b", IfNoneSince: new(uint64(1 << 40))})
	equal(t, pb.RefusalOf(err).GetReason(), pb.Reason_INVALID)

	for _, r := range []*goReplica{b, d, a} {
		c.dies(r)
	}
	stranger := c.join(client.Config{Name: "stranger"})
	_, err = c.operator().Leases.Acquire(within(t, patience), &pb.AcquireRequest{Shard: "orders", Node: "stranger", Incarnation: stranger.Incarnation(), Ttl: durationpb.New(time.Minute)})
	matches(t, fmt.Sprint(err), "orders has a quorum")
}
