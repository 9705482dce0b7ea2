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
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/verify/bubble"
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
	bubble.Test(t, func(t *testing.T) {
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

// A restoredCluster leads from s2. An old server has started at s1, and is the first to answer.
type restoredCluster struct {
	pb.UnimplementedClusterServiceServer
	addresses []string // Of the new cluster.
}

func (r restoredCluster) Describe(ctx context.Context, _ *pb.DescribeRequest) (*pb.Description, error) {
	asked, addresses := metadata.ValueFromIncomingContext(ctx, ":authority")[0], []string{"s1:1", "s2:1", "s3:1"}
	d := &pb.Description{Stage: pb.Description_MEMBER, Term: 9, Configuration: &pb.Configuration{ClusterId: "old", Number: 9}}
	if asked != "s1:1" {
		time.Sleep(10 * time.Millisecond)
		addresses = r.addresses
		d = &pb.Description{Stage: pb.Description_MEMBER, Term: 1, Configuration: &pb.Configuration{ClusterId: "new", Number: 1}, Leader: "s2:1"}
	}
	for i, address := range addresses {
		server := &pb.Server{Id: uint64(i + 1), Name: address, Address: address}
		d.Configuration.Servers = append(d.Configuration.Servers, server)
		if address == asked {
			d.Server = server
		}
	}
	return d, nil
}

func TestAnOldServerThatAnswersFirstDoesNotKeepAConnFromTheRestoredCluster(t *testing.T) {
	same := []string{"s1:1", "s2:1", "s3:1"}
	for _, c := range []struct {
		what, id, saved string
		addresses       []string
		want            string
	}{
		{what: "with no id", addresses: same, want: "new"},
		{what: "with the old id", id: "old", addresses: same, want: "old"},
		{what: "with the old id on file", saved: `{"cluster_id": "old"}`, addresses: same, want: "old"},
	} {
		bubble.Test(t, func(t *testing.T) {
			listener, server := bufconn.Listen(64<<10), grpc.NewServer()
			pb.RegisterClusterServiceServer(server, restoredCluster{addresses: c.addresses})
			go server.Serve(listener)
			defer server.Stop()
			file := filepath.Join(t.TempDir(), "state.json")
			if c.saved != "" {
				check(t, os.WriteFile(file, []byte(c.saved), 0o600))
			}
			conn, err := client.Dial(client.Cluster{Servers: same, ID: c.id, StateFile: file,
				Dialer: func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }})
			check(t, err)
			d, err := pb.NewClusterServiceClient(conn).Describe(patient(t), &pb.DescribeRequest{})
			check(t, errors.Join(err, conn.Close()))
			if saved, _ := os.ReadFile(file); d.Configuration.ClusterId != c.want || !strings.Contains(string(saved), c.want) {
				t.Errorf("%s: it calls the %s cluster, and has saved %s", c.what, d.Configuration.ClusterId, saved)
			}
			time.Sleep(time.Second) // For the answers that nobody waits for.
		})
	}
}
