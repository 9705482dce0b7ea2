package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// A releaseWatch is an Observer that notes when a release is about to leave, and fails the test if a Lease
// that it has been shown has time remaining then.
type releaseWatch struct {
	t        *testing.T
	released chan client.Instant

	mu     sync.Mutex
	leases []*client.Lease
}

func newReleaseWatch(t *testing.T) *releaseWatch {
	return &releaseWatch{t: t, released: make(chan client.Instant, 1)}
}

func (w *releaseWatch) show(l *client.Lease) *client.Lease {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.leases = append(w.leases, l)
	return l
}

func (w *releaseWatch) Finished(*client.Op)     {}
func (w *releaseWatch) Lease(client.LeaseEvent) {}

func (w *releaseWatch) Started(op *client.Op) {
	if op.Call.GetRelease() == nil && op.Call.GetDeregister() == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, l := range w.leases {
		if left := l.Remaining(); left > 0 {
			w.t.Errorf("{%v} is sent, and a Lease of token %d says that it has %v", op.Call, l.Token(), left)
		}
	}
	w.released <- client.Now()
}

func (w *releaseWatch) wantReleaseAfter(ended client.Instant, margin time.Duration) {
	w.t.Helper()
	if waited := receive(w.t, w.released).Sub(ended); waited < margin {
		w.t.Errorf("the token was released after %v of a margin of %v", waited, margin)
	}
}

func TestCloseLeavesEveryHolderItsMargin(t *testing.T) {
	const margin = time.Second
	for name, get := range map[string]func(*testing.T, *client.Node, <-chan *client.Lease) *client.Lease{
		"from Acquire": func(t *testing.T, node *client.Node, _ <-chan *client.Lease) *client.Lease {
			return acquire(t, node, "s")
		},
		"passed on by OnLease": func(t *testing.T, node *client.Node, leases <-chan *client.Lease) *client.Lease {
			check(t, node.Stand(patient(t), client.Candidacy{Shard: "s"}))
			return receive(t, leases)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			watch := newReleaseWatch(t)
			leases := make(chan *client.Lease, 1)
			node := c.join(t, client.Config{
				Name: "a", TTL: time.Minute, Margin: margin, Tuning: client.Tuning{Observer: watch},
				OnLease: func(l *client.Lease) { leases <- l },
			})
			lease := watch.show(get(t, node, leases))

			closing := client.Now()
			closed := make(chan error, 2)
			go func() { closed <- node.Close(patient(t)) }()
			receive(t, lease.Context().Done())
			if left := lease.Remaining(); left > margin {
				t.Errorf("the Lease says that it has %v", left)
			}
			go func() { closed <- node.Close(patient(t)) }() // A second call is no short cut.
			watch.wantReleaseAfter(closing, margin)
			check(t, receive(t, closed))
			check(t, receive(t, closed))
			acquire(t, c.join(t, client.Config{Name: "b"}), "s")
		})
	}
}

// A tripwire is a releaseWatch that ends a context as an acquire of one shard is about to leave, and ignores that shard.
type tripwire struct {
	*releaseWatch
	shard  string
	cancel func()
}

func (w tripwire) Started(op *client.Op) {
	if op.Call.GetAcquire().GetShard() == w.shard {
		w.cancel()
	} else if op.Call.GetRelease().GetShard() != w.shard {
		w.releaseWatch.Started(op)
	}
}

// What releases that one would release a revoked lease too, whose holder has its margin.
func TestCloseReleasesWhatAnAcquireThatWasGivenUpHasWon(t *testing.T) {
	c := newCluster(t)
	ctx, cancel := context.WithCancel(patient(t))
	watch := newReleaseWatch(t)
	node := c.join(t, client.Config{Name: "a", TTL: time.Minute, Margin: time.Second, Tuning: client.Tuning{Observer: tripwire{watch, "s", cancel}}})
	revoked := watch.show(acquire(t, node, "r"))
	_, err := c.Leases.Revoke(patient(t), &pb.RevokeRequest{Shard: "r", Token: revoked.Token()})
	check(t, err)
	receive(t, revoked.Context().Done())

	c.silence(c.founders...)
	if _, err := node.Acquire(ctx, "s"); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("the acquire ends with %v", err)
	}
	c.silence()
	late := &pb.AcquireRequest{Node: "a", Incarnation: node.Incarnation(), Shard: "s", Ttl: durationpb.New(time.Minute)}
	for err = client.ErrNoAnswer; errors.Is(err, client.ErrNoAnswer); { // Its sessions may have to be opened again.
		err = node.Close(patient(t))
	}
	check(t, err)
	if _, err := c.Leases.Acquire(patient(t), late); pb.RefusalOf(err).GetReason() != pb.Reason_STALE_INCARNATION {
		t.Errorf("after Close a copy of the acquire ends with %v", err)
	}
	acquire(t, c.join(t, client.Config{Name: "b"}), "s")
}

