//go:build linux

package main

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// A client.Conn speaks only to Tenure's leader, and hold keeps the lease through any server that reaches that. This program must do as
// well as hold, or one broken link would stop every commit, or every seal, under a lease that never ends.

// A detour is a Conn whose reads go through another server when the leader has not answered them. They are as linearizable that way.
type detour struct {
	*client.Conn
	tenure coordinator
}

func (d detour) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	call := func(ctx context.Context, way grpc.ClientConnInterface) error {
		return way.Invoke(ctx, method, request, reply, options...)
	}
	if pb.CallOf(request.(proto.Message)).Kind().Is(pb.ReadOnly) {
		if answered, err := d.directly(ctx, call); answered {
			return err
		}
		if answered, err := d.byRelay(ctx, call); answered {
			return err
		}
	}
	return call(ctx, d.Conn)
}

func (d detour) directly(ctx context.Context, read func(context.Context, grpc.ClientConnInterface) error) (answered bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	err := read(ctx, d.Conn)
	return err == nil || ctx.Err() == nil, err
}

// byRelay has no answer if the leader can be reached after all, or by nobody.
func (d detour) byRelay(ctx context.Context, read func(context.Context, grpc.ClientConnInterface) error) (answered bool, _ error) {
	conn, err := d.tenure.dial()
	if err != nil {
		return false, err
	}
	defer conn.Close()
	way, err := wayToLeader(ctx, conn)
	if _, isRelay := way.(relay); !isRelay {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	err = read(ctx, way)
	refusal := pb.RefusalOf(err)
	return err == nil || refusal != nil && !refusal.Reason.Transient(), err
}

// relayedLease is nil unless a relay is the only way to learn of the lease. No watch can be had that way.
func (d detour) relayedLease(ctx context.Context, shard string) (lease *pb.Lease) {
	get := func(ctx context.Context, way grpc.ClientConnInterface) (err error) {
		lease, err = pb.NewLeaseServiceClient(way).Get(ctx, &pb.GetLeaseRequest{Shard: shard})
		return err
	}
	if answered, _ := d.directly(ctx, get); answered {
		return nil
	}
	_, _ = d.byRelay(ctx, get) // A failure leaves no lease.
	return lease
}

// wayToLeader is the Conn, which must be new, if that reaches the leader. Otherwise it is the first server to pass on a read.
func wayToLeader(ctx context.Context, conn *client.Conn) (grpc.ClientConnInterface, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	found, err := pb.NewClusterServiceClient(conn).Describe(ctx, &pb.DescribeRequest{})
	if err != nil || found.Leader == found.Server.GetName() {
		return conn, err
	}
	servers := found.Configuration.GetServers()
	ways := make(chan relay, len(servers))
	for _, server := range servers {
		channel, err := conn.Server(server.Address)
		if err != nil {
			return nil, err
		}
		go func() {
			way := relay{channel, found.Configuration.ClusterId}
			if _, err := pb.NewNodeServiceClient(way).List(ctx, &pb.ListNodesRequest{Limit: 1}); err == nil {
				ways <- way
			}
		}()
	}
	select {
	case way := <-ways:
		// There may only have been an election, and a relay is slower.
		soon, cancel := context.WithTimeout(ctx, answerTime/4)
		defer cancel()
		if _, err := pb.NewNodeServiceClient(conn).List(soon, &pb.ListNodesRequest{Limit: 1}); err == nil {
			return conn, nil
		}
		return way, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("no server of Tenure's reaches a leader: %w", ctx.Err())
	}
}

// A relay makes each call once, in a session of its own with one server.
type relay struct {
	grpc.ClientConnInterface
	cluster string
}

func (r relay) Invoke(ctx context.Context, _ string, request, reply any, _ ...grpc.CallOption) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	session, err := pb.NewSessionServiceClient(r.ClientConnInterface).Open(ctx)
	if err != nil {
		return err
	}
	delivery, err := session.Recv()
	if err != nil {
		return err
	}
	if theirs := delivery.View.GetConfiguration().GetClusterId(); theirs != r.cluster {
		return fmt.Errorf("a server of cluster %q is not one of %s", theirs, r.cluster)
	}
	err = session.Send(&pb.Calls{Calls: []*pb.Call{pb.CallOf(request.(proto.Message))}})
	for err == nil && len(delivery.Answers) == 0 {
		delivery, err = session.Recv()
	}
	if err != nil {
		return err
	}
	switch answer := delivery.Answers[0].Response.(type) {
	case *pb.Answer_Refusal:
		return answer.Refusal
	case *pb.Answer_ListNodes:
		proto.Merge(reply.(proto.Message), answer.ListNodes)
	case *pb.Answer_GetMeta:
		proto.Merge(reply.(proto.Message), answer.GetMeta)
	case *pb.Answer_Write:
		proto.Merge(reply.(proto.Message), answer.Write)
	case *pb.Answer_Lease:
		proto.Merge(reply.(proto.Message), answer.Lease)
	default:
		if _, isCheck := request.(*pb.CheckRequest); !isCheck || answer != nil { // A check that succeeds has nothing to tell.
			return fmt.Errorf("%T is no answer that a relay knows", answer)
		}
	}
	return nil
}
