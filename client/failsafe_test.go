package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

const failsafeTTL = 3 * time.Second

func (c *cluster) withFailsafe(t *testing.T, name string) client.Config {
	cfg := client.Config{Name: name, TTL: failsafeTTL, Margin: client.NoMargin, Cluster: c.way(), Failsafe: client.Failsafe{Listen: freeAddress()}}
	cfg.OnLease = func(*client.Lease) {}
	cfg.Cluster.StateFile = filepath.Join(t.TempDir(), "state")
	return cfg
}

// sponsored returns a lease of a's that b sponsors.
func (c *cluster) sponsored(t *testing.T, a, b client.Config) (_ *client.Lease, standby *client.Node) {
	holder, standby := c.join(t, a), c.join(t, b)
	lease := acquire(t, holder, "orders")
	for _, node := range []*client.Node{holder, standby} {
		check(t, node.Stand(patient(t), client.Candidacy{Shard: "orders"}))
	}
	for ctx := patient(t); !slices.Contains(lease.Sponsors(), b.Name); time.Sleep(10 * time.Millisecond) {
		check(t, errors.Join(ctx.Err(), lease.Err()))
	}
	return lease, standby
}

func TestALeaseOutlastsAnOutageOnlyWhileItsSponsorPromises(t *testing.T) {
	c := newCluster(t)
	lease, standby := c.sponsored(t, c.withFailsafe(t, "a"), c.withFailsafe(t, "b"))
	c.silence(c.founders...)
	time.Sleep(failsafeTTL + time.Second)
	check(t, lease.Err())
	standby.Drop()
	receive(t, lease.Context().Done())
	if !errors.Is(lease.Err(), client.ErrLapsed) {
		t.Errorf("the lease ended with %v", lease.Err())
	}
}

func TestAHolderThatIsCutOffFromTheServersAloneHasStoppedWhenItsSponsorLeads(t *testing.T) {
	c := newCluster(t)
	b := c.withFailsafe(t, "b")
	b.Cluster.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	granted := make(chan *client.Lease, 1)
	b.OnLease = func(l *client.Lease) { granted <- l }
	lease, _ := c.sponsored(t, c.withFailsafe(t, "a"), b)
	c.silence(c.founders...)
	receive(t, granted)
	if lease.Remaining() > 0 {
		t.Errorf("the first holder still has %v", lease.Remaining())
	}
}

func TestANodeThatHasEndedLeavesItsBerthAndItsPort(t *testing.T) {
	c := newCluster(t)
	cfg := c.withFailsafe(t, "a")
	first := c.join(t, cfg)
	if _, err := client.Join(patient(t), cfg); err == nil || !strings.Contains(err.Error(), "state.berth: another process has it locked") {
		t.Errorf("a second node on one berth got %v", err)
	}
	first.Drop()
	c.join(t, cfg)
}

func TestAFailsafeThatCannotWorkIsRefusedBeforeRegistering(t *testing.T) {
	c := newCluster(t)
	good := c.withFailsafe(t, "a")
	for want, spoil := range map[string]func(*client.Config){
		"set Cluster.StateFile":     func(cfg *client.Config) { cfg.Cluster.StateFile = "" },
		"needs Listen":              func(cfg *client.Config) { cfg.Failsafe = client.Failsafe{Advertise: "db-1"} },
		"needs Cluster.Certs":       func(cfg *client.Config) { cfg.Cluster.TLS = &tls.Config{} },
		"no such file or directory": func(cfg *client.Config) { cfg.Failsafe.Berth = filepath.Join(c.dir, "unmounted", "berth") },
		"is not host:port":          func(cfg *client.Config) { cfg.Failsafe.Advertise = "http://db-1" },
		"address already in use":    func(cfg *client.Config) { cfg.Failsafe.Listen = c.founders[0] },
		"address to advertise":      func(cfg *client.Config) { cfg.Failsafe.Advertise = "0.0.0.0" },
		"the ttl is":                func(cfg *client.Config) { cfg.TTL = time.Hour },
	} {
		cfg := good
		spoil(&cfg)
		if _, err := client.Join(patient(t), cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, and got %v", want, err)
		}
	}
	nodes, err := c.Nodes.List(patient(t), &pb.ListNodesRequest{})
	if check(t, err); len(nodes.Nodes) > 0 {
		t.Errorf("%v has registered", nodes.Nodes)
	}
	c.join(t, good) // None of them has kept the berth or the port.
}

// A handCarrier lets a test be the node's peers.
type handCarrier struct{ client.Sponsor }

func (h *handCarrier) Serve(node client.Sponsor) { h.Sponsor = node }
func (*handCarrier) Keep([]client.Peer)          {}
func (*handCarrier) Ask(client.Peer, []byte)     {}
func (*handCarrier) Close()                      {}

func TestASponsorPromisesOnlyTheNodeThatAsksAndNeverFromAnImage(t *testing.T) {
	resume := client.Virtualize(t)
	c, peers := loneCluster(t), &handCarrier{}
	cfg := c.withFailsafe(t, "sponsor")
	cfg.Failsafe, cfg.Tuning.Carrier = client.Failsafe{Advertise: "by-hand"}, peers
	cfg.TTL, cfg.Tuning.HeartbeatInterval = time.Minute, 10*time.Second // So that an ask is the first thing that it does once resumed.
	node := c.join(t, cfg)
	status, err := c.Cluster.Status(patient(t), &pb.StatusRequest{})
	check(t, err)
	ask, err := (&pb.Ask{ClusterId: status.ClusterId, Node: "a", Incarnation: 1, Revision: node.Incarnation(), Number: 1}).MarshalVT()
	check(t, err)
	switch {
	case peers.Asked("a", ask) == nil:
		t.Error("a sound ask was refused")
	case peers.Asked("b", ask) != nil:
		t.Error("b was promised in a's name")
	case peers.Asked("a", ask[:len(ask)-1]) != nil:
		t.Error("an ask that is cut short was answered")
	}
	if resume(); peers.Asked("a", ask) != nil {
		t.Error("a copy of the sponsor has promised")
	}
}
