package etcd

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	pb "tenure/api/tenure/v1"
	"tenure/verify/bubble"
)

// A retiree is no member. Of those that are, only the last answers.
type retiree struct {
	leader
	t *testing.T
}

func (r *retiree) View() *pb.View {
	return &pb.View{Configuration: &pb.Configuration{ClusterId: "c", Number: 1, Servers: []*pb.Server{{Address: "frozen"}, {Address: "cut off"}, {Address: "sound"}}}}
}

func (r *retiree) Dial(address string) (*grpc.ClientConn, error) {
	listener, server := bufconn.Listen(1<<16), grpc.NewServer()
	pb.RegisterSessionServiceServer(server, member{sound: address == "sound"})
	go server.Serve(listener)
	context.AfterFunc(r.t.Context(), server.Stop)
	return grpc.NewClient("passthrough:///member", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
}

type member struct {
	pb.UnimplementedSessionServiceServer
	sound bool
}

func (m member) Open(stream pb.SessionService_OpenServer) error {
	if _, err := stream.Recv(); err != nil {
		return err
	}
	if !m.sound {
		<-stream.Context().Done()
	}
	return stream.Send(&pb.Delivery{Answers: []*pb.Answer{{Response: &pb.Answer_Keyspace{Keyspace: &pb.KeyspaceResponse{}}}}})
}

func TestARetiredServerDoesNotWaitForSickMembers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := openOn(t, &retiree{t: t}, 4)
		for _, limit := range []time.Duration{time.Second, 0} {
			if took, err := read(calling(t, d), d); took > limit || err != nil {
				t.Errorf("after %v: %v", took, err)
			}
		}
	})
}
