package client_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/verify/bubble"
)

// A stage is make-believe servers in a synctest bubble, whose names are their addresses.
type stage struct {
	t *testing.T
	// Connections are numbered from one, and those up to expired have a certificate that has run out.
	dialed, expired atomic.Int64

	mu        sync.Mutex
	listeners map[string]*bufconn.Listener
	beliefs   map[string]*pb.Description // Nil for a server that is down.
	silent    string
	failure   error // Of every call but Describe.
	drains    []*pb.DrainRequest
}

func newStage(t *testing.T, names ...string) *stage {
	s := &stage{t: t, listeners: map[string]*bufconn.Listener{}, beliefs: map[string]*pb.Description{}}
	for _, name := range names {
		listener := bufconn.Listen(64 << 10)
		server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return s.serve(name, stream) }))
		go server.Serve(numbering{listener, &s.dialed})
		t.Cleanup(server.Stop)
		s.listeners[name+":1"] = listener
	}
	return s
}

// numbering gives each connection its number as its port.
type numbering struct {
	net.Listener
	last *atomic.Int64
}

type numberedConn struct {
	net.Conn
	number int
}

func (n numbering) Accept() (net.Conn, error) {
	conn, err := n.Listener.Accept()
	return numberedConn{conn, int(n.last.Add(1))}, err
}

func (c numberedConn) RemoteAddr() net.Addr { return &net.TCPAddr{Port: c.number} }

func (s *stage) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

// believe has the servers hold that they are the configuration with that number, and that leader leads it.
func (s *stage) believe(number uint64, leader string, names ...string) {
	config := &pb.Configuration{ClusterId: "ours", Number: number}
	for _, name := range names {
		config.Servers = append(config.Servers, &pb.Server{Id: uint64(name[0]), Name: name, Address: name + ":1"})
	}
	s.change(func() {
		for _, server := range config.Servers {
			s.beliefs[server.Name] = &pb.Description{Server: server, Stage: pb.Description_MEMBER, Configuration: config, Leader: leader, Term: number}
		}
	})
}

func (s *stage) stop(names ...string) {
	for _, name := range names {
		s.change(func() { delete(s.beliefs, name) })
	}
}

func (s *stage) serve(name string, stream grpc.ServerStream) error {
	s.mu.Lock()
	belief, silent, failure := s.beliefs[name], s.silent == name, s.failure
	s.mu.Unlock()
	from, _ := peer.FromContext(stream.Context())
	expired := func() bool { return int64(from.Addr.(*net.TCPAddr).Port) <= s.expired.Load() }
	switch method, _ := grpc.MethodFromServerStream(stream); {
	case silent:
		<-stream.Context().Done()
		return stream.Context().Err()
	case belief == nil:
		return status.Error(codes.Unavailable, "down")
	case expired():
		return pb.Refuse(pb.Reason_UNAUTHENTICATED, "expired")
	case strings.HasSuffix(method, "Describe"):
		return stream.SendMsg(belief)
	case belief.Leader != name:
		return pb.Refuse(pb.Reason_NOT_LEADER, "no leader").After(100 * time.Millisecond)
	case failure != nil:
		return failure
	case strings.HasSuffix(method, "Status"):
		s.mu.Lock()
		defer s.mu.Unlock()
		return stream.SendMsg(&pb.StatusResponse{Revision: uint64(10 + len(s.drains))})
	case strings.HasSuffix(method, "Drain"):
		return s.drain(stream)
	case strings.HasSuffix(method, "Register"):
		request := &pb.RegisterRequest{}
		if stream.RecvMsg(request) != nil || request.IfNoneSince == nil {
			return stream.SendMsg(&pb.RegisterResponse{})
		}
		return pb.Refuse(pb.Reason_TOO_OLD, "overtaken since %d", *request.IfNoneSince)
	case strings.HasSuffix(method, "Watch"):
		began := time.Now()
		for !expired() && stream.SendMsg(&pb.WatchResponse{Revision: 1, SentAfterUs: uint64(time.Since(began).Microseconds())}) == nil {
			time.Sleep(500 * time.Millisecond)
		}
		return pb.Refuse(pb.Reason_UNAUTHENTICATED, "expired")
	}
	return stream.SendMsg(&pb.Lease{})
}

// drain finds the first overtaken, and loses the answer to the second.
func (s *stage) drain(stream grpc.ServerStream) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	request := &pb.DrainRequest{}
	s.drains = append(s.drains, request)
	switch err := stream.RecvMsg(request); {
	case err != nil:
		return err
	case len(s.drains) == 1:
		return pb.Refuse(pb.Reason_TOO_OLD, "")
	case len(s.drains) == 2:
		return status.Error(codes.Unavailable, "lost")
	}
	return stream.SendMsg(&pb.DrainResponse{})
}

