package transport

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/core/wire"
	"tenure/internal/process/mailbox"
)

const (
	// redialAfter is the backoff after a dial that failed, and the least time between two dials.
	redialAfter = 150 * time.Millisecond
	// overtakeAfter is when a dial that has had no answer is joined by another. A timeout this short
	// would never let a slow link connect, and a longer one would leave a healed link waiting.
	overtakeAfter = 400 * time.Millisecond

	// A receiver pulses five times in the silence that makes a sender hang up. On the Control lane it does so every
	// timing.Pulse, since elections go by those.
	pulseEvery = 200 * time.Millisecond
	maxSilence = time.Second

	// bufferBytes is how much is gathered for one write, and asked for in one read.
	bufferBytes = 64 << 10
)

// A link is the sending end of one lane to one server. Its goroutine owns the last group of fields.
type link struct {
	route
	links *Links
	queue *queue
	// Asks for one dial, though there is nothing to send.
	wanted chan struct{}
	// Says that a write has left something in the outlet.
	congested mailbox.Bell
	// A pulse has come since TakePulses last looked.
	pulsed    atomic.Bool
	connected atomic.Bool
	echoes    echoes // Only on the Control lane.

	// The link's goroutine holds this from before it takes envelopes from the queue until it has written them.
	writing sync.Mutex
	eased   *connection // The present connection, if a write to it never waits. See outlet.
	frames  encoder

	dialledAt    time.Time
	lostReported int
	batch        []parcel
}

func (k *link) run() {
	for c := k.connect(); c != nil; c = k.connect() {
		k.queue.dropStale()
		if k.lane == wire.Control {
			k.queue.dropBacklog()
		}
		if err := k.carry(c); err != nil {
			k.reportDropped()
			if errors.Is(err, errBadFrame) {
				k.links.warn("dropped a connection to a server", "address", k.address, "error", err)
			}
		}
	}
}

type dialled struct {
	conn *connection
	err  error
}

// connect dials for as long as something is waiting to be sent. It returns nil when the link is over.
func (k *link) connect() *connection {
	ctx, cancel := context.WithCancel(k.links.ctx)
	defer cancel()
	results := make(chan dialled)
	due := k.dialledAt.Add(redialAfter)
	wanted := false
	for !k.links.forgetIfIdle(k) {
		k.queue.dropStale()
		k.reportQueueDrops()
		waiting := k.queue.Len() > 0 || wanted
		if waiting && !time.Now().Before(due) {
			wanted = false
			k.dialledAt = time.Now()
			due = k.dialledAt.Add(overtakeAfter)
			k.links.running.Go(func() { k.dial(ctx, results) })
		}
		wait := idleAfter
		if waiting {
			wait = time.Until(due)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-k.queue.Ready():
		case <-k.wanted:
			wanted = true
		case <-time.After(wait):
		case r := <-results:
			if r.err == nil {
				return r.conn
			}
			due = k.dialledAt.Add(redialAfter)
			k.reportFailure(r.err)
		}
	}
	return nil
}

func (k *link) dial(ctx context.Context, results chan<- dialled) {
	c, err := k.links.dial(ctx, k.address, &wire.Greeting{To: k.to, Lane: uint32(k.lane)})
	select {
	case results <- dialled{c, err}:
	case <-ctx.Done():
		if err == nil {
			c.socket.Close()
		}
	}
}

// carry writes what is queued until the connection fails, or is of no more use; then it closes it.
func (k *link) carry(c *connection) error {
	ctx, hangUp := context.WithCancelCause(k.links.ctx)
	defer hangUp(nil)
	context.AfterFunc(ctx, func() { c.socket.Close() }) // Also frees a write that is stuck.
	k.writing.Lock()
	defer k.writing.Unlock()
	k.connected.Store(true)
	defer k.connected.Store(false)
	if c.outlet.ease() {
		k.eased = c
		defer func() { k.eased = nil }()
	}
	k.links.running.Go(func() {
		err := k.awaitSilence(c)
		c.discardOnClose()
		hangUp(err)
	})

	buffer := bufio.NewWriterSize(c, bufferBytes)
	tick := time.NewTicker(maxSilence)
	defer tick.Stop()
	if k.lane == wire.Control {
		k.links.keepLanesOpen(k.route)
	}
	err := writeOne(c, pulseFrame, nil) // Tells the receiver that this dial is the one that won.
	for err == nil {
		if err := cmp.Or(k.flush(buffer), c.outlet.drain()); err != nil {
			return err
		}
		flushedAt := time.Now()
		pulseDue := false
		k.writing.Unlock()
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-k.queue.Ready():
			time.Sleep(k.gather() - time.Since(flushedAt))
		case <-k.congested:
		case <-tick.C:
			pulseDue = true
		}
		k.writing.Lock()
		if pulseDue {
			if k.links.isIdle(k) || identityOf(k.links.opts.Describe()) != c.as {
				return writeOne(c, goodbyeFrame, nil)
			}
			if k.lane == wire.Control {
				k.links.keepLanesOpen(k.route)
			}
			err = writeOne(c, pulseFrame, nil)
		}
	}
	return err
}

// writeAtOnce reports false if the envelope must be queued.
func (k *link) writeAtOnce(e *wire.Envelope) bool {
	if !k.writing.TryLock() {
		return false
	}
	defer k.writing.Unlock()
	c := k.eased
	if c == nil || k.queue.Len() > 0 || c.outlet.congested() || k.gather() > 0 || e.SizeVT() > bufferBytes {
		return false
	}
	k.frames.to = c.Conn
	err := k.frames.write(envelopeFrame, e)
	if c.outlet.congested() {
		k.congested.Ring()
	}
	return err == nil
}

// awaitSilence returns when the receiver's pulses stop.
func (k *link) awaitSilence(c *connection) error {
	pulses := decoder{from: &idleReader{links: k.links, conn: c, silence: maxSilence}, limit: 1 + echoBytes}
	for {
		_, echo, err := pulses.next()
		if err != nil {
			return err
		}
		if k.lane == wire.Control {
			k.pulsed.Store(true)
			k.echoes.take(echo, time.Since(epoch))
		}
	}
}

// flush writes all that is queued, in as few writes as the buffer allows.
func (k *link) flush(buffer *bufio.Writer) error {
	k.reportQueueDrops()
	k.frames.to = buffer
	k.batch = k.queue.TakeAll(k.batch[:0])
	defer clear(k.batch)
	for _, p := range k.batch {
		if p.bytes > MaxEnvelopeBytes {
			k.links.warn("dropped an envelope that is too large", "address", k.address, "lane", k.lane, "bytes", p.bytes)
			k.reportDropped()
		} else if err := k.frames.write(envelopeFrame, p.envelope); err != nil {
			return err
		}
	}
	return buffer.Flush()
}

func (k *link) reportFailure(err error) {
	if stranger, ok := errors.AsType[strangerError](err); ok {
		k.links.opts.Stranger(k.to, k.address, stranger.found)
	}
	k.links.warn("cannot reach a server", "address", k.address, "error", err)
}

func (k *link) reportQueueDrops() {
	if lost := k.queue.Lost(); lost > k.lostReported {
		k.lostReported = lost
		k.reportDropped()
	}
}

func (k *link) reportDropped() {
	if k.lane == wire.Entries && k.links.ctx.Err() == nil {
		k.links.opts.Dropped(k.to)
	}
}
