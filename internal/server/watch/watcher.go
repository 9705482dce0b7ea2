package watch

import (
	"cmp"
	"context"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/process/delay"
	"tenure/internal/process/mailbox"
	"tenure/internal/server/budget"
)

const (
	// plainPulse is how often a quiet plain watch is told that it is current. The promise is twice a second, and this leaves time for each pulse to
	// wait for its turn.
	plainPulse = 480 * time.Millisecond
	// MaxViewStall is how long a watcher or a backup may hold a view of the store while the server waits for it to read.
	MaxViewStall = time.Minute

	// What a small message costs a core, from waking the watcher to the end of the system call.
	messageCost = 25 * time.Microsecond
	// What it costs to look through maxLooks batches.
	lookCost = 50 * time.Microsecond
)

// A Stream leads to one watcher.
type Stream interface {
	// Send sends the pb.WatchResponse that the parts make when they are laid end to end. They are shared, and must not be changed.
	Send(parts [][]byte) error
	// Admit says whether the watcher still has the right to watch.
	Admit() error
	// Connection is the same for the streams of one connection.
	Connection() any
	// Hold charges the connection for so many more bytes of memory, or fewer.
	Hold(bytes int)
}

type watcher struct {
	hub    *Hub
	stream Stream
	prefix string
	packed bool
	pulse  time.Duration
	began  time.Time
	ctx    context.Context
	end    context.CancelCauseFunc
	news   mailbox.Bell

	revision uint64        // The watcher has been sent every change up to this revision.
	least    uint64        // It is told of no revision below this.
	owed     time.Duration // The time spent on encodings that this watcher was the first to want, and has yet to pay for.
	skipped  int           // How many changes of the next batch a packed watch has been sent already.
	made     int           // The bytes that were encoded for its next message,
	unsent   int           // and for its last, which may still be in the server.
	vouched  *confirmation // The confirmation by which the watcher was last told that it is current.
	pulseAt  time.Time

	sending   sync.Mutex // The rest are shared with keepAlive.
	admitAt   time.Time
	described *pb.Description
	within    string // The prefix that its certificate has narrowed the watch to, until the watcher has been told that.
}

// Narrowed checks a request whose prefix has been narrowed to what the caller's certificate allows. The argument asked is the prefix before that. It
// refuses to resume a watch that covered other shards, since the watcher would keep holders of which it hears no more, or lack some for ever.
func Narrowed(r *pb.WatchRequest, asked string) *pb.Refusal {
	resumed, stated := r.GetWithin(), r.Within != nil || r.Packed
	r.Within = nil
	if r.Prefix != asked {
		r.Within = &r.Prefix
	}
	switch {
	case r.AfterRevision == 0 || r.GetWithin() == resumed:
		return nil
	case !stated:
		return pb.Refuse(pb.Reason_FORBIDDEN, "the caller's certificate gives this watch only the prefix %q; to resume a watch of that, name it as the prefix", r.Prefix)
	}
	return pb.Refuse(pb.Reason_REVISION_GONE, "the caller's certificate gives this watch the prefix %q, which the one that it resumes may not have had; start again", r.Prefix)
}

// Serve runs one watch, and returns why it ended.
func (h *Hub) Serve(ctx context.Context, r *pb.WatchRequest, stream Stream) error {
	w := &watcher{hub: h, stream: stream, prefix: r.Prefix, packed: r.Packed, pulse: pulseOf(r), began: time.Now(), news: mailbox.NewBell(), revision: r.AfterRevision, within: r.GetWithin()}
	w.ctx, w.end = context.WithCancelCause(ctx)
	defer w.end(nil)
	h.enter(w)
	defer h.leave(w)
	defer func() { stream.Hold(-w.made - w.unsent) }()
	opening, err := h.confirmedSince(w.ctx, w.began)
	switch {
	case err != nil:
		return err
	case w.revision > opening.revision:
		refusal := pb.Refuse(pb.Reason_INVALID, "revision %d is in the future; the cluster is at %d", w.revision, opening.revision)
		refusal.HistoryLost = true
		return refusal
	case w.revision == 0:
		w.least = opening.revision // The first map that it is given has all that was acknowledged before it asked.
		if err := w.list(); err != nil {
			return err
		}
	}
	return w.follow()
}

func pulseOf(r *pb.WatchRequest) time.Duration {
	switch {
	case !r.Packed:
		return plainPulse
	case r.SlowPulse:
		return timing.SlowRouterPulse
	}
	return timing.RouterPulse
}

