package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/process/mailbox"
	"tenure/internal/process/namelock"
)

// A Node is one process of a database node, known to the cluster. It is safe for concurrent use.
//
// It has no loop of its own. Whichever goroutine has news (a caller, a session or the timer) takes
// the lock, tells the deciding core, and carries out the effects, none of which blocks.
type Node struct {
	cfg          Config
	incarnation  holder.Incarnation // Set before joined is closed.
	joined       chan struct{}
	life         context.Context // Ends with the Node, and with the same cause.
	end          context.CancelCauseFunc
	lastMoment   context.Context // Ends when Close has no more time for last positions.
	atLastMoment context.CancelFunc
	birth
	file        *stateFile
	stamps      *stampFile
	unlockName  func()
	readings    readings
	crowd       crowd
	reshaped    mailbox.Bell   // Rung when servers has changed.
	exitWatcher sync.WaitGroup // Waits until the Node has ended and its exit watcher has gone.

	kept    atomic.Int64 // The deadline of the Leases that share one.
	strayed atomic.Bool  // Held has ended one of them.

	mu         nodeLock
	core       *holder.Node
	peers      peers
	servers    *pb.Configuration // The newest heard of.
	hearsay    []string          // What the source has last named.
	timer      *time.Timer
	wake       Instant
	sessions   map[holder.SessionID]*session
	waiting    map[*Op]*waiter
	grants     map[holder.Token]*grant
	lost       []*Lease                 // Those of no grant, whose holders may still be acting.
	handlers   map[string]chan struct{} // By shard: closed when its latest OnLease has returned.
	lastChange change
	quorums    map[string]chan struct{} // By shard: closed when its call of SetQuorums has returned.
	follows    []*followsCall           // The first is under way.
	leaving    context.Context          // That of a Close which is handing the leases over, or has.
	closing    bool
	trouble    error // The latest.
	loggedAt   Instant
	stampDue   Instant // When to save the stamp again.
}

// Join finds the cluster and registers the node, which supersedes any earlier process with its name. If that one has crashed, Join waits
// until it has missed two heartbeats, or, if it ran on another machine or in another container, until its leases have nearly run out. If it is still running, Join fails with [ErrSuperseded]. It keeps trying until ctx ends, since a
// database may well start before Tenure does, and then fails with a retry hint. ctx has no bearing on the Node that it returns.
//
// If it fails with [ErrOutcomeUnknown] it may have superseded an earlier process, or may yet. It never supersedes a later one.
func Join(ctx context.Context, cfg Config) (*Node, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	// Before registering, so that a process which cannot have one does not supersede one that works.
	c, err := cfg.startExitWatcher(ctx)
	if err != nil {
		return nil, fmt.Errorf("start a coroner: %w", err)
	}
	n, err := register(ctx, cfg)
	if c == nil {
		return n, err
	}
	if err != nil {
		c.Kill()
		return nil, err
	}
	c.Tell(n.Will())
	n.exitWatcher.Go(func() { n.keepExitWatcher(c) })
	return n, nil
}

