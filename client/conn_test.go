package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/test/bufconn"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/core/timing"
	"tenure/verify/bubble"
)

// A scriptedLeader gives the answers that a real one gives only at moments that are hard to hit.
type scriptedLeader struct {
	pb.UnimplementedClusterServiceServer
	self *pb.Server

	refusals []*pb.Refusal // For successive puts, after which they succeed.
	watches  []func(*pb.WatchRequest, pb.LeaseService_WatchServer) error
	takes    time.Duration // Over each put.
	calls    atomic.Int32
}

// The two services have methods of the same names, so each is served through a type of its own.
type (
	scriptedMeta struct {
		pb.UnimplementedMetaServiceServer
		*scriptedLeader
	}
	scriptedLeases struct {
		pb.UnimplementedLeaseServiceServer
		*scriptedLeader
	}
)

func (s *scriptedLeader) dial(t *testing.T) *client.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	s.self = &pb.Server{Id: 1, Name: "s1", Address: listener.Addr().String()}
	server := grpc.NewServer()
	pb.RegisterClusterServiceServer(server, s)
	pb.RegisterMetaServiceServer(server, scriptedMeta{scriptedLeader: s})
	pb.RegisterLeaseServiceServer(server, scriptedLeases{scriptedLeader: s})
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	conn, err := client.Dial(client.Cluster{Servers: []string{s.self.Address}})
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func (s *scriptedLeader) Describe(context.Context, *pb.DescribeRequest) (*pb.Description, error) {
	config := &pb.Configuration{ClusterId: "ours", Number: 1, Servers: []*pb.Server{s.self}}
	return &pb.Description{Server: s.self, Stage: pb.Description_MEMBER, Configuration: config, Leader: "s1"}, nil
}

func (s scriptedMeta) Put(ctx context.Context, _ *pb.PutRequest) (*pb.WriteResponse, error) {
	if id := metadata.ValueFromIncomingContext(ctx, pb.ClusterHeader); len(id) != 1 || id[0] != "ours" {
		return nil, pb.Refuse(pb.Reason_INVALID, "the call names clusters %v", id)
	}
	if i := int(s.calls.Add(1)) - 1; i < len(s.refusals) {
		return nil, s.refusals[i]
	}
	time.Sleep(s.takes)
	return &pb.WriteResponse{}, nil
}

func (s scriptedLeases) Watch(request *pb.WatchRequest, stream pb.LeaseService_WatchServer) error {
	return s.watches[s.calls.Add(1)-1](request, stream)
}

func TestConnComesToWaitForALeaderWhoseWritesAreSlow(t *testing.T) {
	t.Parallel()
	leader := &scriptedLeader{takes: 3 * time.Second}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := pb.NewMetaServiceClient(leader.dial(t)).Put(ctx, &pb.PutRequest{RequestId: 1})
	check(t, err)
}

func TestConnRepeatsOnlyWhatCannotTakeEffectTwice(t *testing.T) {
	unknown := pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "")
	stale := pb.Refuse(pb.Reason_STALE_TOKEN, "")
	busy := pb.Refuse(pb.Reason_OVERLOADED, "").After(200 * time.Millisecond)
	for name, c := range map[string]struct {
		requestID uint64
		refusals  []*pb.Refusal
		copies    int32
		err       error
		uncertain bool
		atLeast   time.Duration
	}{
		"refused for now":        {0, []*pb.Refusal{busy}, 2, nil, false, 200 * time.Millisecond},
		"refused for good":       {0, []*pb.Refusal{stale}, 1, stale, false, 0},
		"unknown, without an id": {0, []*pb.Refusal{unknown}, 1, unknown, true, 0},
		"unknown, with an id":    {1, []*pb.Refusal{unknown}, 2, nil, false, 0},
		"unknown, then refused":  {1, []*pb.Refusal{unknown, stale}, 2, stale, true, 0},
	} {
		leader := &scriptedLeader{refusals: c.refusals}
		began := time.Now()
		_, err := pb.NewMetaServiceClient(leader.dial(t)).Put(patient(t), &pb.PutRequest{RequestId: c.requestID})
		if took := time.Since(began); !errors.Is(err, c.err) || errors.Is(err, client.ErrOutcomeUnknown) != c.uncertain || leader.calls.Load() != c.copies || took < c.atLeast {
			t.Errorf("%s: %d copies in %v ended with %v", name, leader.calls.Load(), took, err)
		}
	}
}

