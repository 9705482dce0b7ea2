// Package transport carries envelopes between servers, on the Raft port.
//
// A link is one TCP connection, for one lane, in one direction. It is dialled when there is something
// to send, or the Control lane is up, and opens with a greeting that names the cluster and the id that it is meant for, so
// nothing reaches a server that merely has the right address. The sender need not be known: a server
// that has fallen behind must be able to hear from members that it has never heard of.
//
// Nothing is acknowledged or sent again, and Raft expects no more. What the package does promise is to
// be prompt. Sending never waits, what cannot go soon is dropped, and a connection is replaced after a
// second of silence rather than left to TCP, whose back-off lasts as long as the cut that caused it.
// Silence is judged by pulses that the receiver sends whether or not it is keeping up, so a link that
// is only slow is left alone. journal/consensus/links.md has the reasons.
package transport

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/internal/network/certs"
	"tenure/internal/network/lookup"
	"tenure/internal/process/mailbox"
	"tenure/internal/process/punctual"
	"tenure/internal/server/callers"
)

// Options connect the links to their server. All but Dial and Certs are required.
//
// The functions are called from many goroutines at once, never from within Send, and not after Close
// has returned. Each but Describe may block, which holds up one connection, but must return once Close is called.
type Options struct {
	// Listener is the Raft port. Close closes it.
	Listener net.Listener
	// Callers has its connections until they have greeted us.
	Callers *callers.Ledger
	// Dial is nil for TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Certs is nil for plain text.
	Certs *certs.Store
	Log   *slog.Logger

	// Describe says who this server is now. It is asked a few times a second, and
	// the connections that were made for or by another id or cluster are closed.
	Describe func() *pb.Description
	// Deliver hands over an envelope for good, and says whether it is the last that has been read from its connection.
	Deliver func(e *wire.Envelope, last bool)
	// Dropped says that something sent to id on the Entries lane may not have arrived.
	Dropped func(id uint64)
	// Closed says that id's Control connection ended without a goodbye, as when its process dies.
	Closed func(id uint64)
	// Stranger says that another server answers at the address where id was sought. It is said again
	// a few times a second, for as long as envelopes are sent there.
	Stranger func(id uint64, address string, found *pb.Description)
	// Introduced describes a server of our cluster that sought another id at our address.
	Introduced func(dialer *pb.Description)
	// Snapshot serves a connection from DialSnapshot, and sets its own deadlines. The connection is
	// closed when it returns.
	Snapshot func(from uint64, conn net.Conn)
}

// Links are one server's connections to and from the others.
type Links struct {
	opts    Options
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	pause   atomic.Int64 // As told to ExpectPauses.
	meter   punctual.Meter

	mu       sync.Mutex
	outgoing map[route]*link
	lanes    []*lane
	controls map[uint64]net.Conn  // The newest Control connection from each server.
	warnedAt map[string]time.Time // By message.
}

// A route is where a link leads.
type route struct {
	to      uint64
	address string
	lane    wire.Lane
}

func newLinks(opts Options) *Links {
	l := &Links{opts: opts, outgoing: map[route]*link{}, controls: map[uint64]net.Conn{}, warnedAt: map[string]time.Time{}}
	l.ctx, l.stop = context.WithCancel(context.Background())
	return l
}

// Start begins to accept connections.
func Start(opts Options) *Links {
	l := newLinks(opts)
	if opts.Dial == nil {
		l.opts.Dial = lookup.System.DialFrom(opts.Listener.Addr())
	}
	l.running.Go(l.accept)
	l.running.Go(l.pulse)
	return l
}

// Close ends every connection without a goodbye, and waits for the calls in progress.
func (l *Links) Close() {
	l.mu.Lock()
	l.stop()
	l.mu.Unlock()
	l.opts.Listener.Close()
	l.running.Wait()
}

// Unsent is how many bytes wait on the link that Send would use.
func (l *Links) Unsent(to uint64, address string, lane wire.Lane) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if k := l.outgoing[route{to, address, lane}]; k != nil {
		return k.queue.Weight()
	}
	return 0
}

// UnsentTo is Unsent, at whatever addresses the server has.
func (l *Links) UnsentTo(to uint64, lane wire.Lane) (bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for r, k := range l.outgoing {
		if r.to == to && r.lane == lane {
			bytes += k.queue.Weight()
		}
	}
	return bytes
}