func register(ctx context.Context, cfg Config) (*Node, error) {
	var file *stateFile
	var known *pb.Configuration
	var unopened error
	unread := func(why error) error {
		return fmt.Errorf("join as %s: %w", cfg.Name, withHint(fmt.Errorf("%w while reading the node's own files", why), false))
	}
	if why := onDisk(ctx, func() { file, known, unopened = cfg.Cluster.open() }); why != nil {
		return nil, unread(why)
	} else if unopened != nil {
		return nil, unopened
	}
	peers, err := cfg.openPeers(ctx)
	if err != nil {
		return nil, fmt.Errorf("join as %s: %w", cfg.Name, err)
	}
	defer peers.close() // Unless a Node has taken them over.
	if known == nil && cfg.Cluster.ID == "" {
		if err := cfg.deciding().Check(); err != nil {
			return nil, err
		}
		poll := newPoll(cfg.Cluster, (*Cluster).claimBySession)
		poll.recall = (*Cluster).configurationsAt
		if cfg.Cluster.ID, known = poll.run(ctx, true); cfg.Cluster.ID == "" {
			return nil, fmt.Errorf("join as %s: %w", cfg.Name, withHint(withTrouble(whyEnded(ctx), poll.trouble()), false))
		} else if known != nil {
			file.save(known)
		}
	}
	cfg.Cluster.prepare(known)
	deciding := cfg.deciding()
	deciding.Known = known
	stamps := newStampFile(cfg.Cluster.StateFile, cfg.Cluster.log())
	if why := onDisk(ctx, func() { deciding.Stamp = stamps.load(cmp.Or(cfg.Cluster.ID, known.GetClusterId())) }); why != nil {
		return nil, unread(why)
	}
	if peers.berth != nil {
		deciding.Berth, deciding.PeerAddress = peers.berth.Number, peers.address
	}
	unlockName := func() {}
	if !cfg.Tuning.Inline { // A process with thousands of nodes has no file to spare for each.
		deciding.NameLock, unlockName = namelock.Take(cmp.Or(cfg.Cluster.ID, known.GetClusterId()), cfg.Name)
	}
	core, err := holder.New(leaseClock.Now(), deciding, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	if err != nil {
		unlockName()
		return nil, err
	}
	n := &Node{
		cfg: cfg, core: core, servers: known, file: file, stamps: stamps, joined: make(chan struct{}), reshaped: mailbox.NewBell(),
		unlockName: sync.OnceFunc(unlockName),
		sessions:   map[holder.SessionID]*session{}, waiting: map[*Op]*waiter{},
		grants: map[holder.Token]*grant{}, handlers: map[string]chan struct{}{}, quorums: map[string]chan struct{}{},
	}
	n.generation = machineGeneration()
	n.bornIn = n.generation.Read()
	n.life, n.end = context.WithCancelCause(context.Background())
	n.lastMoment, n.atLastMoment = context.WithCancel(context.Background())
	n.step(func(Instant) {
		n.timer = time.AfterFunc(time.Hour, n.tick)
		n.takeOver(&peers)
	})

	select {
	case <-n.joined:
		return n, nil
	case <-n.Done():
	case <-ctx.Done():
	}
	err = n.Err()
	n.Drop()
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil {
		err = withHint(withTrouble(whyEnded(ctx), n.trouble), n.core.MayHaveRegistered())
		err = fmt.Errorf("join as %s: %w", cfg.Name, err)
	}
	if n.core.MayHaveRegistered() {
		err = uncertain(err)
	}
	return nil, err
}

func withTrouble(err, trouble error) error {
	if trouble == nil {
		return err
	}
	return fmt.Errorf("%w; the last trouble was: %v", err, trouble)
}

// Name is the name that the node joined with.
func (n *Node) Name() string { return n.cfg.Name }

// Incarnation tells this process from others that have had the node's name.
func (n *Node) Incarnation() uint64 { return uint64(n.incarnation) }

// Done is closed when the Node has ended, and with it every lease.
func (n *Node) Done() <-chan struct{} { return n.life.Done() }

// Err is nil until Done is closed, and then matches [ErrClosed] or [ErrSuperseded]. No outage ends
// a Node.
func (n *Node) Err() error { return context.Cause(n.life) }

// Close leaves in good order, so that other nodes need not wait for a ttl. It withdraws the node's
// candidacies and ends its leases. Their holders then have [Config.Margin] to stop, and can cut that
// short with [Lease.Release]. After that, and once calls of OnLease have returned and open requests have
// finished, it releases the leases. If an Acquire has ever failed in doubt, it also deregisters the incarnation, which
// releases whatever that may have won. If ctx ends first, what is not yet released runs out by itself.
// It returns nil only if every lease has been released, and any error matches [ErrOutcomeUnknown]. After [ErrNoAnswer]
// the closing goes on until ctx ends: call Close again to wait for it.
//
// Each release waits for the shard's last [Config.Progress], so give ctx time to read them all. Shortly before its deadline the
// rest are released with none, and those shards wait for this node to return, or for an operator.
//
// A node with more than 256 leases does not end them all at once. It goes on leading each shard until the cluster can give that to a successor, for
// at most two thirds of the time that ctx leaves. So keep serving until each lease has ended.
//
// An OnLease that does not return keeps its own shard held. It may be waiting for this very call, so after the margin and a ttl
// Close fails, and the closing goes on without it until ctx ends. To leave from within OnLease at no such cost, use `go n.Close(ctx)`.
func (n *Node) Close(ctx context.Context) error {
	if deadline, ok := ctx.Deadline(); ok { // Some of the time is left for the releases, those that have begun already included.
		time.AfterFunc(max(time.Until(deadline)/2, time.Until(deadline)-timing.LastMoment), n.atLastMoment)
	}
	unanswered := n.handOver(ctx)
	var stopping []*Lease
	var handlers []chan struct{}
	n.step(func(now Instant) {
		n.closing = true
		n.core.WithdrawAll(now)
		stopping = slices.Clone(n.lost)
		for _, g := range n.grants {
			stopping = append(stopping, g.retire(ErrClosed)...)
		}
		handlers = slices.Collect(maps.Values(n.handlers))
	})
	var err error
	stopped, closed := make(chan struct{}), make(chan struct{})
	go func() {
		err = n.finishClosing(ctx, stopping, handlers, stopped)
		close(closed)
	}()
	for patience := time.After(n.cfg.margin() + cmp.Or(n.cfg.TTL, holder.DefaultTTL)); ; {
		select {
		case <-closed:
			if err != nil {
				return uncertain(err)
			}
			return nil
		case <-stopped: // Not before, since the caller may end the process as soon as we return.
			stopped = nil
			if why := n.awaitAnswer(context.Background(), leaseClock.Now().Add(-unanswered), n.Done()); why != nil {
				return failure(fmt.Errorf("release the leases: %w", why), true)
			}
		case <-patience:
			if n.handling() {
				return uncertain(errors.New("OnLease has not returned, and its shard is released only when it has"))
			}
		}
	}
}

func (n *Node) handling() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.handlers) > 0
}

