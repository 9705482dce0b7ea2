package world

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/hosting"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/server/watch"
)

const (
	choresEvery = 50 * time.Millisecond
	// Few enough that a follower which is served from disk needs several fetches.
	fetchEntries = 16
)

// A host runs one replica, and holds all that dies with it.
type host struct {
	*Server
	replica *replica.Replica
	store   *store // What reads see, which is ahead of the disk.
	storer  *state.Storer
	feed    *watch.Feed // Nil, like store, until there is a state.

	startedAt uint64 // The revision of the state that the replica was given.

	// Writes that the replica has asked for, and that have not landed.
	appends  []replica.Append
	updates  []*state.Update
	identity *wire.Identity
	// Whether each kind is under way.
	appending, updating, saving bool

	download *download
	patience hosting.Patience
	policy   backpressure.Policy
	inbox    hosting.Inbox
	loop     *loop // Nil, like poller, unless the world has Hardware.
	poller   *poller
	calls    []*openCall
	view     *pb.View

	dialAt     map[uint64]Time // When the transport next dials each id.
	latestTerm uint64          // That the replica has asked to store.
	reminders

	stirred, ticking    bool
	bootedAt            Time
	tickedAt            Time
	lostTime            time.Duration // To pauses.
	choresAt, flushedAt Time
	signalled           bool // It has been asked to stop, though it may not have run since.
	stopAskedAt         Time // Zero unless it is stopping.

	forebears []uint64 // The runs that this replica has ended.
}

func (s *Server) boot(disk replica.Disk) {
	opts := s.w.Replica
	opts.Build = s.Build
	s.w.upkeep.booted(s)
	opts.Self, opts.Rand = &pb.Server{Name: s.Name, Address: s.Name, RaftAddress: s.Name}, s.w.newRand()
	h := &host{Server: s, storer: state.NewStorer(), dialAt: map[uint64]Time{}, reminders: newReminders(s.w), bootedAt: s.w.now, tickedAt: s.w.now, flushedAt: s.w.now}
	h.policy = backpressure.Policy{Bounds: cmp.Or(opts.Bounds, backpressure.DefaultBounds), Rand: s.w.Rand}
	if disk.State != nil && !disk.Identity.Retired {
		disk.SyncTime = s.syncTime().Min
	}
	if s.w.Hardware != nil {
		h.loop, h.poller = &loop{h: h}, newPoller(h)
	}
	h.latestTerm = s.disk.Hard.GetTerm()
	disk.Run = s.syncMarker.Run
	opts.Wall = opts.Wall.Add(s.w.now)
	h.replica, s.host = replica.New(s.Clock(), opts, disk), h
	h.testify()
	if s.disk.state != nil {
		h.store = s.disk.state.clone()
		h.startedAt = disk.State.Leases.Revision()
		h.feed = watch.NewFeed(h.startedAt)
	}
	var tick func()
	tick = func() {
		if h.host == h && h.paused {
			h.awake(tick)
		} else if h.host == h {
			h.w.After(h.until(h.Clock().Add(timing.Tick)), tick)
			h.beat()
		}
	}
	s.w.After(s.w.Draw(Range{0, timing.Tick}), tick)
}

// beat is a ticker, which drops the ticks that its loop is too busy to take.
func (h *host) beat() {
	switch {
	case h.loop == nil:
		h.tick()
		h.stir()
	case !h.ticking:
		h.ticking = true
		h.loop.post(func() { h.ticking = false; h.tick() })
	}
}

// after gives the replica an event, if it is still there by then.
func (h *host) after(d time.Duration, event func()) { h.w.After(d, func() { h.post(event) }) }

func (h *host) post(event func()) {
	h.awake(func() {
		if h.host == h && h.loop != nil {
			h.loop.post(event)
		} else if h.host == h {
			event()
			h.stir()
		}
	})
}

// stir flushes the replica, after letting other events join this one.
func (h *host) stir() {
	switch {
	case h.host != h || h.stirred:
	case h.loop != nil:
		h.loop.ring()
	case h.w.Batching.Max == 0:
		h.flush()
	default:
		h.stirred = true
		h.w.After(h.w.Draw(h.w.Batching), h.flush)
	}
}

func (h *host) flush() {
	if h.host == h && h.paused {
		h.awake(h.flush)
	} else if h.host == h {
		h.stirred = false
		h.takeIn()
		h.carryOut(h.replica.Flush(h.Clock()))
	}
}