func (s *stage) dial(way client.Cluster) *client.Conn {
	way.Log = quiet
	way.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		return s.listeners[address].DialContext(ctx)
	}
	conn, err := client.Dial(way)
	check(s.t, err)
	s.t.Cleanup(func() {
		conn.Close()
		time.Sleep(time.Second) // For the watches to notice.
	})
	return conn
}

func readWithin(conn *client.Conn, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	_, err := pb.NewLeaseServiceClient(conn).Get(ctx, &pb.GetLeaseRequest{Shard: "s"})
	return err
}

func TestAConnAndARouterLeaveAConnectionWhoseCertificateHasExpired(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b", "c")
		s.believe(1, "a", "a", "b", "c")
		conn := s.dial(client.Cluster{Servers: []string{"a:1", "b:1", "c:1"}})
		router, err := conn.Router(t.Context(), "")
		check(t, err)
		defer router.Close()
		synctest.Wait()

		s.expired.Store(s.dialed.Load())
		check(t, readWithin(conn, time.Second))
		s.expired.Store(s.dialed.Load())
		time.Sleep(10 * time.Second)
		if router.Err() != nil || router.Age() > time.Second {
			t.Errorf("the router last heard %v ago, and says %v", router.Age(), router.Err())
		}
	})
}

func TestAConnAsksItsSourceThoughALeftoverAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b", "c", "d")
		s.believe(1, "", "a", "b", "c")
		s.stop("a", "b")
		s.believe(5, "d", "d")
		slow := client.SourceFunc(func(context.Context) ([]string, error) {
			time.Sleep(time.Second)
			return []string{"d:1"}, nil
		})
		check(t, readWithin(s.dial(client.Cluster{Servers: []string{"a:1", "b:1", "c:1"}, Discovery: slow}), 2*time.Second))
	})
}

func TestAnIdleConnFollowsTheClusterOnceItsLeaderHasDied(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b", "c", "d")
		s.believe(1, "a", "a", "b", "c")
		conn := s.dial(client.Cluster{Servers: []string{"a:1"}})
		check(t, readWithin(conn, time.Second))
		s.stop("a")
		s.believe(2, "b", "b", "c", "d")
		time.Sleep(2 * time.Second)
		s.stop("b", "c")
		s.believe(3, "d", "d")
		check(t, readWithin(conn, time.Second))
	})
}

func TestAConnDoesNotWaitForALeaderThatHasBeenSucceeded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b", "c")
		s.believe(1, "a", "a", "b", "c")
		conn := s.dial(client.Cluster{Servers: []string{"a:1"}})
		check(t, readWithin(conn, time.Second))
		s.change(func() { s.silent = "a" })
		time.AfterFunc(500*time.Millisecond, func() { s.believe(2, "b", "a", "b", "c") })
		check(t, readWithin(conn, 1500*time.Millisecond))
	})
}

func TestAWriteWhoseStreamBreaksIsInDoubt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.believe(1, "a", "a")
		s.change(func() { s.failure = status.Error(codes.Internal, "stream terminated by RST_STREAM") })
		_, err := pb.NewMetaServiceClient(s.dial(client.Cluster{Servers: []string{"a:1"}})).Put(t.Context(), &pb.PutRequest{})
		if !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestTheCopiesOfADrainShareADate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.believe(1, "a", "a")
		_, err := pb.NewNodeServiceClient(s.dial(client.Cluster{Servers: []string{"a:1"}})).Drain(t.Context(), &pb.DrainRequest{Node: "n"})
		check(t, err)
		var dates []uint64
		s.change(func() {
			for _, sent := range s.drains {
				dates = append(dates, sent.GetIfNoneSince())
			}
		})
		if !slices.Equal(dates, []uint64{10, 11, 11}) {
			t.Errorf("the copies are dated %v", dates)
		}
	})
}

// On the stage every registration arrives after a later one.
func TestAConnDatesARegistration(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.believe(1, "a", "a")
		_, err := pb.NewNodeServiceClient(s.dial(client.Cluster{Servers: []string{"a:1"}})).Register(t.Context(), &pb.RegisterRequest{Node: "n"})
		if pb.RefusalOf(err).GetMessage() != "overtaken since 10" {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestAStateFileIsSavedOnceItCanBeWritten(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "away")
	bubble.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.believe(1, "a", "a")
		file := filepath.Join(dir, "tenure.json")
		check(t, readWithin(s.dial(client.Cluster{Servers: []string{"a:1"}, StateFile: file}), time.Second))
		time.Sleep(time.Minute)
		check(t, os.Mkdir(dir, 0o755))
		time.Sleep(time.Second)
		synctest.Wait()
		_, err := os.Stat(file)
		check(t, err)
	})
}