// finishClosing closes stopped once only the cluster is left to wait for.
func (n *Node) finishClosing(ctx context.Context, stopping []*Lease, handlers []chan struct{}, stopped chan<- struct{}) error {
	defer n.Drop()
	singly := time.AfterFunc(n.cfg.margin()+closeTogether, func() { n.releaseSingly(ctx, maps.Keys(n.grants)) })
	defer singly.Stop()
	for _, returned := range handlers {
		if err := await(ctx, returned); err != nil {
			return fmt.Errorf("wait for OnLease to return: %w", err)
		}
	}
	if err := n.awaitStopped(ctx, stopping); err != nil {
		return fmt.Errorf("wait for the leases' holders to stop: %w", err)
	}
	var tokens []holder.Token
	n.step(func(Instant) { tokens = slices.Collect(maps.Keys(n.grants)) })
	n.tellLastPositions(ctx, tokens...)
	n.step(n.core.Close)
	close(stopped)
	if err := await(ctx, n.Done()); err != nil {
		return fmt.Errorf("release the leases: %w", err)
	}
	if err := n.Err(); !errors.Is(err, ErrClosed) || errors.Is(err, ErrResumed) {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if left := n.core.Unreleased(); left > 0 {
		return fmt.Errorf("%w, and %d of its leases are left to run out", ErrClosed, left)
	}
	return nil
}

// closeTogether is how long after the margin a closing node's leases wait for each other, and for its open requests.
const closeTogether = time.Second

// releaseSingly releases each of a closing node's leases as soon as its own holder has stopped. Heartbeats would
// otherwise keep all of them, unled, behind one OnLease or Position that is stuck. It ranges over tokens with the lock.
func (n *Node) releaseSingly(ctx context.Context, tokens iter.Seq[holder.Token]) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for token := range tokens {
		if g := n.grants[token]; g != nil {
			n.releaseOnceStopped(ctx, token, g)
		}
	}
}

// Drop ends the Node at once and tells nobody, as the loss of its machine would. Its leases run out by themselves.
func (n *Node) Drop() {
	n.step(n.core.Drop)
	n.exitWatcher.Wait() // Or it would release them, if the process now exited.
	n.cfg.Cluster.saveAtLast(func() {
		n.file.close()
		n.stamps.flush()
	})
}

func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return whyEnded(ctx)
	}
}

func (n *Node) tick() { n.stepAhead(func(Instant) { n.wake = 0 }) }

// step runs an event and carries out what follows from it. The clock is read under the lock, so
// time never runs backwards for the core, and before anything is sent, so no deadline is too late.
func (n *Node) step(event func(now Instant)) {
	n.mu.line.Lock()
	defer n.mu.line.Unlock()
	n.stepAhead(event)
}

