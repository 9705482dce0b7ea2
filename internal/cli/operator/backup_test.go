package operator

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// A backupServer leads unless it is told who does. The leader never describes itself, as if it were slow to.
type backupServer struct {
	pb.UnimplementedClusterServiceServer
	self   *pb.Server
	leader string
	ending error
	spare  *pb.Server // A follower that the leader says is ready.
}

func (s *backupServer) start(t *testing.T) *backupServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s.self = &pb.Server{Id: 1, Name: "s1", Address: listener.Addr().String()}
	g := grpc.NewServer()
	pb.RegisterClusterServiceServer(g, s)
	go g.Serve(listener)
	t.Cleanup(g.Stop)
	return s
}

func (s *backupServer) Describe(ctx context.Context, _ *pb.DescribeRequest) (*pb.Description, error) {
	if s.leader == "" {
		<-ctx.Done()
	}
	config := &pb.Configuration{ClusterId: "ours", Number: 1, Servers: []*pb.Server{s.self}}
	return &pb.Description{Server: s.self, Stage: pb.Description_MEMBER, Configuration: config}, nil
}

func (s *backupServer) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	if s.leader != "" {
		return nil, &pb.Refusal{Reason: pb.Reason_NOT_LEADER, Leader: s.leader}
	}
	status := &pb.StatusResponse{ClusterId: "ours", Leader: "s1"}
	if s.spare != nil {
		status.Servers, status.Progress = []*pb.Server{s.spare}, []*pb.Progress{{Id: s.spare.Id, Name: "s2", Ready: true}}
	}
	return status, nil
}

func (s *backupServer) Backup(_ *pb.BackupRequest, stream grpc.ServerStreamingServer[pb.BackupChunk]) error {
	if s.leader != "" {
		return &pb.Refusal{Reason: pb.Reason_NOT_LEADER, Leader: s.leader}
	}
	stream.Send(&pb.BackupChunk{Data: []byte("the backup")})
	return s.ending
}

func TestABackupFollowsARedirectButNeverBeginsTwice(t *testing.T) {
	for _, ending := range []error{nil, pb.Refuse(pb.Reason_OVERLOADED, "cut short")} {
		leader := (&backupServer{ending: ending}).start(t)
		follower := (&backupServer{leader: leader.self.Address}).start(t)
		o, err := Dial(client.Cluster{Servers: []string{follower.self.Address}}, 30*time.Second)
		if err != nil {
			t.Fatal(err)
		}
		defer o.Close()
		var file strings.Builder
		if err := o.Backup(t.Context(), &file); file.String() != "the backup" || (err == nil) != (ending == nil) {
			t.Errorf("got %q and %v from a stream that ends with %v", &file, err, ending)
		}
	}
}

func TestABackupComesFromAFollowerUnlessThatRefusesOrIsSilent(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	byFollower := pb.Refuse(pb.Reason_OVERLOADED, "it was the follower's")
	for _, c := range []struct {
		follower *pb.Server
		serves   bool
	}{
		{(&backupServer{ending: byFollower}).start(t).self, true},
		{(&backupServer{leader: "elsewhere"}).start(t).self, false},
		{&pb.Server{Id: 2, Address: silent.Addr().String()}, false},
	} {
		leader := (&backupServer{spare: c.follower}).start(t)
		seed := (&backupServer{leader: leader.self.Address}).start(t)
		o, err := Dial(client.Cluster{Servers: []string{seed.self.Address}}, 30*time.Second)
		if err != nil {
			t.Fatal(err)
		}
		defer o.Close()
		var file strings.Builder
		if err := o.Backup(t.Context(), &file); file.String() != "the backup" || (err != nil) != c.serves {
			t.Errorf("got %q and %v, with a follower that serves: %v", &file, err, c.serves)
		}
	}
}