// list sends the opening list. A packed list may come from any view that is recent enough for the feed to continue it, since lists and changes are
// sent in the same form.
func (w *watcher) list() error {
	defer w.keepAlive()()
	least := w.least
	if w.packed {
		least, _ = w.hub.feed.reach()
	}
	v, err := w.hub.view(w.ctx, least)
	if err != nil {
		return w.cutShort(err)
	}
	leave := sync.OnceFunc(func() { w.hub.views.leave(v) })
	defer leave()
	w.revision = v.revision
	for of, allowed := (subject{prefix: w.prefix, packed: w.packed, list: v.revision}), MaxViewStall; ; {
		page := w.encoded(budget.Bulk, of, func() encoding { return encodeList(v, of) })
		if page.err != nil {
			return w.cutShort(page.err)
		}
		if err := w.wait(w.ctx, budget.Bulk, w.takeOwed(), page.pieces); err != nil {
			return err
		}
		began, stuck := time.Now(), time.AfterFunc(allowed, func() {
			w.end(pb.Refuse(pb.Reason_OVERLOADED, "the list of holders was not read within %v", MaxViewStall).After(w.hub.RetryHint()))
			leave()
		})
		err := w.deliver(page.pieces, &pb.WatchResponse{})
		stuck.Stop()
		allowed -= time.Since(began)
		if err = cmp.Or(err, context.Cause(w.ctx)); err != nil || page.next == "" {
			return err
		}
		of.after = page.next
	}
}

func (w *watcher) cutShort(err error) error {
	if w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	return pb.Refuse(pb.Reason_OVERLOADED, "the list of holders was cut short: %v", err).After(w.hub.RetryHint())
}

