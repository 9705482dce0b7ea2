package client_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/network/frame"
)

// registrations is an Observer that passes on each registration as it starts.
type registrations chan *pb.RegisterRequest

func (r registrations) Started(op *client.Op) {
	if request := op.Call.GetRegister(); request != nil {
		r <- request
	}
}
func (registrations) Finished(*client.Op)     {}
func (registrations) Lease(client.LeaseEvent) {}

// A swallowing connection opens its session, and then delivers nothing.
type swallowing struct {
	net.Conn
	swallowed func()
}

func (s swallowing) Write(p []byte) (int, error) {
	if string(p) == pb.SessionPreface {
		return s.Conn.Write(p)
	}
	s.swallowed()
	return len(p), nil
}

func TestAJoinThatGivesUpSaysSoAndSupersedesNoLaterOne(t *testing.T) {
	c := newCluster(t)
	ctx, giveUp := context.WithCancel(patient(t))
	defer giveUp()
	way, sent := c.way(), make(registrations, 10)
	way.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return swallowing{conn, giveUp}, err
	}
	_, err := client.Join(ctx, client.Config{Name: "db", Cluster: way, Margin: client.NoMargin, Tuning: client.Tuning{Observer: sent}})
	wantError(t, err, client.ErrOutcomeUnknown)

	c.join(t, client.Config{Name: "db"}).Drop()
	node := c.join(t, client.Config{Name: "db"})
	_, err = c.Nodes.Register(patient(t), receive(t, sent))
	wantError(t, err, pb.Refuse(pb.Reason_TOO_OLD, ""))
	acquire(t, node, "s")
}

// An expiring connection has every call refused once its certificate has run out, as if by the server.
type expiring struct {
	net.Conn
	frames  *bufio.Reader
	expired func() bool
	unread  []byte
}

func (e *expiring) Read(p []byte) (int, error) {
	if len(e.unread) == 0 {
		delivery := &pb.Delivery{}
		payload, err := frame.Read(e.frames, nil)
		if err = cmp.Or(err, proto.Unmarshal(payload, delivery)); err != nil {
			return 0, err
		}
		for _, answer := range delivery.Answers {
			if e.expired() {
				answer.Response = pb.Refuse(pb.Reason_UNAUTHENTICATED, "expired").Answer().Response
			}
		}
		if e.unread, err = frame.AppendMessage(nil, delivery); err != nil {
			return 0, err
		}
	}
	n := copy(p, e.unread)
	e.unread = e.unread[n:]
	return n, nil
}

func TestANodeLeavesASessionWhoseCertificateHasExpired(t *testing.T) {
	c := newCluster(t)
	var renewals atomic.Int64
	way := c.way()
	way.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		certificate := renewals.Load()
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &expiring{Conn: conn, frames: bufio.NewReader(conn), expired: func() bool { return renewals.Load() > certificate }}, err
	}
	node := c.join(t, client.Config{Name: "n", Cluster: way, TTL: time.Minute})
	renewals.Add(1)
	acquire(t, node, "s")
}

func ended() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func TestNeitherReleaseNorCloseSucceedsByBeingRepeated(t *testing.T) {
	c := newCluster(t)
	node := c.join(t, client.Config{Name: "n", TTL: time.Minute})
	lease := acquire(t, node, "s")
	c.silence(c.founders...)
	var releasing sync.WaitGroup
	for range 3 {
		releasing.Go(func() {
			if err := lease.Release(ended()); !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Errorf("with no server in reach, a release ends with %v", err)
			}
		})
	}
	releasing.Wait()
	wantError(t, node.Close(ended()), client.ErrOutcomeUnknown)
	wantError(t, node.Close(patient(t)), client.ErrOutcomeUnknown)
}

