package main

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"

	"tenure/verify/history"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

const (
	// testTTL is how long the node's requests last. Its etcd lease is made to outlive any test.
	testTTL  = 200 * time.Millisecond
	patience = 20 * time.Second
)

func TestANodeHoldsAShardWhoseAcquireOutlastsTheTTL(t *testing.T) {
	var acquires atomic.Int64
	r := newRig(t, func(request *pb.TxnRequest) error {
		if acquiring(request) && acquires.Add(1) == 1 {
			time.Sleep(2 * testTTL)
		}
		return nil
	})
	r.awaitToken(t, 0)
	if n := acquires.Load(); n != 1 {
		t.Errorf("the node sent a busy etcd %d acquires", n)
	}
}

func TestANodeClaimsTheKeyOfACopyThatLandsLate(t *testing.T) {
	var delayed atomic.Pointer[pb.TxnRequest]
	r := newRig(t, func(request *pb.TxnRequest) error {
		if acquiring(request) && delayed.CompareAndSwap(nil, request) {
			return rpctypes.ErrGRPCTimeout
		}
		return nil
	})
	first := r.awaitToken(t, 0)
	r.sated.Store(true)
	r.node.Release(t.Context(), first, r.Now())
	r.awaitVacancy(t)
	if _, err := r.etcd.Server.Txn(t.Context(), delayed.Load()); err != nil {
		t.Fatal(err)
	}
	r.awaitToken(t, first.Token)
}

func TestAReleaseThatIsGivenUpStillFreesTheShard(t *testing.T) {
	var refusing atomic.Bool
	r := newRig(t, func(*pb.TxnRequest) error {
		if refusing.Load() {
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
		return nil
	})
	lease := r.awaitToken(t, 0)
	r.sated.Store(true)
	refusing.Store(true)
	r.node.Release(t.Context(), lease, r.Now())
	refusing.Store(false)
	r.awaitVacancy(t)
}

func TestACopyOfAWriteThatLandsLateUndoesNothing(t *testing.T) {
	var delayed atomic.Pointer[pb.TxnRequest]
	r := newRig(t, func(request *pb.TxnRequest) error {
		if len(request.Compare) > 0 && delayed.CompareAndSwap(nil, request) {
			return rpctypes.ErrGRPCTimeout
		}
		return nil
	})
	lease := r.awaitToken(t, 0)
	r.do(t, history.Op{Kind: history.Write, Token: lease.Token, Value: r.journal.NewValue(0, r.Now())})
	last := r.do(t, history.Op{Kind: history.Write, Token: lease.Token, Value: r.journal.NewValue(0, r.Now())})
	if _, err := r.etcd.Server.Txn(t.Context(), delayed.Load()); err != nil {
		t.Fatal(err)
	}
	if got := r.do(t, history.Op{Kind: history.Read}); got != last {
		t.Errorf("read %v after writing %v", got, last)
	}
}

func TestATokenIsNotCheckedAgainstAStaleCopy(t *testing.T) {
	r := newRig(t, func(request *pb.TxnRequest) error {
		if txn.IsTxnSerializable(request) {
			t.Errorf("any server would answer this from its own state: %v", request)
		}
		return nil
	})
	r.do(t, history.Op{Kind: history.Renew, Token: r.awaitToken(t, 0).Token})
}

func acquiring(request *pb.TxnRequest) bool {
	return len(request.Compare) == 0 && request.Success[0].GetRequestTxn() != nil
}

// A rig is one etcd server, and the host of one node that stands for shard 0.
type rig struct {
	system.Host // For the methods that the driver does not call.

	etcd    *embed.Etcd
	node    system.Node
	plan    *plan.Plan
	journal *history.Journal
	origin  time.Time
	sated   atomic.Bool // The node wants the shard no more.

	mu   sync.Mutex
	held system.Lease
}

// newRig shows each transaction to gate, which may delay or refuse it. One that passes takes effect even if
// its caller has gone, as it would once proposed.
func newRig(t *testing.T, gate func(*pb.TxnRequest) error) *rig {
	t.Parallel()
	r := &rig{origin: time.Now(), plan: plan.New(&workload.Workload{
		Nodes: 1, Shards: 1, Replicas: 1, ValueBytes: []workload.Size{{Bytes: 16, Weight: 1}},
		LeaseTTL: testTTL, RenewInterval: testTTL / 4, HeartbeatInterval: testTTL / 4,
	})}
	peer := freeAddress(t)
	server := system.Server{Name: "s1", DataDir: t.TempDir(), Address: freeAddress(t), Peer: peer, PeerListen: peer}
	config := configure(server, 1000)
	config.LogLevel = "fatal"
	config.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(
		func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			switch request := request.(type) {
			case *pb.LeaseGrantRequest:
				request.TTL = 3600
			case *pb.TxnRequest:
				if err := gate(request); err != nil {
					return nil, err
				}
			}
			return handle(context.WithoutCancel(ctx), request)
		})}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var err error
	r.etcd, err = embed.StartEtcd(config)
	check(err)
	t.Cleanup(r.etcd.Close)
	r.journal, err = history.Create(t.TempDir(), history.Origin{Name: "node"})
	check(err)
	cluster, err := open(system.Settings{Voters: []string{server.Address.String()}})
	check(err)
	r.node, err = cluster.Connect(r)
	check(err)
	t.Cleanup(func() { r.node.Close(t.Context()) })
	check(r.node.Join(t.Context()))
	check(r.node.Stand(t.Context(), []int32{0}))
	return r
}

func freeAddress(t *testing.T) netip.AddrPort {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return netip.MustParseAddrPort(listener.Addr().String())
}

// do sends a request until it succeeds, and returns its value.
func (r *rig) do(t *testing.T, op history.Op) history.Value {
	await(t, "the request never succeeded", func() bool {
		op.Due = r.Now()
		r.node.(*node).do(&op)
		return op.Outcome == history.OK
	})
	return op.Value
}

func (r *rig) awaitToken(t *testing.T, above uint64) (held system.Lease) {
	await(t, "the node never came to hold the shard", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		held = r.held
		return held.Token > above
	})
	return held
}

func (r *rig) awaitVacancy(t *testing.T) {
	await(t, "the holder key was never deleted", func() bool {
		got, err := r.etcd.Server.Range(t.Context(), &pb.RangeRequest{Key: holderKey(0)})
		return err == nil && got.Count == 0
	})
}

func await(t *testing.T, failure string, done func() bool) {
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal(failure)
		}
	}
}

func (r *rig) Number() int32             { return 0 }
func (r *rig) Address() netip.Addr       { return netip.Addr{} }
func (r *rig) Plan() *plan.Plan          { return r.plan }
func (r *rig) Now() history.Time         { return time.Since(r.origin) }
func (r *rig) Journal() *history.Journal { return r.journal }
func (r *rig) Releases(system.Lease)     {}
func (r *rig) Wants(int32) bool          { return !r.sated.Load() }
func (r *rig) Lost(system.Lease)         {}

func (r *rig) Holds(l system.Lease, _ history.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held = l
}