// stepAhead is step for the timer and the sessions, on which renewals depend.
func (n *Node) stepAhead(event func(now Instant)) {
	n.mu.ahead.Lock()
	defer n.mu.ahead.Unlock()
	now := leaseClock.Now()
	leaseClock.Compare(now)
	event(now)
	n.flush(now)
}

func (n *Node) flush(now Instant) {
	if n.resumed() { // Before anything is sent. A release would end the original's lease, and a renewal would keep one that nobody acts on.
		n.core.DropFor(now, ErrResumed)
	}
	out := n.core.Flush(now)

	n.observe(out)
	for _, e := range out.Leases {
		n.changeLease(e)
	}
	n.closeYielded(out.Leases)
	for _, op := range out.Finished {
		n.wakeWaiter(op)
	}
	n.driveSessions(out)
	n.drivePeers(out)
	if out.Save != nil {
		n.servers = out.Save
		n.cfg.Cluster.prepare(out.Save)
		n.reshaped.Ring()
		n.file.save(out.Save)
	}
	n.keepStamp(now, out.Leases)
	if out.Discover {
		go n.discover()
	}
	for _, err := range out.Troubles {
		n.complain(now, err)
	}
	n.setTimer(now, out.Wake)

	if n.incarnation == 0 && n.core.Incarnation() != 0 {
		n.incarnation = n.core.Incarnation()
		close(n.joined)
	}
	if err := n.core.Err(); err != nil {
		n.peers.close() // First, so that whoever sees the end may join again.
		n.unlockName()
		n.end(err)
	}
	n.answerCanvass(now, out.Canvass) // Last, since it may flush again.
}

// saveStampEvery bounds how much a process that is killed forgets. Nearly every answer has a new stamp.
const saveStampEvery = 5 * time.Second

// keepStamp saves the node's stamp from time to time. It does so at once after a grant, whose token the database is about to remember, and
// when the Node ends.
func (n *Node) keepStamp(now Instant, events []holder.LeaseEvent) {
	granted := slices.ContainsFunc(events, func(e holder.LeaseEvent) bool { return e.Change == holder.Granted })
	if n.core.Incarnation() != 0 && (granted || now >= n.stampDue || n.core.Err() != nil) {
		n.stampDue = now.Add(saveStampEvery)
		n.stamps.save(n.core.Stamp())
	}
}

func (n *Node) observe(out *holder.Effects) {
	observer := n.cfg.Tuning.Observer
	if observer == nil {
		return
	}
	for _, op := range out.Started {
		observer.Started(op)
	}
	for _, op := range out.Finished {
		if op.Call != nil {
			observer.Finished(op)
		}
	}
	for _, e := range out.Leases {
		observer.Lease(e)
	}
}

// setTimer uses Go's clock, which stops during a suspend. The next heartbeat is never far off, so
// contexts end soon after the machine wakes; Held does not depend on the timer at all.
func (n *Node) setTimer(now, wake Instant) {
	switch {
	case wake == n.wake:
	case wake == mono.Never:
		n.timer.Stop()
	default:
		n.timer.Reset(leaseClock.Steered(wake.Sub(now)))
	}
	n.wake = wake
}

func (n *Node) discover() {
	addresses, err := n.cfg.Cluster.discover(n.life)
	n.stepAhead(func(now Instant) {
		if err != nil && n.core.Err() == nil {
			n.complain(now, err)
		}
		if len(addresses) > 0 {
			n.hearsay = addresses
		}
		n.core.Discovered(now, slices.Concat(n.hearsay, n.cfg.Cluster.behind(slices.Concat(n.hearsay, n.cfg.Cluster.Servers), n.servers)))
	})
}

// logEvery keeps an outage, in which several dials fail each second, from flooding the log.
const logEvery = 5 * time.Second

func (n *Node) complain(now Instant, err error) {
	// An answer from the wrong cluster is more worth reporting than silence at some other address.
	stranger := errors.Is(err, holder.ErrStranger)
	wasStranger := errors.Is(n.trouble, holder.ErrStranger)
	due := n.trouble == nil || now.Sub(n.loggedAt) >= logEvery
	if due || stranger && !wasStranger {
		n.loggedAt = now
		go n.cfg.Cluster.log().Warn("trouble with the coordinator", "node", n.cfg.Name, "error", err)
	}
	if due || stranger || !wasStranger {
		n.trouble = err
	}
}
