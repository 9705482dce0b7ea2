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

	downloadDropped bool // The download's directory has been deleted, and nothing has been downloaded since.

	short    atomic.Bool // The disk has no room for puts.
	littered atomic.Bool // Metadata may have been deleted or overwritten since the state was last compacted.

	lastRoom atomic.Pointer[int64] // What room last returned. It is nil if the disk does not report its size.
	patience hosting.Patience      // Only trim uses it.

	digesting   atomic.Bool
	refetchFrom atomic.Uint64 // The least index of the state that is being fetched in place of a damaged one, or 0.

	// The loop rings these bells every few ticks, so the disk's chores run less often while the replica dozes.
	roomDue, tidyDue mailbox.Bell
	dozing           atomic.Bool
	woken            mailbox.Bell
	tickDue          atomic.Bool
	logWritten       atomic.Bool // The log has been written since probeLog last ran.

	workload      workload
	ticks         int
	workedAt      mono.Instant
	stoppingSince mono.Instant
	publishedAt   mono.Instant
	shardsChanged int // How many shards have changed since calls were last taken from the inbox.
}

// An ending says why a replica ended. At most one field is set, and none is if the server is stopping.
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
	if err := s.dir.Testify(); err != nil { // The replica may acknowledge a snapshot without writing to its log, so the sync marker must hear of it now.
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

// load reads what a replica starts from, and times one sync of the log.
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

// settle changes the data directory as a replica's ending requires, before the next replica starts. An error stops the server.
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

// finish ends the replica after this turn. The first reason that it is given stands.
func (h *host) finish(e *ending) {
	if h.ending == nil {
		h.ending = e
	}
}

// receive takes an envelope from another server. Relayed calls and replies queue in the inbox with the callers' own, and all else goes straight to the
// loop.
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

// seekOriginal asks which server answers at our own address, for as long as no other server has confirmed our disk. A server that starts on an image
// of a running server's volume cannot tell that from its own disk. The other servers can, but they send their verdict to the original's address, so
// the copy would never hear it.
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

// carryOut does what the replica has decided. It waits for no disk and no network: slow work is queued for the workers.
func (h *host) carryOut(out replica.Effects) {
	// This check comes after the replica has taken its input. If an image is taken after the check, the resumed machine only repeats effects that the
	// original went on to carry out.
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
		h.publish() // A change that is worth logging should show in the status at once. The links also greet other servers with that status.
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
		h.ending = &ending{End: out.End} // This ending replaces any other: a disk that has been condemned must not keep its id.
	}
	h.front.Deliver(out.Replies, !h.workload.busy())
	h.front.Replied(out.Replies)
	for _, note := range out.Notes {
		h.Log.Log(h.ctx, note.Level, note.Message, note.Args...)
	}
}

// publish makes the replica's status visible to other goroutines, and puts its bans in force.
func (h *host) publish() {
	status := h.replica.Status()
	h.expelIf(h.bans.apply(status.View.Configuration.GetClusterId(), status.Bans, status.Description.Revision))
	h.Status.Store(&status)
	h.front.Show(status.View)
	h.publishedAt = h.Now()
}