func TestAStandInPartsIsWholeOrNothing(t *testing.T) {
	c := newCluster(t)
	node := c.join(t, client.Config{Name: "n", OnLease: func(*client.Lease) {}})
	var many []client.Candidacy
	for i := range pb.MaxShards + 1 {
		many = append(many, client.Candidacy{Shard: fmt.Sprint("s", i), Unfit: true})
	}
	wantCandidacies := func(want int) {
		t.Helper()
		check(t, node.Withdraw(patient(t), "none")) // Changes are made in order.
		list, err := c.Nodes.List(patient(t), &pb.ListNodesRequest{})
		check(t, err)
		if got := list.Nodes[0].Candidacies; int(got) != want {
			t.Errorf("the node has %d candidacies, want %d", got, want)
		}
	}
	wantError(t, node.Stand(patient(t), append(many, client.Candidacy{Shard: "a bad name"})...), client.ErrInvalid)
	wantCandidacies(0)
	_ = node.Stand(ended(), many...)
	wantCandidacies(len(many))
}

func TestCloseInsideOnLeaseReturnsAndTheShardIsFreed(t *testing.T) {
	c := newCluster(t)
	self, closed := make(chan *client.Node, 1), make(chan error, 1)
	var once sync.Once
	node := c.join(t, client.Config{Name: "a", TTL: 2 * time.Second, OnLease: func(*client.Lease) {
		once.Do(func() { closed <- (<-self).Close(context.Background()) })
	}})
	self <- node
	_ = node.Stand(patient(t), client.Candidacy{Shard: "s"})
	wantError(t, receive(t, closed), client.ErrOutcomeUnknown)
	receive(t, node.Done())
	acquire(t, c.join(t, client.Config{Name: "b"}), "s")
}

// The one server that is left refuses within 2 s, and with a hint. A Node must pass that on, and do as much with none left.
func TestANodePassesOnTheHintWhenThereIsNoMajority(t *testing.T) {
	for name, fail := range map[string]func(*cluster){
		"two have stopped": func(c *cluster) { c.stop(c.founders[:2]...) },
		"all are silent":   func(c *cluster) { c.silence(c.founders...) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			node := c.join(t, client.Config{Name: "n", OnLease: func(*client.Lease) {}})
			leaving := c.join(t, client.Config{Name: "leaving"})
			lease, released := acquire(t, node, "s"), acquire(t, node, "released")
			acquire(t, leaving, "left")
			fail(c)

			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			var calls sync.WaitGroup
			for name, call := range map[string]func() error{
				"Holder":   func() error { _, err := node.Holder(ctx, "s"); return err },
				"Put":      func() error { _, err := lease.Put(ctx, "k", nil); return err },
				"Acquire":  func() error { _, err := node.Acquire(ctx, "vacant"); return err },
				"Stand":    func() error { return node.Stand(ctx, client.Candidacy{Shard: "a"}) },
				"Withdraw": func() error { return node.Withdraw(ctx, "b") },
				"Release":  func() error { return released.Release(ctx) },
				"Close":    func() error { return leaving.Close(ctx) },
			} {
				calls.Go(func() {
					err := call()
					switch refusal := pb.RefusalOf(err); {
					case !errors.Is(err, client.ErrNoAnswer) || refusal.GetRetryAfter() == nil:
						t.Errorf("%s has not been refused with a hint in 3 s: %v", name, err)
					case errors.Is(err, client.ErrOutcomeUnknown) != (refusal.Reason == pb.Reason_OUTCOME_UNKNOWN):
						t.Errorf("%s is in doubt, and its refusal does not say so: %v", name, err)
					}
				})
			}
			calls.Wait()
		})
	}
}

// stands is an Observer that counts changes of candidacies.
type stands struct{ atomic.Int64 }

func (s *stands) Started(op *client.Op) {
	if op.Call.GetStand() != nil {
		s.Add(1)
	}
}
func (*stands) Finished(*client.Op)     {}
func (*stands) Lease(client.LeaseEvent) {}