func (h *host) tick() {
	h.watchPresence()
	if gap := h.w.now - h.tickedAt; gap > 2*timing.Tick || h.Timeless {
		h.lostTime += gap
	}
	h.tickedAt = h.w.now
	if !h.Timeless {
		h.replica.Queued(h.lag() + h.inbox.Wait(h.Clock(), pb.Renewals))
		h.replica.Tick(h.Clock())
	}
	if h.w.now >= h.choresAt {
		h.choresAt = h.w.now + choresEvery
		h.replica.Measured(h.Room)
		h.replica.CheckedUp(h.Checkup)
		h.checkCalls()
		h.checkNobodyDiffers()
		h.publish()
		h.trim()
	}
	if h.stopAskedAt != 0 && hosting.MayStop(h.w.now-h.stopAskedAt, h.replica.Idle()) {
		h.close()
		h.logf("has stopped")
		h.exit()
	}
}

func (h *host) carryOut(fx replica.Effects) {
	if h.w.Trace != nil {
		for _, n := range fx.Notes {
			h.logf("%s %v", n.Message, n.Args)
		}
	}
	for _, a := range fx.Appends {
		h.latestTerm = max(h.latestTerm, a.Hard.GetTerm())
	}
	h.w.observe(h, &fx)
	if fx.NewRun != 0 {
		h.forebears = append(h.forebears, h.syncMarker.Run)
		h.syncMarker.Run = fx.NewRun
	}
	for _, send := range fx.Sends {
		h.w.send(&Message{h.Server, h.w.serverAt(send.Address), send.Lane, send.Envelope})
	}
	for _, reply := range fx.Replies {
		h.reply(reply)
	}
	h.appends, h.updates = append(h.appends, fx.Appends...), append(h.updates, fx.Updates...)
	if fx.Identity != nil {
		h.identity = fx.Identity
	}
	h.write()
	for _, q := range fx.Queries {
		h.onDisk(State, h.w.Store.plus(h.SlowQueries), func() {
			h.post(func() { h.replica.Queried(h.Clock(), q.Ticket, must(state.Query(h.store, q.Call))) })
		})
	}
	h.digest(fx.Digest)
	for _, l := range fx.Lookups {
		h.w.After(h.w.Draw(h.w.Store), func() { h.post(func() { h.replica.LookedUp(h.Clock(), l.Ticket, l.Answer()) }) })
	}
	for _, from := range fx.Fetches {
		h.fetch(from)
	}
	if fx.Snapshot != nil {
		h.order(fx.Snapshot)
	}
	for _, address := range fx.Sights {
		h.lookAt(address, 0)
	}
	if fx.Halt != nil {
		h.outgrown(fx.Halt)
	}
	if fx.End != nil {
		h.end(fx.End)
	}
}

// onDisk does some work when the disk gets to it. A pause does not hold it up, but a crash cancels it.
func (h *host) onDisk(part Part, takes Range, work func()) {
	var attempt func()
	attempt = func() {
		if h.host == h && h.stalled&part != 0 {
			h.blocked = append(h.blocked, attempt)
		} else if h.host == h {
			work()
		}
	}
	h.w.After(h.w.Draw(takes), attempt)
}

func (h *host) read(part Part, event func()) { h.onDisk(part, h.w.Store, func() { h.post(event) }) }

// write starts whichever writes are waiting. The log, the state and the identity are not ordered with
// respect to each other.
func (h *host) write() {
	if n := len(h.appends); n > 0 && !h.appending {
		h.appending = true
		h.onDisk(Log, h.syncTime(), func() {
			h.land(n)
			h.testify()
			h.post(func() { h.appending = false; h.replica.Appended(h.Clock(), n) })
		})
	}
	if n := len(h.updates); n > 0 && !h.updating {
		h.updating = true
		h.storing(h.updates, func() {
			h.read(State, func() {
				for h.updating = false; n > 0; n-- {
					h.replica.Stored(h.Clock(), h.storeNext())
				}
			})
		})
	}
	if h.identity != nil && !h.saving {
		h.saving = true
		h.onDisk(Log, h.w.Save.plus(h.slowness).plus(h.slowness), h.saveIdentity)
	}
}

