package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/core/timing"
)

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v; want %v", err, want)
	}
}

func TestALeaseFencesItsShard(t *testing.T) {
	c := loneCluster(t)
	ctx := patient(t)
	a := c.join(t, client.Config{Name: "a", Address: "a:1"})
	b := c.join(t, client.Config{Name: "b"})
	first := acquire(t, a, "s")
	if again := acquire(t, a, "s"); again != first {
		t.Error("asking again gave another Lease")
	}
	_, err := b.Acquire(ctx, "s")
	wantError(t, err, client.ErrHeld)
	if route, err := b.Holder(ctx, "s"); route != (client.Route{Node: "a", Address: "a:1", Token: first.Token()}) {
		t.Errorf("the holder is %v, %v", route, err)
	}

	revision, err := first.Put(ctx, "k1", []byte("one"), client.IfRevision(0))
	check(t, err)
	_, err = first.Put(ctx, "k1", []byte("two"), client.IfRevision(0))
	wantError(t, err, client.ErrConflict)
	_, err = first.Delete(ctx, "k1", client.IfRevision(revision))
	check(t, err)
	_, err = b.Get(ctx, "s", "k1")
	wantError(t, err, client.ErrNotFound)
	_, err = first.Put(ctx, "", nil)
	wantError(t, err, client.ErrInvalid)

	for _, key := range []string{"big/1", "big/2", "big/3", "small"} { // More than a page.
		_, err = first.Put(ctx, key, make([]byte, pb.MaxValueBytes))
		check(t, err)
	}
	var keys []string
	for item, err := range b.List(ctx, "s", "big/") {
		check(t, err)
		keys = append(keys, item.Key)
	}
	if got := strings.Join(keys, " "); got != "big/1 big/2 big/3" {
		t.Errorf("listed %s", got)
	}

	check(t, first.Release(ctx))
	check(t, first.Release(ctx))
	_, err = first.Put(ctx, "k", nil)
	wantError(t, err, client.ErrReleased)
	if second := acquire(t, b, "s"); second.Token() <= first.Token() {
		t.Errorf("token %d followed %d", second.Token(), first.Token())
	}
	_, err = a.Do(ctx, &pb.Call{Request: &pb.Call_Put{Put: &pb.PutRequest{
		Shard: "s", Token: first.Token(), Node: a.Name(), Incarnation: a.Incarnation(), Key: "k",
	}}})
	wantError(t, err, client.ErrStaleToken)
}

// supersede joins while every other node is cut off. An Inline node locks no name, so it waits for only two heartbeats.
func (c *cluster) supersede(t *testing.T, name string) *client.Node {
	c.silence(c.founders...)
	defer c.silence()
	direct := func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return c.join(t, client.Config{Name: name, Cluster: client.Cluster{Servers: c.founders, Log: quiet, Dialer: direct}, Tuning: client.Tuning{Inline: true}})
}

func TestASecondProcessEndsAFirstThatIsSilent(t *testing.T) {
	c := newCluster(t)
	first := c.join(t, client.Config{Name: "a", TTL: time.Minute})
	lease := acquire(t, first, "s")
	second := c.supersede(t, "a")
	receive(t, first.Done())
	wantError(t, first.Err(), client.ErrSuperseded)
	wantError(t, context.Cause(lease.Context()), client.ErrSuperseded)
	acquire(t, second, "other")
}

// count adds one to a key n times by compare-and-set, so a write that was lost or doubled shows.
//
// A silent connection is kept for longer than a caller is, so a write may be refused for want of a leader. It is then
// made again, and only then may it find that it has taken effect. Each must be confirmed within 10 s.
func count(t *testing.T, node *client.Node, lease *client.Lease, revision *uint64, n int) {
	t.Helper()
	for range n {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for inDoubt := false; ; {
			began := client.Now()
			next, err := lease.Put(ctx, "counter", nil, client.IfRevision(*revision))
			if errors.Is(err, client.ErrNoAnswer) && client.Now().Sub(began) >= timing.LastMoment {
				inDoubt = inDoubt || errors.Is(err, client.ErrOutcomeUnknown)
				continue
			}
			if inDoubt && errors.Is(err, client.ErrConflict) {
				item, err := node.Get(ctx, lease.Shard(), "counter")
				check(t, err)
				next = item.Revision
			} else {
				check(t, err)
			}
			if next <= *revision {
				t.Fatalf("revision %d followed %d", next, *revision)
			}
			*revision = next
			break
		}
	}
}