// Send queues an envelope for the server with that id and Raft address, or drops it. It never blocks.
// The envelope is encoded later, so neither it nor anything that it points to may change.
func (l *Links) Send(to uint64, address string, lane wire.Lane, envelope *wire.Envelope) {
	p := parcel{envelope: envelope, bytes: envelope.SizeVT(), queuedAt: time.Now()}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() == nil {
		l.linkOn(route{to, address, lane}).queue.add(p)
	}
}

// Write is Send for a caller that has time to spare. It writes a small envelope itself, if nothing is ahead of it. It never blocks either.
func (l *Links) Write(to uint64, address string, lane wire.Lane, envelope *wire.Envelope) {
	l.mu.Lock()
	k := l.outgoing[route{to, address, lane}]
	if k != nil {
		k.queue.usedAt = time.Now()
	}
	l.mu.Unlock()
	if k == nil || !k.writeAtOnce(envelope) {
		l.Send(to, address, lane, envelope)
	}
}

// linkOn needs the lock.
func (l *Links) linkOn(r route) *link {
	k := l.outgoing[r]
	if k == nil {
		k = &link{route: r, links: l, queue: newQueue(r.lane), wanted: make(chan struct{}, 1), congested: mailbox.NewBell()}
		l.outgoing[r] = k
		l.running.Go(k.run)
	}
	return k
}

// keepLanesOpen keeps the other lanes to a server connected for as long as its Control link is. Two followers need no other lane until one of them is
// elected. But a dial at that moment would add three round trips to the first commit, and three more each to the first relayed call and to its answer.
func (l *Links) keepLanesOpen(r route) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for r.lane = wire.Entries; r.lane <= wire.Bulk && l.ctx.Err() == nil; r.lane++ {
		k := l.linkOn(r)
		k.queue.usedAt = time.Now()
		select {
		case k.wanted <- struct{}{}:
		default:
		}
	}
}

// TakePulses names each server whose process has shown, since the last call, that it runs. No pulse waits for a loop,
// at either end. The function must not call the Links.
func (l *Links) TakePulses(pulsed func(id uint64)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, k := range l.outgoing {
		if k.pulsed.Swap(false) {
			pulsed(k.to)
		}
	}
}

// Lateness is how long pulses have lately waited, at this end, behind the other work of a saturated process.
func (l *Links) Lateness() time.Duration { return l.meter.Lateness() }

// ExpectPauses tells the links how long this process is frozen at a time, as under a CPU quota. Zero means that it is not.
func (l *Links) ExpectPauses(pause time.Duration) { l.pause.Store(int64(pause)) }

// allow lengthens a time limit for a process that is frozen from time to time. The limits assume round trips within maxSilence. Between two servers
// that never run at the same moment, a round trip takes one pause of each. With the usual limits they would keep hanging up on each other, and never
// finish a greeting.
func (l *Links) allow(limit time.Duration) time.Duration {
	return max(limit, limit/maxSilence*3*time.Duration(l.pause.Load()))
}

func (l *Links) isIdle(k *link) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return k.queue.idle()
}

// forgetIfIdle removes a link that has not been used lately. The lock keeps Send from adding to a
// queue that nobody will read.
func (l *Links) forgetIfIdle(k *link) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !k.queue.idle() {
		return false
	}
	delete(l.outgoing, k.route)
	return true
}

// warnEvery spaces out warnings, whose causes recur with every dial.
const warnEvery = 10 * time.Second

func (l *Links) warn(message string, args ...any) {
	l.mu.Lock()
	due := l.ctx.Err() == nil && time.Since(l.warnedAt[message]) >= warnEvery
	if due {
		l.warnedAt[message] = time.Now()
	}
	l.mu.Unlock()
	if due {
		l.opts.Log.Warn(message, args...)
	}
}

// An identity is the part of a description that a connection is bound to.
type identity struct {
	cluster string // Empty at a spare.
	id      uint64
}

func identityOf(d *pb.Description) identity {
	return identity{d.GetConfiguration().GetClusterId(), d.GetServer().GetId()}
}

// answersTo reports whether a greeting is meant for this server. A spare answers to any cluster that
// knows its id, which is how it comes to join one.
func (i identity) answersTo(g *wire.Greeting) bool {
	return g.To == i.id && (i.cluster == "" || i.cluster == g.ClusterId)
}
