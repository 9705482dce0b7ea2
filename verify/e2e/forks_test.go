package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/network/certs"
)

// losing has every server put back to a copy of its directory from before some history was made, and falsely vouches for the copies.
func (c *cluster) losing(history func()) {
	for _, m := range c.servers {
		m.kill()
	}
	for _, m := range c.servers {
		check(c.t, os.CopyFS(m.dir+".old", os.DirFS(m.dir)))
		m.start()
	}
	history()
	for _, m := range c.servers {
		m.kill()
	}
	for _, m := range c.servers {
		m.dir += ".old"
		c.tenure("vouch", "--data-dir", m.dir).succeeds()
		m.start()
	}
}

func (c *cluster) bars(nodes uint32) {
	eventually(c.t, "nodes to be barred", func() bool { return c.status().LostHistory.GetBarred() == nodes })
}

func TestNodesThatKnowOfLostHistoryWaitForTheOperator(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	restarting := client.Config{Name: "restarting", Margin: client.NoMargin, Cluster: c.reach(certs.Node, "restarting")}
	restarting.Cluster.StateFile = filepath.Join(c.dir, "state.json")
	hooks := func(line string) int {
		text, _ := os.ReadFile(filepath.Join(c.dir, "hooks"))
		return strings.Count(string(text), line)
	}
	var lostToken uint64
	var stamp string
	var router *client.Router
	var held *process
	c.losing(func() {
		held = c.holding("held", 1)
		eventually(t, "a promotion", func() bool { return hooks("held promote") > 0 })
		node := must(client.Join(within(t, patience), restarting))
		lostToken = must(node.Acquire(within(t, patience), "x")).Token()
		node.Drop()
		conn := must(client.Dial(c.reach(certs.Reader, "router")))
		t.Cleanup(func() { conn.Close() })
		router = must(conn.Router(within(t, patience), ""))
		t.Cleanup(router.Close)
		stamp = curl{t: t}.ask(c, "node/register", object{"node": "plain", "request_id": 1}).header.Get(pb.StampHeader)
		held.freeze() // Once it has called, nothing is granted.
	})
	bystander, lease := c.holder("bystander", time.Minute)
	for range lostToken + 10 {
		must(lease.Put(t.Context(), "k", nil))
	}

	held.thaw()
	joined := make(chan *client.Node, 1)
	go func() {
		node, _ := client.Join(t.Context(), restarting)
		joined <- node
	}()
	eventually(t, "the plain caller to be refused", func() bool { return c.registerWithStamp(stamp).body["history_lost"] == true })
	c.bars(3)
	if _, err := bystander.Acquire(within(t, patience), "x"); err == nil || !strings.Contains(err.Error(), "lost history") {
		t.Errorf("a node that knows of no loss asks for a shard, and is told %v", err)
	}
	promotions := hooks("held promote")
	c.tenure("cluster", "status").succeeds(`HISTORY IS LOST.*3 nodes`, "held was told of revision", "accept-loss")
	leader, _ := c.roles()
	leader.comesToCount("tenure_barred_nodes 3")

	c.tenure("cluster", "accept-loss", "--leases-ended").succeeds("3 nodes may register again")
	c.tenure("cluster", "accept-loss").fails("no node is barred")
	c.registerWithStamp(stamp).ok()
	node := await(t, "the restarted node to join", joined)
	defer node.Drop()
	if token := must(node.Acquire(within(t, patience), "y")).Token(); token < 1<<40 {
		t.Errorf("token %d has not leapt past the lost history", token)
	}
	eventually(t, "hold to promote again", func() bool { return hooks("held promote") > promotions })
	must(router.Await(within(t, patience), "y", 0))
	if route, held := router.Lookup("x"); held {
		t.Errorf("the router still has %v, from the lost history", route)
	}
	stillHeld(t, lease)
	check(t, bystander.Err())
	c.bars(0)
}

func TestALossStopsGrantsWhereItShowsAndThenEverywhere(t *testing.T) {
	c := newCluster(t).secured().founded()
	c.settles(c.servers...)
	told := client.Config{Name: "told", Margin: client.NoMargin, Cluster: c.reach(certs.Node, "told")}
	told.Cluster.TLS = must(client.LoadTLS(c.issue(certs.Request{Role: certs.Node, Name: "told", Prefixes: []string{"theirs/"}})))
	c.losing(func() {
		node := must(client.Join(within(t, patience), told))
		t.Cleanup(node.Drop)
		must(node.Acquire(within(t, patience), "theirs/1"))
	})
	c.bars(1)
	other, _ := c.holder("ours/1", time.Minute)
	refused := func(shard, why string) {
		if _, err := other.Acquire(within(t, patience), shard); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("a node asks for %s, and is told %v", shard, err)
		}
	}
	refused("theirs/1", "waits for an operator")
	c.tenure("cluster", "accept-loss").succeeds("nothing is granted for 61 s")
	refused("ours/2", "until every earlier lease has run out")
}

func TestAStampThatIsNotTheClustersRaisesNoAlarm(t *testing.T) {
	c := newCluster(t).steady().founded()
	var header metadata.MD
	must(c.operator().Nodes.Register(t.Context(), &pb.RegisterRequest{Node: "n"}, grpc.Header(&header)))
	stamp := slices.Max(header.Get(pb.StampHeader))

	c.registerWithStamp("f"+stamp[1:]).refused(http.StatusConflict, "WRONG_CLUSTER")
	c.registerWithStamp(stamp[2:]).refused(http.StatusConflict, "WRONG_CLUSTER")
	c.registerWithStamp("a stamp").refused(http.StatusBadRequest, "INVALID")
	c.registerWithStamp(strings.Repeat(stamp, 3)).refused(http.StatusBadRequest, "INVALID")
	c.registerWithStamp(stamp).ok()
	equal(t, c.status().LostHistory.GetBarred(), uint32(0))
}

func (c *cluster) registerWithStamp(stamp string) reply {
	leader, _ := c.roles()
	return must(curl{t: c.t}.try(leader, http.MethodPost, "/v1/node/register", `{"node": "plain", "request_id": 2}`, stamp))
}