func TestRouterStartsOverResumesAndListsAgain(t *testing.T) {
	t.Parallel()
	held := func(shard string, token uint64) []*pb.Lease {
		return []*pb.Lease{{Shard: shard, Holder: "n", Token: token}}
	}
	var port atomic.Int64
	watch := func(after uint64, end error, messages ...*pb.WatchResponse) func(*pb.WatchRequest, pb.LeaseService_WatchServer) error {
		return func(request *pb.WatchRequest, stream pb.LeaseService_WatchServer) error {
			caller, _ := peer.FromContext(stream.Context())
			if last := port.Swap(int64(caller.Addr.(*net.TCPAddr).Port)); last != 0 && last != port.Load() {
				t.Error("it has dialled again, though its connection was sound")
			}
			if request.AfterRevision != after {
				t.Errorf("a watch began after %d; want %d", request.AfterRevision, after)
			}
			for _, m := range messages {
				stream.Send(m)
			}
			if end == nil {
				<-stream.Context().Done()
			}
			return end
		}
	}
	leader := &scriptedLeader{}
	leader.watches = append(leader.watches,
		watch(0, pb.Refuse(pb.Reason_NO_QUORUM, ""), &pb.WatchResponse{Holders: held("half-listed", 1)}),
		watch(0, nil, &pb.WatchResponse{Holders: held("a", 2)}, &pb.WatchResponse{Revision: 5}), // And then silence.
		watch(5, pb.Refuse(pb.Reason_REVISION_GONE, "")),
		watch(0, nil, &pb.WatchResponse{Holders: held("b", 8), Revision: 9}),
	)
	router, err := leader.dial(t).Router(patient(t), "")
	check(t, err)
	defer router.Close()
	if routes, revision := router.Routes(); len(routes) != 1 || routes["a"].Token != 2 || revision != 5 {
		t.Errorf("the first table is %v at %d", routes, revision)
	}
	_, err = router.Await(patient(t), "b", 0)
	check(t, err)
	if routes, revision := router.Routes(); len(routes) != 1 || revision != 9 {
		t.Errorf("the second table is %v at %d", routes, revision)
	}
}

func TestARouterStartsOnAClusterThatHasDoneNothing(t *testing.T) {
	c := newCluster(t)
	router, err := c.Conn.Router(patient(t), "orders/")
	check(t, err)
	defer router.Close()

	node := c.join(t, client.Config{Name: "a"})
	acquire(t, node, "users/1")
	check(t, acquire(t, node, "orders/1").Release(patient(t)))
	last := acquire(t, node, "orders/2")
	_, err = router.Await(patient(t), "orders/2", 0)
	if routes, _ := router.Routes(); err != nil || len(routes) != 1 || routes["orders/2"].Token != last.Token() {
		t.Errorf("the table is %v, %v", routes, err)
	}
}

// A replaceableLeader answers for the three servers of whichever cluster a test says. Its open connections can be lost.
type replaceableLeader struct {
	pb.UnimplementedClusterServiceServer
	cluster atomic.Pointer[string]
	losses  atomic.Int64
	down    atomic.Bool
}

type replaceableLeases struct {
	pb.UnimplementedLeaseServiceServer
	*replaceableLeader
}

// dial is for a test in a bubble. Connections to the followers are never lost.
func (s *replaceableLeader) dial(t *testing.T) *client.Conn {
	s.cluster.Store(new("ours"))
	listener, server := bufconn.Listen(64<<10), grpc.NewServer()
	pb.RegisterClusterServiceServer(server, s)
	pb.RegisterLeaseServiceServer(server, replaceableLeases{replaceableLeader: s})
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	conn, err := client.Dial(client.Cluster{Servers: []string{"s1:1"}, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
		if s.down.Load() {
			return nil, errors.New("refused")
		}
		losses := s.losses.Load()
		conn, err := listener.DialContext(ctx)
		return &wire{Conn: conn, silent: func() bool { return address == "s1:1" && s.losses.Load() > losses }, closed: make(chan struct{})}, err
	}})
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func (s *replaceableLeader) Describe(ctx context.Context, _ *pb.DescribeRequest) (*pb.Description, error) {
	d := &pb.Description{Stage: pb.Description_MEMBER, Configuration: &pb.Configuration{ClusterId: *s.cluster.Load(), Number: 1}, Leader: "s1"}
	for id, name := range []string{"s1", "s2", "s3"} {
		server := &pb.Server{Id: uint64(id + 1), Name: name, Address: name + ":1"}
		d.Configuration.Servers = append(d.Configuration.Servers, server)
		if metadata.ValueFromIncomingContext(ctx, ":authority")[0] == server.Address {
			d.Server = server
		}
	}
	return d, nil
}

