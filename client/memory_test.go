package client_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// A shiftingLeader is of whichever cluster and configuration a test says, and serves whoever asks.
type shiftingLeader struct {
	pb.UnimplementedClusterServiceServer
	config atomic.Pointer[pb.Configuration]
	client.Cluster
}

func newShiftingLeader(t *testing.T) *shiftingLeader {
	s, listener, server := &shiftingLeader{}, bufconn.Listen(64<<10), grpc.NewServer()
	pb.RegisterClusterServiceServer(server, s)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	s.Cluster = client.Cluster{
		Servers: []string{"s1:1"}, StateFile: filepath.Join(t.TempDir(), "state.json"),
		Dialer: func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) },
	}
	return s
}

func (s *shiftingLeader) become(cluster string, number uint64, peer string) {
	servers := []*pb.Server{{Id: 1, Name: "s1", Address: "s1:1"}, {Id: 2, Name: peer, Address: "s1:1"}}
	s.config.Store(&pb.Configuration{ClusterId: cluster, Number: number, Servers: servers})
}

func (s *shiftingLeader) Describe(context.Context, *pb.DescribeRequest) (*pb.Description, error) {
	config := s.config.Load()
	return &pb.Description{Server: config.Servers[0], Stage: pb.Description_MEMBER, Configuration: config, Leader: "s1"}, nil
}

func (s *shiftingLeader) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{}, nil
}

// visit makes one call on a new Conn, lets meanwhile run, and returns the state file as Close leaves it.
func (s *shiftingLeader) visit(t *testing.T, meanwhile func()) (saved string, err error) {
	conn, err := client.Dial(s.Cluster)
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err = pb.NewClusterServiceClient(conn).Status(ctx, &pb.StatusRequest{})
	meanwhile()
	check(t, conn.Close())
	text, _ := os.ReadFile(s.StateFile)
	return string(text), err
}

func TestAConnRemembersTheNewestConfigurationOfItsOwnCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShiftingLeader(t)
		expect := func(what, peer string, wantErr bool, meanwhile func()) {
			t.Helper()
			if saved, err := s.visit(t, meanwhile); !strings.Contains(saved, peer) || (err != nil) != wantErr {
				t.Errorf("%s: the call ends with %v, and the state file has\n%s", what, err, saved)
			}
		}
		s.become("ours", 5, "first")
		expect("at first", "first", false, func() {})
		s.become("ours", 6, "second")
		expect("closed at once", "second", false, func() {})
		expect("reshaped while idle", "third", false, func() {
			s.become("ours", 7, "third")
			time.Sleep(2 * time.Second)
		})
		s.become("ours", 6, "second")
		expect("from a server that is behind", "third", false, func() {})
		s.become("theirs", 9, "stranger")
		expect("from another cluster", "third", true, func() {})
	})
}

func TestARouterWaitsForATokenAboveTheOneThatProvedWrong(t *testing.T) {
	c := newCluster(t)
	router, err := c.Conn.Router(patient(t), "")
	check(t, err)
	defer router.Close()
	lease := acquire(t, c.join(t, client.Config{Name: "a"}), "orders")
	_, err = router.Await(patient(t), "orders", lease.Token()-1)
	check(t, err)
	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if route, err := router.Await(brief, "orders", lease.Token()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it returns %v, %v", route, err)
	}
}

func TestEveryWriteHeedsItsCondition(t *testing.T) {
	lease := acquire(t, newCluster(t).join(t, client.Config{Name: "a"}), "orders")
	for name, write := range map[string]func(client.Condition) (uint64, error){
		"put":    func(only client.Condition) (uint64, error) { return lease.Put(patient(t), "k", nil, only) },
		"delete": func(only client.Condition) (uint64, error) { return lease.Delete(patient(t), "k", only) },
	} {
		revision, err := lease.Put(patient(t), "k", []byte("v"))
		check(t, err)
		for _, wrong := range []uint64{0, revision - 1, revision + 1} {
			if _, err := write(client.IfRevision(wrong)); !errors.Is(err, client.ErrConflict) {
				t.Errorf("a %s if at revision %d, of a key at %d: %v", name, wrong, revision, err)
			}
		}
		_, err = write(client.IfRevision(revision))
		check(t, err)
	}
}
