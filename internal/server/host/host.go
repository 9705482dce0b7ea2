package host

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/hosting"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/process/mailbox"
	"tenure/internal/server/watch"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/raftlog"
	"tenure/internal/storage/store"
)

const (
	// The status that other goroutines read is at most this old.
	publishEvery = 20 * time.Millisecond
	// When this many events wait, those who post more wait too.
	maxEvents = 256
)

// An event is something for the replica to hear, on the loop.
type event func(r *replica.Replica, now mono.Instant)

// A host runs one replica.
type host struct {
	*Server
	replica *replica.Replica
	log     *raftlog.Log
	store   *store.Store // Nil, like hub, until there is a state.
	hub     *watch.Hub

	events chan event
	ctx    context.Context // Ends with the loop.
	end    context.CancelFunc
	ending *ending

	workers    sync.WaitGroup
	appends    *mailbox.Box[replica.Append]
	updates    *mailbox.Box[*state.Update]
	queries    *mailbox.Box[replica.Query]
	lists      *mailbox.Box[replica.Query]
	identities *mailbox.Box[*wire.Identity]
	download   *download
	unreported tally

	downloadDropped bool // Nothing has been downloaded since its directory was deleted.

	short    atomic.Bool // The disk has no room for puts.
	littered atomic.Bool // Metadata may have been deleted or overwritten since the state was last compacted.

	lastRoom atomic.Pointer[int64] // Nil if the disk will not say.
	patience hosting.Patience      // Only trim uses it.

	digesting   atomic.Bool
	refetchFrom atomic.Uint64 // The least index of the state that is being fetched in place of a damaged one, or 0.

	// The disk is looked after every so many ticks, and so less often while the replica dozes.
	roomDue, tidyDue mailbox.Bell
	dozing           atomic.Bool
	woken            mailbox.Bell
	tickDue          atomic.Bool
	logWritten       atomic.Bool // Since it was last due to be probed.

	workload      workload
	ticks         int
	workedAt      mono.Instant
	stoppingSince mono.Instant
	publishedAt   mono.Instant
	shardsChanged int // Since the last intake.
}

// An ending is why a replica ended: at most one of these, or none if the server is stopping.
type ending struct {
	snapshot string // A directory to install.
	founding *pb.Configuration
	*replica.End
	fault error
}

// nextHost starts a replica from whatever is in the directory, setting aside what cannot be trusted.
func (s *Server) nextHost() (*host, error) {
	if s.dir.OnlyStateDamaged() {
		return nil, errStateDamaged
	}
	if reason := s.dir.Quarantined(); reason != "" {
		s.Log.Error("setting this server's data aside; it will rejoin under a new id", "reason", reason)
		if err := s.dir.SetAside(reason); err != nil {
			return nil, fmt.Errorf("set the data aside: %w", err)
		}
	}
	h := &host{Server: s, log: s.dir.Log(), store: s.dir.Store(), events: make(chan event, maxEvents)}
	h.roomDue, h.tidyDue, h.woken = mailbox.NewBell(), mailbox.NewBell(), mailbox.NewBell()
	image, err := h.load()
	if corrupt(err) {
		s.condemn(err)
		return s.nextHost()
	} else if err != nil {
		return nil, fmt.Errorf("load the state: %w", err)
	}
	image.Run, image.MarkerVouches = s.dir.Run()
	image.Volume = s.volume
	if last := s.host.Load(); last != nil {
		image.Trust = last.replica.Trust()
	}
	if err := s.dir.Testify(); err != nil { // A snapshot is acknowledged without another write.
		return nil, err
	}
	h.ctx, h.end = context.WithCancel(context.Background())
	h.replica = replica.New(s.Now(), replica.Options{
		Self: s.Self, Build: s.build(), ElectionTimeout: s.ElectionTimeout, BareMajority: s.BareMajority, Linger: s.Linger, LogCache: s.LogCache,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Wall: time.Now(),
	}, image)
	h.replica.Measured(h.room())
	h.publish()
	s.host.Store(h)
	return h, nil
}

func (h *host) load() (image replica.Disk, err error) {
	image.Identity = h.dir.Identity()
	if h.store == nil {
		return image, nil
	}
	if image.State, err = state.Load(h.store.Bulk()); err != nil {
		return image, err
	}
	log, err := h.log.Load(image.State.Applied.Index)
	image.Hard = log.Hard
	image.Base = log.Base
	image.Terms = log.Terms
	image.Entries = log.Entries
	h.hub = h.newHub(&wire.Head{Applied: image.State.Applied, Revision: image.State.Leases.Revision()})
	if err != nil {
		return image, err
	}
	began := time.Now()
	err = h.log.Append(nil, nil, true)
	image.SyncTime = time.Since(began)
	return image, err
}