// The margin is longer than a test's patience.
var unhurried = client.Config{Name: "a", TTL: time.Minute, Margin: 40 * time.Second}

func TestAHolderThatHasStoppedCutsItsMarginShort(t *testing.T) {
	node := newCluster(t).join(t, unhurried)
	lease := acquire(t, node, "s")
	context.AfterFunc(lease.Context(), func() { lease.Release(context.Background()) })
	check(t, node.Close(patient(t)))
}

func TestACloseThatIsCutShortReleasesNothing(t *testing.T) {
	c := newCluster(t)
	node := c.join(t, unhurried)
	acquire(t, node, "s")
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	wantError(t, node.Close(ctx), context.DeadlineExceeded)
	_, err := c.join(t, client.Config{Name: "b"}).Acquire(patient(t), "s")
	wantError(t, err, client.ErrHeld)
}

// lapsed returns a node that has been cut off for long enough for its lease to lapse, and no longer.
func lapsed(t *testing.T, c *cluster, watch *releaseWatch) (*client.Node, *client.Lease) {
	node := c.join(t, client.Config{Name: "a", TTL: 12 * time.Second, Margin: lapseMargin, Tuning: client.Tuning{Observer: watch}})
	lease := watch.show(acquire(t, node, "s"))
	c.silence(c.founders...)
	receive(t, lease.Context().Done())
	c.silence()
	return node, lease
}

const lapseMargin = 10 * time.Second

func TestCloseLeavesALapsedLeaseItsMargin(t *testing.T) {
	if testing.Short() {
		t.Skip("it is left to make test-all")
	}
	watch := newReleaseWatch(t)
	node, _ := lapsed(t, newCluster(t), watch)
	check(t, node.Close(patient(t)))
}

func TestAReleaseSpeaksOnlyForItsOwnLease(t *testing.T) {
	if testing.Short() {
		t.Skip("it is left to make test-all")
	}
	watch := newReleaseWatch(t)
	node, first := lapsed(t, newCluster(t), watch)
	second := watch.show(acquire(t, node, "s"))
	if second.Token() != first.Token() {
		t.Skip("the machine is so busy that the lease expired")
	}

	releasing := client.Now()
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	wantError(t, first.Release(ctx), client.ErrOutcomeUnknown)
	wantError(t, second.Err(), client.ErrReleased)
	if third := acquire(t, node, "s"); third.Token() <= second.Token() {
		t.Errorf("token %d was given out while it was being released", third.Token())
	}
	watch.wantReleaseAfter(releasing, lapseMargin)
}

func TestAReleasedLeaseHasNoTimeEvenIfItLapsedFirst(t *testing.T) {
	watch := newReleaseWatch(t)
	_, lease := lapsed(t, newCluster(t), watch)
	check(t, lease.Release(patient(t)))
	wantError(t, lease.Err(), client.ErrLapsed)
	if left := lease.Remaining(); left != 0 {
		t.Errorf("it has %v", left)
	}
}

func TestABareReleaseCannotGoRoundALease(t *testing.T) {
	node := newCluster(t).join(t, unhurried)
	lease := acquire(t, node, "s")
	release := &pb.Call{Request: &pb.Call_Release{Release: &pb.ReleaseRequest{
		Shard: "s", Token: lease.Token(), Node: node.Name(), Incarnation: node.Incarnation(),
	}}}
	_, err := node.Do(patient(t), release)
	wantError(t, err, client.ErrInvalid)
	op := &client.Op{Call: release}
	node.Submit(op)
	wantError(t, op.Err, client.ErrInvalid)
	check(t, node.Check(patient(t), "s", lease.Token()))
}