func TestANodeOutlivesWhatHappensToTheLeader(t *testing.T) {
	c := newCluster(t)
	node := c.join(t, client.Config{Name: "a"})
	lease := acquire(t, node, "s")
	var revision uint64
	count(t, node, lease, &revision, 10)

	// Whichever one server the node can reach will do.
	for i := range c.founders {
		c.silence(c.founders[i], c.founders[(i+1)%3])
		count(t, node, lease, &revision, 10)
	}
	c.silence()

	stopped := make(chan struct{})
	go func(leader string) { c.stop(leader); close(stopped) }(c.leader(t))
	for done := false; !done; count(t, node, lease, &revision, 10) {
		select {
		case <-stopped:
			done = true
		default:
		}
	}
	check(t, lease.Err())
}

func TestALeaseLapsesAheadOfItsDeadlineAndResumes(t *testing.T) {
	c := newCluster(t)
	leases := make(chan *client.Lease, 1)
	const margin = 6 * time.Second // It leaves the node time to come back before the lease expires.
	node := c.join(t, client.Config{Name: "a", TTL: 8 * time.Second, Margin: margin, OnLease: func(l *client.Lease) { leases <- l }})
	first := acquire(t, node, "s")

	c.silence(c.founders...)
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	_, err := first.Put(ctx, "k", nil)
	wantError(t, err, context.DeadlineExceeded)
	wantError(t, err, client.ErrOutcomeUnknown)

	receive(t, first.Context().Done())
	wantError(t, context.Cause(first.Context()), client.ErrLapsed)
	if left := first.Remaining(); first.Held() || left == 0 || left > margin {
		t.Errorf("held is %v with %v left", first.Held(), left)
	}
	c.silence()
	if second := receive(t, leases); second.Token() != first.Token() || !second.Held() || first.Held() {
		t.Errorf("token %d (held: %v) resumed as %d (held: %v)", first.Token(), first.Held(), second.Token(), second.Held())
	}
}

// A freezer is an Observer that stops the node dead at its next heartbeat, timer and all.
type freezer struct{ freeze, thaw chan struct{} }

func (f freezer) Finished(*client.Op)     {}
func (f freezer) Lease(client.LeaseEvent) {}

func (f freezer) Started(*client.Op) {
	select {
	case <-f.freeze:
		<-f.thaw
	default:
	}
}

func TestHeldNeedsNothingElseToRun(t *testing.T) {
	c := newCluster(t)
	f := freezer{make(chan struct{}), make(chan struct{})}
	lease := acquire(t, c.join(t, client.Config{Name: "a", TTL: 2 * time.Second, Tuning: client.Tuning{Observer: f}}), "s")
	close(f.freeze)
	defer close(f.thaw)

	rival := c.join(t, client.Config{Name: "b"})
	for ctx := patient(t); ; time.Sleep(10 * time.Millisecond) {
		if _, err := rival.Acquire(ctx, "s"); !errors.Is(err, client.ErrHeld) {
			check(t, err)
			break
		}
	}
	if lease.Held() {
		t.Error("two nodes hold the shard")
	}
}