func TestWhatWasRefusedInAnOutageGoesOnAndCanBeWaitedFor(t *testing.T) {
	c := newCluster(t)
	led, sent := make(chan *client.Lease, 10), &stands{}
	node := c.join(t, client.Config{Name: "n", TTL: time.Minute, OnLease: func(l *client.Lease) { led <- l }, Tuning: client.Tuning{Observer: sent}})
	leaving := c.join(t, client.Config{Name: "leaving", TTL: time.Minute})
	acquire(t, leaving, "left")
	stand := func() error { return node.Stand(patient(t), client.Candidacy{Shard: "s"}) }
	leave := func() error { return leaving.Close(patient(t)) }
	c.silence(c.founders...)
	for _, call := range []func() error{stand, stand, leave} {
		wantError(t, call(), client.ErrNoAnswer)
	}
	if sent.Load() != 1 {
		t.Errorf("one change was asked for twice, and %d are queued", sent.Load())
	}

	c.silence()
	receive(t, led)
	receive(t, leaving.Done())
	check(t, leave())
	acquire(t, node, "left")
}

// Each copy is given ids of its own, and may be sent after Do has returned.
func TestDoLeavesItsCallersRequestAlone(t *testing.T) {
	node := newCluster(t).join(t, client.Config{Name: "n", TTL: time.Minute})
	lease := acquire(t, node, "s")
	call := pb.CallOf(&pb.PutRequest{Shard: "s", Token: lease.Token(), Node: "n", Incarnation: node.Incarnation(), Key: "k"})
	before := proto.CloneOf(call)
	_, err := node.Do(patient(t), call)
	check(t, err)
	if !proto.Equal(call, before) {
		t.Errorf("{%v} has become {%v}", before, call)
	}
}

// A selective connection loses every call but registrations, heartbeats and the probes by which a node judges its sessions.
type selective struct {
	net.Conn
	losing *atomic.Bool
}

func (s selective) Write(p []byte) (int, error) {
	if !s.losing.Load() || string(p) == pb.SessionPreface {
		return s.Conn.Write(p)
	}
	for in := bufio.NewReader(bytes.NewReader(p)); ; {
		payload, err := frame.Read(in, nil)
		if err != nil {
			return len(p), nil
		}
		message := &pb.Calls{}
		if err := proto.Unmarshal(payload, message); err != nil {
			return 0, err
		}
		message.Calls = slices.DeleteFunc(message.Calls, func(c *pb.Call) bool {
			return c.GetRegister() == nil && c.GetHeartbeat() == nil && c.GetGetLease() == nil
		})
		if len(message.Calls) > 0 {
			kept, _ := frame.AppendMessage(nil, message)
			if _, err := s.Conn.Write(kept); err != nil {
				return 0, err
			}
		}
	}
}

func TestANodeRefusesInTimeBesideALeaderThatAnswersOnlyHeartbeats(t *testing.T) {
	c := newCluster(t)
	way, losing := c.way(), &atomic.Bool{}
	way.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return selective{conn, losing}, err
	}
	node, err := client.Join(patient(t), client.Config{Name: "n", Cluster: way, TTL: time.Minute, Margin: client.NoMargin, OnLease: func(*client.Lease) {}})
	check(t, err)
	defer node.Drop()
	var lease *client.Lease
	for ctx := patient(t); lease == nil; {
		if lease, err = node.Acquire(ctx, "s"); !errors.Is(err, client.ErrNoAnswer) {
			check(t, err)
		}
	}
	losing.Store(true)

	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for name, call := range map[string]func() error{
		"Get":     func() error { _, err := node.Get(ctx, "s", "k"); return err },
		"Put":     func() error { _, err := lease.Put(ctx, "k", nil); return err },
		"Acquire": func() error { _, err := node.Acquire(ctx, "vacant"); return err },
		"Stand":   func() error { return node.Stand(ctx, client.Candidacy{Shard: "a"}) },
	} {
		calls.Go(func() {
			if err := call(); ctx.Err() != nil || pb.RefusalOf(err).GetRetryAfter() == nil {
				t.Errorf("%s has not been refused with a hint: %v", name, err)
			}
		})
	}
	calls.Wait()
}
