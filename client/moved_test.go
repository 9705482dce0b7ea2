package client_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/verify/bubble"
)

// A squatter has the IP address that the leader once had.
type squatter struct {
	pb.UnimplementedClusterServiceServer
	description *pb.Description
	refusal     *pb.Refusal
}

func (s squatter) Describe(context.Context, *pb.DescribeRequest) (*pb.Description, error) {
	return s.description, nil
}

// dial returns a Conn for which the leader's name has led to the squatter, and no longer does. No other server is in reach.
func (s squatter) dial(t *testing.T) *client.Conn {
	leader := &replaceableLeader{}
	leader.cluster.Store(new("ours"))
	right := grpc.NewServer()
	pb.RegisterClusterServiceServer(right, leader)
	pb.RegisterLeaseServiceServer(right, replaceableLeases{replaceableLeader: leader})
	wrong := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return s.refusal }))
	pb.RegisterClusterServiceServer(wrong, s)

	var record atomic.Pointer[bufconn.Listener]
	pointAt := func(server *grpc.Server) {
		record.Store(bufconn.Listen(64 << 10))
		go server.Serve(record.Load())
		t.Cleanup(server.Stop)
	}
	pointAt(wrong)
	conn, err := client.Dial(client.Cluster{ID: "ours", Servers: []string{"s1:1"}, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
		if address != "s1:1" {
			return nil, net.ErrClosed
		}
		return record.Load().DialContext(ctx)
	}})
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = pb.NewLeaseServiceClient(conn).Get(t.Context(), &pb.GetLeaseRequest{})
	wantError(t, err, client.ErrNoAnswer)
	pointAt(right)
	time.Sleep(2 * time.Second)
	return conn
}

func TestAConnFollowsANameThoughItsOldAddressStillAnswers(t *testing.T) {
	servers := []*pb.Server{{Id: 1, Name: "s1", Address: "s1:1"}, {Id: 2, Name: "s2", Address: "s2:1"}, {Id: 3, Name: "s3", Address: "s3:1"}}
	memberOf := func(id string) *pb.Description {
		return &pb.Description{Server: servers[1], Stage: pb.Description_MEMBER, Leader: "s1", Configuration: &pb.Configuration{ClusterId: id, Number: 1, Servers: servers}}
	}
	for name, s := range map[string]squatter{
		"a follower":      {description: memberOf("ours"), refusal: &pb.Refusal{Reason: pb.Reason_NOT_LEADER, Leader: "s1:1"}},
		"another cluster": {description: memberOf("theirs"), refusal: pb.Refuse(pb.Reason_WRONG_CLUSTER, "")},
		"a spare":         {description: &pb.Description{}, refusal: pb.Refuse(pb.Reason_NOT_LEADER, "")},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				if _, err := pb.NewLeaseServiceClient(s.dial(t)).Get(t.Context(), &pb.GetLeaseRequest{}); err != nil {
					t.Errorf("a call: %v", err)
				}
				router, err := s.dial(t).Router(patient(t), "")
				check(t, err)
				router.Close()
			})
		})
	}
}

func TestAWillBeginsWithTheForwardedPortThatItsNodeUses(t *testing.T) {
	c := newCluster(t)
	const forwarded = "forwarded.test:7400"
	way := client.Cluster{Servers: []string{forwarded}, Log: quiet, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
		if address != forwarded {
			return nil, net.ErrClosed
		}
		return c.way().Dialer(ctx, c.founders[0])
	}}
	node := c.join(t, client.Config{Name: "a", Cluster: way})
	for ctx := patient(t); ; time.Sleep(10 * time.Millisecond) { // In an election it may use none.
		servers := node.Will().Servers
		if servers[0] == forwarded && len(servers) == 1+len(c.founders) {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("its will has %v", servers)
		}
	}
}

func TestAWillHasEveryForwardedPortOfItsNode(t *testing.T) {
	c := newCluster(t)
	ports := []string{"forwarded.test:1", "forwarded.test:2", "forwarded.test:3"}
	way := client.Cluster{Servers: ports, Log: quiet, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
		if i := slices.Index(ports, address); i >= 0 {
			return c.way().Dialer(ctx, c.founders[i])
		}
		return nil, net.ErrClosed
	}}
	servers := c.join(t, client.Config{Name: "a", Cluster: way}).Will().Servers
	if want := slices.Concat(ports, c.founders); !slices.Equal(slices.Sorted(slices.Values(servers)), slices.Sorted(slices.Values(want))) {
		t.Errorf("its will has %v, and not %v", servers, want)
	}
}