func TestHeldAllocatesNothing(t *testing.T) {
	c, err := startCluster(t.TempDir()) // Not in parallel: every goroutine's allocations count.
	defer c.stopAll()
	check(t, err)
	lease := acquire(t, c.join(t, client.Config{Name: "a"}), "s")
	if n := testing.AllocsPerRun(10_000, func() { lease.Held() }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func TestCandidatesAreChosenMovedAndSucceeded(t *testing.T) {
	c := newCluster(t)
	ctx := patient(t)
	promoted := make(chan string, 1)
	demoted := make(chan string, 3)
	candidate := func(name string, position func() (uint64, error)) *client.Node {
		node := c.join(t, client.Config{
			Name:     name,
			Position: func(context.Context, string) (uint64, error) { return position() },
			OnLease: func(l *client.Lease) {
				promoted <- name
				select {
				case <-l.Yield():
					defer l.Release(ctx)
				case <-l.Context().Done():
					time.Sleep(300 * time.Millisecond) // Close must wait for this.
				}
				demoted <- name
			},
		})
		check(t, node.Stand(ctx, client.Candidacy{Shard: "s"}))
		return node
	}
	succeeds := func(old, next string) {
		t.Helper()
		if got := receive(t, promoted); got != next || len(demoted) != 1 || <-demoted != old {
			t.Fatalf("%s was promoted; want %s, once %s is demoted", got, next, old)
		}
	}
	first := candidate("first", func() (uint64, error) { return 0, nil })
	receive(t, promoted)
	var caughtUp atomic.Uint64
	candidate("behind", func() (uint64, error) { return 5 + caughtUp.Load(), nil })
	candidate("ahead", func() (uint64, error) { return 9, nil })
	candidate("broken", func() (uint64, error) { return 99, errors.New("no disk") })
	candidate("hung", func() (uint64, error) { <-t.Context().Done(); return 99, nil })

	check(t, first.Close(ctx))
	succeeds("first", "ahead")
	caughtUp.Store(4)
	_, err := c.Leases.Move(ctx, &pb.MoveRequest{Shard: "s", Node: "behind"})
	check(t, err)
	succeeds("ahead", "behind")
}

func TestACandidateForThousandsOfShardsGetsThemAll(t *testing.T) {
	c := loneCluster(t)
	candidacies := make([]client.Candidacy, pb.MaxShards+100)
	for i := range candidacies {
		candidacies[i].Shard = fmt.Sprint("shard-", i)
	}
	leases := make(chan *client.Lease, len(candidacies))
	node := c.join(t, client.Config{
		Name: "a", OnLease: func(l *client.Lease) { leases <- l },
		Position: func(context.Context, string) (uint64, error) { return 1, nil },
	})
	check(t, node.Stand(patient(t), candidacies...))
	for range candidacies {
		receive(t, leases)
	}
	check(t, node.Close(patient(t)))
	for ctx, unled := patient(t), 0; unled != len(candidacies); time.Sleep(10 * time.Millisecond) { // They are unled until they are retired.
		status, err := c.Cluster.Status(ctx, &pb.StatusRequest{})
		check(t, err)
		if unled = int(status.Unled); status.Leases != 0 {
			t.Fatalf("after Close there are %d leases", status.Leases)
		}
	}
}

func TestInlineCallbacksBidAndAreGivenLeases(t *testing.T) {
	c := newCluster(t)
	leases := make(chan *client.Lease, 2)
	asked := map[string]int{} // With no lock of its own, for the race detector to see.
	node := c.join(t, client.Config{
		Name: "a", Tuning: client.Tuning{Inline: true}, OnLease: func(l *client.Lease) { leases <- l },
		Position: func(_ context.Context, shard string) (uint64, error) {
			if asked[shard]++; shard == "broken" {
				return 0, errors.New("no disk")
			}
			return 0, client.ErrNoPosition
		},
	})
	check(t, node.Stand(patient(t), client.Candidacy{Shard: "broken"}, client.Candidacy{Shard: "sound"}))
	l := receive(t, leases)
	held := l.Held()
	check(t, node.Close(patient(t)))
	if l.Shard() != "sound" || !held || len(leases) != 0 || asked["sound"] == 0 {
		t.Errorf("it was asked about %v, and given %s (held: %t) and %d more", asked, l.Shard(), held, len(leases))
	}
}

func TestEveryServerIsReplaced(t *testing.T) {
	c := newCluster(t)
	ctx := patient(t)
	dir := t.TempDir()
	running := c.way()
	running.StateFile = filepath.Join(dir, "running")
	node := c.join(t, client.Config{Name: "running", Cluster: running})
	lease := acquire(t, node, "s")

	off := c.way()
	off.StateFile = filepath.Join(dir, "off")
	off.Discovery = client.File(filepath.Join(dir, "list"))
	check(t, c.join(t, client.Config{Name: "off", Cluster: off}).Close(ctx))

	conn, err := client.Dial(c.way())
	check(t, err)
	defer conn.Close()
	router, err := conn.Router(ctx, "")
	check(t, err)
	defer router.Close()

	newcomers := c.startSpares(3)
	c.reshape(t, newcomers)
	c.silence(c.founders...)

	// The node and the router that were running have followed, with no outside source.
	var revision uint64
	count(t, node, lease, &revision, 10)
	check(t, lease.Err())
	later := acquire(t, node, "later")
	if route, err := router.Await(ctx, "later", 0); route.Token != later.Token() {
		t.Errorf("the router has %v, %v", route, err)
	}
	// So has the node's next process, from its disk.
	check(t, node.Close(ctx))
	c.join(t, client.Config{Name: "running", Cluster: running})

	// The node that was off has to wait until its source is mended.
	check(t, client.WriteServers(filepath.Join(dir, "list"), c.founders))
	time.AfterFunc(500*time.Millisecond, func() { client.WriteServers(filepath.Join(dir, "list"), newcomers) })
	c.join(t, client.Config{Name: "off", Cluster: off})
}

func TestANodeJoinsAnotherClusterOnlyWhenToldItsID(t *testing.T) {
	ours := newCluster(t)
	theirs, err := startCluster(t.TempDir())
	t.Cleanup(theirs.stopAll)
	check(t, err)
	way := ours.way()
	way.StateFile = filepath.Join(t.TempDir(), "servers.json")
	check(t, ours.join(t, client.Config{Name: "a", Cluster: way}).Close(patient(t)))

	ours.silence(ours.founders...)
	way.Servers = theirs.founders
	status, err := theirs.Cluster.Status(patient(t), &pb.StatusRequest{})
	check(t, err)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	if _, err := client.Join(ctx, client.Config{Name: "a", Margin: client.NoMargin, Cluster: way}); err == nil || !strings.Contains(err.Error(), "belongs to cluster "+status.ClusterId) {
		t.Fatalf("Join returned %v", err)
	}

	way.ID = status.ClusterId
	check(t, ours.join(t, client.Config{Name: "a", Cluster: way}).Close(patient(t)))
	way.ID = ""
	way.Servers = nil
	ours.join(t, client.Config{Name: "a", Cluster: way})
}

// finishes is an Observer that passes on each read that has finished.
type finishes chan *client.Op

func (finishes) Started(*client.Op)      {}
func (finishes) Lease(client.LeaseEvent) {}

func (f finishes) Finished(op *client.Op) {
	if op.Call.GetGetLease() != nil {
		f <- op
	}
}

// The race detector fails this if the node writes to an Op that it has handed back, as it closes the session that
// still owes the answer.
func TestAFinishedOpBelongsToItsCaller(t *testing.T) {
	c := newCluster(t)
	finished := make(finishes, 1)
	node := c.join(t, client.Config{Name: "a", Tuning: client.Tuning{CallTimeout: 20 * time.Millisecond, Observer: finished}})
	c.silence(c.founders...)
	node.Submit(&client.Op{Call: pb.CallOf(&pb.GetLeaseRequest{Shard: "s"})})
	if op := receive(t, finished); op.Err == nil || op.Copies > 0 && !op.Unaccounted {
		t.Errorf("it ended with %v, and its copy is accounted for", op.Err)
	}
	time.Sleep(5 * time.Second)
}