// land puts the oldest n appends on the disk.
func (h *host) land(n int) {
	for _, a := range h.appends[:n] {
		h.disk.append(a)
	}
	h.appends = h.appends[n:]
}

func (h *host) storeNext() []*pb.Answer {
	u := h.updates[0]
	answers := must(h.storer.Store(h.store, u))
	h.updates, h.store.applied = h.updates[1:], u.Head.Applied
	h.feed.Add(u.Head.FirstRevision, u.Head.Revision, u.Holders)
	h.w.stored(h.Server, h.store)
	h.digest(u.Digest)
	return answers
}

func (h *host) checkNobodyDiffers() {
	if h.Status().Differed > 0 && !h.w.tampered {
		h.w.Violate(oneState, "%s finds that another server's state differs from its own", h)
	}
}

// digest hashes slices so small that a simulated state has several.
func (h *host) digest(order *wire.DigestOrder) {
	if order == nil {
		return
	}
	digest, next, err := state.Digest(h.store, string(order.From), 512)
	if err != nil {
		panic(err)
	}
	h.w.After(time.Millisecond, func() { h.post(func() { h.replica.Digested(h.Clock(), digest, next) }) })
}

func (h *host) saveIdentity() {
	if h.identity != nil {
		h.disk.Identity = h.identity
	}
	h.identity, h.saving = nil, false
}

// fetch sees the log as it is when the read begins. Writes do not wait for it, so they may replace what it has seen.
func (h *host) fetch(from uint64) {
	entries := h.disk.Entries[:0]
	if h.disk.Entry(from) != nil {
		entries = h.disk.Entries[from-h.disk.Base.Index-1:]
	}
	entries = slices.Clone(entries[:min(len(entries), fetchEntries)])
	takes := h.w.Store.plus(h.SlowFetches)
	done := sync.OnceFunc(func() { h.post(func() { h.replica.Fetched(from, entries) }) })
	if h.w.Chance(h.w.Straggling) {
		takes = takes.plus(h.w.Straggle)
		h.w.hurries = append(h.w.hurries, func() { h.onDisk(Log, Range{}, done) })
	}
	h.onDisk(Log, takes, done)
}

// trim flushes the state if that is due, and cuts from the log what it may.
func (h *host) trim() {
	if h.store == nil || h.stalled != 0 || h.w.now-h.flushedAt < h.w.FlushEvery {
		return
	}
	h.disk.state, h.flushedAt = h.store.clone(), h.w.now
	status, size, keep := h.Status(), int64(len(h.disk.Entries)), int64(h.w.KeepEntries)
	limit := h.patience.Limit(hosting.Backlog{
		Downloading: status.Downloading, Size: size, Keep: keep, Slack: int64(h.w.LimitEntries), Room: 2*int64(h.w.LimitEntries+h.w.SpareEntries+1) - size,
	})
	retention := hosting.Retention{Flushed: h.disk.state.applied.Index, Needed: status.Needed, Keep: keep, Limit: limit}
	through := h.disk.Base.Index
	for next := through + 1; next <= h.disk.Last() && !retention.Keeps(next, 1, int64(h.disk.Last()-next)); next++ {
		through = next
	}
	if through > h.disk.Base.Index {
		h.disk.trim(through)
		h.replica.Trimmed(h.disk.Base)
	}
}

// close ends the replica in good order, and finishes its writes unless the disk has stalled.
func (h *host) close() {
	h.takeIn()
	h.carryOut(h.replica.Close(h.Clock()))
	if len(h.calls) > 0 {
		h.w.Violate(answered, "%s closed its replica with %v unanswered", h, h.calls[0].call)
	}
	if h.stalled != 0 || h.host != h {
		return
	}
	h.land(len(h.appends))
	for len(h.updates) > 0 {
		h.storeNext()
	}
	h.saveIdentity()
}

// end puts a spare in the place of a replica that must not use its id again.
func (h *host) end(end *replica.End) {
	h.logf("gives up the id %x: %s", h.ID(), end.Reason)
	h.w.ended(h.Server, end)
	stopping := h.stopAskedAt != 0
	h.halt()
	if end.Quarantined {
		h.setAside()
	} else {
		h.format()
	}
	if !stopping {
		h.startSpare()
	}
}

func (h *host) String() string { return fmt.Sprintf("%s (%x)", h.Name, h.ID()) }
