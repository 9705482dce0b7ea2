//go:build linux

package main

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
)

// A follower is a server of Tenure's that passes calls on to a leader which nobody else reaches. That has granted token 7.
type follower struct {
	pb.UnimplementedClusterServiceServer
	pb.UnimplementedSessionServiceServer
	config *pb.Configuration
}

func (f follower) Describe(context.Context, *pb.DescribeRequest) (*pb.Description, error) {
	return &pb.Description{Stage: pb.Description_MEMBER, Configuration: f.config, Server: f.config.Servers[0], Leader: f.config.Servers[1].Name}, nil
}

func (f follower) Open(session pb.SessionService_OpenServer) error {
	if err := session.Send(&pb.Delivery{View: &pb.View{Configuration: f.config}}); err != nil {
		return err
	}
	calls, err := session.Recv()
	if err != nil {
		return err
	}
	answer := &pb.Answer{}
	switch call := calls.Calls[0]; {
	case call.GetListNodes() != nil:
		answer.Response = &pb.Answer_ListNodes{ListNodes: &pb.ListNodesResponse{}}
	case call.GetGetLease() != nil:
		answer.Response = &pb.Answer_Lease{Lease: &pb.Lease{Shard: "orders", Holder: "pg2", Token: 7}}
	case call.GetGetMeta().GetKey() == charterKey:
		answer.Response = &pb.Answer_GetMeta{GetMeta: &pb.GetMetaResponse{Value: []byte(`{"shard":"orders"}`)}}
	case call.GetGetMeta() != nil:
		answer.Response = &pb.Answer_GetMeta{GetMeta: &pb.GetMetaResponse{Value: []byte(`{"end":64}`)}}
	case call.GetCheck().GetToken() != 7:
		answer.Response = &pb.Answer_Refusal{Refusal: &pb.Refusal{Reason: pb.Reason_STALE_TOKEN}}
	}
	return session.Send(&pb.Delivery{Answers: []*pb.Answer{answer}})
}

// startFollower refers each call that is not in a session to the leader.
func startFollower(t *testing.T) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address = listener.Addr().String()
	f := follower{config: &pb.Configuration{ClusterId: "c", Number: 1, Servers: []*pb.Server{{Name: "s1", Address: address}, {Name: "s2", Address: nobody}}}}
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		return &pb.Refusal{Reason: pb.Reason_NOT_LEADER, Leader: nobody}
	}))
	pb.RegisterClusterServiceServer(server, f)
	pb.RegisterSessionServiceServer(server, f)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return address
}

// Its hold can win the lease, and the other standby's needs its promise.
func TestANodeThatIsCutOffFromTenuresLeaderLearnsAllThatAFailoverNeeds(t *testing.T) {
	t.Chdir(t.TempDir())
	c, n := &runCommand{Shard: "orders", Tenure: coordinator{Servers: []string{startFollower(t)}}}, &node{}
	conn, err := c.Tenure.dial()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	c.connect(n, conn)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var watching, asking sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	holders := make(chan primary)
	watching.Go(func() { c.watch(ctx, conn, holders) })

	for what, learns := range map[string]func() bool{
		"the charter": func() bool {
			recorded, err := n.recordedCharter(ctx, conn, charter{Shard: "orders"})
			return err == nil && recorded.Shard == "orders"
		},
		"the mark": func() bool {
			mark, _, _ := n.lastMark(ctx)
			return mark.End == 64
		},
		"that token 7 is live": func() bool { return n.confirm(ctx, primary{token: 7}) == nil },
		"that token 6 is not": func() bool {
			return pb.RefusalOf(n.confirm(ctx, primary{token: 6})).GetReason() == pb.Reason_STALE_TOKEN
		},
		"who holds the lease": func() bool {
			select {
			case holder := <-holders:
				return holder == primary{name: "pg2", token: 7}
			case <-ctx.Done():
				return false
			}
		},
	} {
		asking.Go(func() {
			if until(ctx, func() (bool, error) { return learns(), nil }) != nil {
				t.Errorf("it never learns %s", what)
			}
		})
	}
	asking.Wait()
}