func (s replaceableLeases) refusal(ctx context.Context) error {
	switch {
	case metadata.ValueFromIncomingContext(ctx, pb.ClusterHeader)[0] != *s.cluster.Load():
		return pb.Refuse(pb.Reason_WRONG_CLUSTER, "")
	case metadata.ValueFromIncomingContext(ctx, ":authority")[0] != "s1:1":
		return &pb.Refusal{Reason: pb.Reason_NOT_LEADER, Leader: "s1:1"}
	}
	return nil
}

func (s replaceableLeases) Get(ctx context.Context, _ *pb.GetLeaseRequest) (*pb.Lease, error) {
	return &pb.Lease{}, s.refusal(ctx)
}

func (s replaceableLeases) Watch(_ *pb.WatchRequest, stream pb.LeaseService_WatchServer) error {
	holders := []*pb.Lease{{Shard: "s", Holder: "n", Token: 1}}
	for ; s.refusal(stream.Context()) == nil; holders = nil {
		if err := stream.Send(&pb.WatchResponse{Holders: holders, Revision: 1}); err != nil {
			return err
		}
		select {
		case <-time.After(500 * time.Millisecond):
		case <-stream.Context().Done():
			return nil
		}
	}
	return s.refusal(stream.Context())
}

func TestAConnRefusesInTimeAndWithAHint(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		leader := &replaceableLeader{}
		leader.down.Store(true)
		leases := pb.NewLeaseServiceClient(leader.dial(t))
		endless, end := context.WithCancel(t.Context())
		defer time.AfterFunc(time.Minute, end).Stop()
		began := time.Now()
		_, err := leases.Get(endless, &pb.GetLeaseRequest{})
		if took := time.Since(began); took > timing.Promise || !errors.Is(err, client.ErrNoAnswer) || pb.RefusalOf(err).GetRetryAfter() == nil {
			t.Errorf("a call with no deadline ends after %v with %v", took, err)
		}
		_, err = leases.Get(patient(t), &pb.GetLeaseRequest{})
		if !errors.Is(err, context.DeadlineExceeded) || pb.RefusalOf(err).GetRetryAfter() == nil {
			t.Errorf("a call with a deadline ends with %v", err)
		}
	})
}

func TestAConnLeavesADeadConnectionThoughItsCallersAreImpatient(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		leader := &replaceableLeader{}
		leases := pb.NewLeaseServiceClient(leader.dial(t))
		get := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := leases.Get(ctx, &pb.GetLeaseRequest{})
			return err
		}
		check(t, get())
		leader.losses.Add(1)
		for began := time.Now(); get() != nil; {
			if time.Since(began) > 5*time.Second {
				t.Fatal("it stays on the dead connection")
			}
		}
	})
}

func TestNoWatchOrRouterGoesOnShowingAClusterThatHasBeenSupplanted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		leader := &replaceableLeader{}
		conn := leader.dial(t)
		router, err := conn.Router(patient(t), "")
		check(t, err)
		defer router.Close()
		err = conn.Watch(patient(t), "", 0, func(*pb.WatchResponse) error {
			leader.cluster.Store(new("restored"))
			return nil
		})
		wantError(t, err, client.ErrSupplanted)
		time.Sleep(5 * time.Second)
		wantError(t, router.Err(), client.ErrSupplanted)
		if route, held := router.Lookup("s"); held {
			t.Errorf("the router still has %v", route)
		}

		leader.cluster.Store(new("ours"))
		_, err = router.Await(patient(t), "s", 0)
		check(t, errors.Join(err, router.Err()))
	})
}