// keepAlive sends empty messages until it is stopped. A list may wait long for its turns, and its watcher would take the silence
// for a broken stream, and start again.
func (w *watcher) keepAlive() (stop func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for delay.Sleep(ctx, timing.RouterPulse) && w.wait(ctx, budget.News, 0, nil) == nil {
			if err := w.send(nil, &pb.WatchResponse{}); err != nil {
				w.end(err)
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// follow sends the news as it comes, and a pulse when there has been none.
func (w *watcher) follow() error {
	pulse := time.NewTimer(w.pulse)
	defer pulse.Stop()
	for {
		c := w.hub.touch.latest.Load() // This is loaded before the feed is read, so the feed has the confirmation's revision.
		pieces, through, more, err := w.gather()
		if err != nil {
			return err
		}
		if err := w.tell(pieces, through, c); err != nil {
			return err
		}
		if more && len(pieces) > 0 {
			continue
		}
		if more {
			if err := w.wait(w.ctx, budget.News, lookCost, nil); err != nil {
				return err
			}
			continue
		}
		confirmed := c.superseded
		if wait := time.Until(w.pulseAt); wait > 0 {
			pulse.Reset(wait)
			confirmed = nil
		}
		select {
		case <-w.news:
		case <-pulse.C:
		case <-confirmed:
		case <-w.ctx.Done():
			return context.Cause(w.ctx)
		}
	}
}

// gather takes one portion of the news, and keeps nothing else of the feed, so a watcher that does not read holds no more than that.
func (w *watcher) gather() (pieces []piece, through uint64, more bool, err error) {
	next, refusal := w.hub.feed.after(w.revision, w.prefix)
	if refusal != nil {
		return nil, 0, false, refusal
	}
	for parts, size := next.parts, 0; len(parts) > 0; {
		if size > 0 && size >= w.hub.Budget.Portion() {
			return pieces, pieces[len(pieces)-1].through, true, nil
		}
		page := w.turnPage(parts[0])
		if page.err != nil {
			return nil, 0, false, page.err
		}
		pieces = append(pieces, page.pieces...)
		size += sizeOf(page.pieces)
		if page.rest == 0 {
			parts = parts[1:]
		}
	}
	w.revision = next.through
	return pieces, next.through, next.more, nil
}

// turnPage returns the watcher's next page of a batch, and moves it past that.
func (w *watcher) turnPage(p part) encoding {
	of := subject{prefix: w.prefix, packed: w.packed, batch: p.last, skipped: w.skipped}
	if !w.packed && p.first <= w.revision {
		of.seen = w.revision
	}
	page := w.encoded(budget.News, of, func() encoding { return encodeBatch(p, of) })
	switch {
	case page.rest == 0:
		w.revision, w.skipped = p.last, 0
	case w.packed:
		w.skipped = len(p.changes) - page.rest
	default:
		w.revision = page.pieces[0].through
	}
	return page
}

// tell sends some news. If there is none it sends a pulse, if one is due and there is a new confirmation for it.
func (w *watcher) tell(pieces []piece, through uint64, c *confirmation) error {
	if len(pieces) == 0 && (time.Now().Before(w.pulseAt) || !w.mayVouch(c, through)) {
		return nil
	}
	return w.sendNews(pieces, through, c)
}

// mayVouch reports whether the watcher may be told that it is current. No confirmation is used twice, so a server that has lost touch with the leader
// falls silent at once.
func (w *watcher) mayVouch(c *confirmation, revision uint64) bool {
	return c != w.vouched && w.hub.vouches(c, revision)
}

func (w *watcher) sendNews(pieces []piece, through uint64, c *confirmation) error {
	if err := w.wait(w.ctx, budget.News, w.takeOwed(), pieces); err != nil {
		return err
	}
	current := w.mayVouch(c, through)
	switch {
	case through < w.least, through == 0:
		return w.deliver(pieces, &pb.WatchResponse{})
	case current:
		w.vouched = c
		w.pulseAt = time.Now().Add(w.pulse)
	case len(pieces) == 0:
		return nil
	}
	return w.deliver(pieces, &pb.WatchResponse{Revision: through, Unconfirmed: w.packed && !current})
}

// encoded returns an encoding that all watchers share, and makes it if need be. The watcher that first wants an encoding is charged for its time and
// memory.
func (w *watcher) encoded(class budget.Class, of subject, encode func() encoding) encoding {
	inTurn := func(work func()) error {
		took, err := w.hub.Budget.Work(w.ctx, w.stream.Connection(), class, work)
		w.owed += took
		return err
	}
	return w.hub.encodings.get(of, inTurn, func() encoding {
		e := encode()
		w.made += sizeOf(e.pieces)
		w.stream.Hold(sizeOf(e.pieces))
		return e
	})
}

// deliver sends what encoded has returned. Once a stream has taken a message, the message before it has left the server, so its memory is no longer
// charged.
func (w *watcher) deliver(pieces []piece, own *pb.WatchResponse) error {
	err := w.send(pieces, own)
	w.stream.Hold(-w.unsent)
	w.unsent, w.made = w.made, 0
	return err
}

func (w *watcher) takeOwed() time.Duration {
	owed := w.owed
	w.owed = 0
	return owed
}

func (w *watcher) wait(ctx context.Context, class budget.Class, work time.Duration, pieces []piece) error {
	return w.hub.Budget.Wait(ctx, w.stream.Connection(), class, budget.Cost{Time: messageCost + work, Bytes: sizeOf(pieces)})
}

func sizeOf(pieces []piece) (bytes int) {
	for _, p := range pieces {
		bytes += len(p.bytes)
	}
	return bytes
}

// send sends one message, of shared pieces and then the watcher's own fields.
func (w *watcher) send(pieces []piece, own *pb.WatchResponse) error {
	w.sending.Lock()
	defer w.sending.Unlock()
	if now := time.Now(); !now.Before(w.admitAt) {
		w.admitAt = now.Add(plainPulse)
		if err := w.stream.Admit(); err != nil {
			return err
		}
	}
	if d := w.hub.Describe(); w.packed && differ(d, w.described) {
		own.Server = &pb.Description{Server: d.Server, Stage: d.Stage, Configuration: d.Configuration, Leader: d.Leader, Term: d.Term, ClockUs: Clock()}
		w.described = own.Server
	}
	if w.packed {
		own.SentAfterUs = uint64(time.Since(w.began).Microseconds())
	}
	if w.packed && own.Revision != 0 && !own.Unconfirmed {
		own.AgeUs = uint64(time.Since(w.vouched.askedAt).Microseconds())
	}
	own.Within = w.within
	w.within = ""
	parts := make([][]byte, 0, len(pieces)+1)
	for _, p := range pieces {
		parts = append(parts, p.bytes)
	}
	return w.stream.Send(append(parts, wire.Encode(own)))
}

func differ(d, told *pb.Description) bool {
	return told == nil || d.Leader != told.Leader || d.Stage != told.Stage || d.Configuration.GetNumber() != told.Configuration.GetNumber()
}