func TestNoBareCallWinsOrEndsALeaseBehindTheNodesBack(t *testing.T) {
	node := newCluster(t).join(t, unhurried)
	lease := acquire(t, node, "s")
	name, incarnation, ttl := node.Name(), node.Incarnation(), durationpb.New(time.Minute)
	for _, call := range []*pb.Call{
		{Request: &pb.Call_Acquire{Acquire: &pb.AcquireRequest{Shard: "t", Node: name, Incarnation: incarnation, Ttl: ttl}}},
		{Request: &pb.Call_Accept{Accept: &pb.AcceptRequest{Shards: []string{"t"}, Node: name, Incarnation: incarnation, Ttl: ttl, RequestId: 1}}},
		{Request: &pb.Call_Deregister{Deregister: &pb.DeregisterRequest{
			Node: name, Incarnation: incarnation, Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true},
		}}},
	} {
		_, err := node.Do(patient(t), call)
		wantError(t, err, client.ErrInvalid)
	}
	check(t, node.Check(patient(t), "s", lease.Token()))
}

func TestASecondProcessWaitsOutTheFirstOnesLease(t *testing.T) {
	c := newCluster(t)
	lease := acquire(t, c.join(t, client.Config{Name: "a", TTL: 3 * time.Second, Margin: time.Second}), "s")
	second := c.supersede(t, "a")
	for ctx := patient(t); ; time.Sleep(10 * time.Millisecond) {
		if _, err := second.Acquire(ctx, "s"); !errors.Is(err, client.ErrHeld) {
			check(t, err)
			break
		}
	}
	if left := lease.Remaining(); left > 0 {
		t.Errorf("the second process has the shard, and the first one's Lease says that it has %v", left)
	}
}

func TestALeaseThatResumesWithNobodyToTakeItIsReleased(t *testing.T) {
	c := newCluster(t)
	node := c.join(t, client.Config{Name: "a", TTL: 4 * time.Second, Margin: 3 * time.Second})
	forgotten, wanted := acquire(t, node, "forgotten"), acquire(t, node, "wanted")
	c.silence(c.founders...)
	receive(t, forgotten.Context().Done())
	receive(t, wanted.Context().Done())
	c.silence()
	wanted = acquire(t, node, "wanted")
	awaitStale(t, node, forgotten.Shard(), forgotten.Token())
	time.Sleep(time.Second)
	if errors.Is(wanted.Err(), client.ErrReleased) {
		t.Error("the one that was acquired again has been released too")
	}
}

func TestANewLeaseIsNotKeptBehindAnOnLeaseThatIsStuck(t *testing.T) {
	c := newCluster(t)
	leases, tokens := make(chan *client.Lease), make(grants, 100)
	node := c.join(t, client.Config{Name: "a", TTL: 2 * time.Second, Tuning: client.Tuning{Observer: tokens}, OnLease: func(l *client.Lease) {
		leases <- l
		<-t.Context().Done()
	}})
	check(t, node.Stand(patient(t), client.Candidacy{Shard: "s"}))
	check(t, receive(t, leases).Release(patient(t)))
	receive(t, tokens)
	awaitStale(t, node, "s", receive(t, tokens))
}

func TestAnOnLeaseThatIsStuckKeepsOnlyItsOwnShardFromAClose(t *testing.T) {
	c := newCluster(t)
	leases, unstuck := make(chan *client.Lease), make(chan struct{})
	node := c.join(t, client.Config{Name: "a", TTL: time.Minute, OnLease: func(l *client.Lease) {
		leases <- l
		<-l.Context().Done()
		if l.Shard() == "stuck" {
			<-unstuck
		}
	}})
	check(t, node.Stand(patient(t), client.Candidacy{Shard: "stuck"}))
	stuck := receive(t, leases)
	check(t, node.Stand(patient(t), client.Candidacy{Shard: "stopped"}))
	stopped := receive(t, leases)

	closed := make(chan error)
	go func() { closed <- node.Close(t.Context()) }()
	other := c.join(t, client.Config{Name: "b"})
	awaitStale(t, other, "stopped", stopped.Token())
	check(t, other.Check(patient(t), "stuck", stuck.Token()))
	close(unstuck)
	check(t, receive(t, closed))
	acquire(t, other, "stuck")
}

// grants is an Observer that passes on each new token.
type grants chan uint64

func (grants) Started(*client.Op)  {}
func (grants) Finished(*client.Op) {}

func (g grants) Lease(e client.LeaseEvent) {
	if e.Change == client.Granted {
		g <- e.Token
	}
}

func awaitStale(t *testing.T, node *client.Node, shard string, token uint64) {
	t.Helper()
	for ctx := patient(t); !errors.Is(node.Check(ctx, shard, token), client.ErrStaleToken); time.Sleep(50 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("the lease on %s is still kept", shard)
		}
	}
}