// settle does to the directory what an ending calls for.
func (s *Server) settle(e *ending) error {
	switch {
	case corrupt(e.fault):
		s.condemn(e.fault)
	case e.fault != nil:
		return e.fault
	case e.End != nil && e.Quarantined:
		s.dir.Quarantine(e.Reason)
	case e.End != nil:
		s.Log.Info("becoming a spare again", "reason", e.Reason)
		return s.dir.Discard()
	case e.founding != nil:
		s.Log.Info("founding a cluster", "cluster", e.founding.ClusterId)
		err := s.dir.Found(func(w state.Writer) error { return state.Found(w, e.founding) })
		if !corrupt(err) && !errors.Is(err, datadir.ErrUnusable) || s.dir.Store() != nil {
			return err
		}
		s.Log.Error("the restored backup is damaged; this server will fetch another founder's state. Check its disk", "damage", err)
	case e.snapshot != "":
		s.Log.Info("installing a snapshot")
		err := s.dir.Install(e.snapshot)
		if errors.Is(err, datadir.ErrOtherHistory) {
			s.dir.Quarantine(datadir.ErrOtherHistory.Error())
			return nil
		}
		if !errors.Is(err, datadir.ErrUnusable) {
			return err
		}
		s.Log.Warn("the snapshot will be fetched again", "error", err)
	}
	return nil
}

func corrupt(err error) bool {
	return errors.Is(err, disk.ErrCorrupt) || errors.Is(err, state.ErrCorrupt)
}

func (h *host) finish(e *ending) {
	if h.ending == nil {
		h.ending = e
	}
}

func (h *host) receive(e *wire.Envelope, idle bool) {
	if e.Gossip != nil {
		h.hearOfBans(e)
	}
	if calls, replies := e.Relayed(); calls+replies == 0 {
		h.report(idle, func(r *replica.Replica, now mono.Instant) { r.Receive(now, e) })
	} else {
		h.Inbox.putRelayed(h.Now(), e)
		h.Rouse(idle)
	}
}

// seekOriginal asks who is at our address, for as long as nobody confirms our disk. An image of a running server's volume passes for its own
// disk anywhere. But the others answer it at that server's address, so it would never hear their verdict.
func (h *host) seekOriginal() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-time.After(2 * timing.RestartGrace):
		}
		d := h.Status.Load().Description
		own := d.Configuration.Server(d.Server.GetId())
		if d.Stage != pb.Description_VERIFYING || own == nil {
			return
		}
		found := h.links.Who(h.ctx, own.RaftAddress)
		h.post(func(r *replica.Replica, _ mono.Instant) { r.AtOwnAddress(found) })
	}
}

// fail ends the replica for a fault of its disk. Nothing that waited for the disk is acknowledged.
func (h *host) fail(doing string, err error) {
	h.post(func(*replica.Replica, mono.Instant) { h.finish(&ending{fault: fmt.Errorf("%s: %w", doing, err)}) })
}

func (h *host) carryOut(out replica.Effects) {
	// This is asked after the replica has taken its input. If the image is taken later still, these effects are what the machine
	// went on to carry out the first time, and can only be repeated.
	if h.resumed() {
		h.ending = &ending{fault: errResumed}
		return // As in a crash, callers lose their connections.
	}
	if out.NewRun != 0 {
		if err := h.dir.BeginRun(out.NewRun); err != nil {
			h.finish(&ending{fault: fmt.Errorf("tell the witness: %w", err)})
			out.Sends = nil
		}
	}
	if len(out.Notes) > 0 {
		h.publish() // Whatever is worth a line is worth showing at once, and the links greet by it.
	}
	transmit := h.links.Write
	if h.workload.busy() {
		transmit = h.links.Send
	}
	for _, send := range out.Sends {
		if send.Lane == wire.Bulk && len(send.Envelope.Replies) > 0 {
			spareLink(send.Envelope, h.links.Unsent(send.Envelope.To, send.Address, send.Lane)/relayRooms)
		}
		if send.Envelope.Gossip != nil {
			h.bans.tell(send.Envelope)
		}
		transmit(send.Envelope.To, send.Address, send.Lane, send.Envelope)
	}
	h.appends.Put(out.Appends...)
	h.passOn(out.Updates)
	h.shardsChanged += out.ShardsChanged()
	h.startQueries(out.Queries)
	h.startLookups(out.Lookups)
	h.startDigest(out.Digest)
	for _, from := range out.Fetches {
		h.workers.Go(func() { h.fetch(from) })
	}
	for _, address := range out.Sights {
		h.workers.Go(func() { h.lookAtSpare(address) })
	}
	if out.Identity != nil {
		h.identities.Put(out.Identity)
	}
	if out.Snapshot != nil && h.ending == nil {
		h.order(out.Snapshot)
	}
	if out.Halt != nil {
		h.ending = &ending{fault: out.Halt}
	}
	if out.End != nil {
		h.ending = &ending{End: out.End} // It outranks any other.
	}
	h.front.Deliver(out.Replies, !h.workload.busy())
	h.front.Replied(out.Replies)
	for _, note := range out.Notes {
		h.Log.Log(h.ctx, note.Level, note.Message, note.Args...)
	}
}

func (h *host) publish() {
	status := h.replica.Status()
	h.expelIf(h.bans.apply(status.View.Configuration.GetClusterId(), status.Bans, status.Description.Revision))
	h.Status.Store(&status)
	h.front.Show(status.View)
	h.publishedAt = h.Now()
}
