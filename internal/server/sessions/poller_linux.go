//go:build !portable

package sessions

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/credentials"

	"tenure/internal/process/mailbox"
	"tenure/internal/process/punctual"
)

const (
	// A busy reader makes a pass over its connections this often, rather than being woken for each message.
	// The runtime's own poller cannot be paced so, and its scheduling is what this one saves.
	passEvery = time.Millisecond
	// A pass wakes a dozen goroutines, here and at the leader. So if a pass finds this many connections ready, which only happens with a large fleet,
	// the next pass waits for one more period.
	fleetReady = 8
	// A pass takes at most this many connections. One that is full is followed by the next at once.
	maxReady = 1024

	// A connection gets one read of this size for each poll, so none can hog its reader.
	readBytes = 64 << 10
	// What comes with the preface is a call or two, and a whole fleet may connect at once.
	firstReadBytes = 512
)

// A Poller has one reading goroutine for every eight cores, and six writing goroutines for each reader, since a write costs the kernel twice as much.
// However many connections are ready, the scheduler has only these few goroutines to put ahead of Raft's.
type Poller struct {
	open      Opener
	afterPass func(idle bool)
	readers   []*reader
	writers   writers
	adopted   atomic.Uint32
	stop      context.CancelFunc
	running   sync.WaitGroup
}

// Start starts a poller. It calls afterPass after each pass over the connections, so that calls which came together can be acted on together. The
// argument of afterPass says whether the reader has time to do some of that work itself.
func Start(open Opener, afterPass func(idle bool)) (*Poller, error) {
	ctx, stop := context.WithCancel(context.Background())
	p := &Poller{open: open, afterPass: afterPass, stop: stop}
	cores := runtime.GOMAXPROCS(0)
	for range (cores + 7) / 8 {
		r, err := newReader(afterPass)
		if err != nil {
			p.Close()
			return nil, err
		}
		p.readers = append(p.readers, r)
		p.running.Go(func() { r.run(ctx) })
	}
	for range max(1, cores*3/4) {
		w := &writer{woken: mailbox.New[*connection]()}
		p.writers = append(p.writers, w)
		p.running.Go(func() { w.run(ctx) })
	}
	return p, nil
}

// Close hangs up every connection.
func (p *Poller) Close() {
	p.stop()
	p.running.Wait()
}

// Lag is about how long a frame that has come waits to be read, and a session that has been woken waits to be written.
func (p *Poller) Lag() (reading, writing time.Duration) {
	for _, r := range p.readers {
		reading = max(reading, r.behind.read())
	}
	for _, w := range p.writers {
		writing = max(writing, w.behind.read())
	}
	return reading, writing
}

// adopt moves a socket from the runtime's poller to this one. The stream is the socket, or TLS on top of it.
func (p *Poller) adopt(s *socket, stream net.Conn, caller credentials.AuthInfo) error {
	fd, err := detach(s.raw())
	if err != nil {
		return err
	}
	n := int(p.adopted.Add(1))
	c := &connection{
		reader: p.readers[n%len(p.readers)], writers: &p.writers,
		socket: s, stream: stream, heardAt: time.Now(), fd: fd, apart: true,
	}
	s.polled = c
	context.AfterFunc(s.Context(), c.HangUp)
	c.woken.Store(true) // Keeps it from the writers until it has a session, and a place in the epoll set.
	if err := p.begin(c, caller); err != nil {
		c.close()
		return err
	}
	c.woken.Store(false)
	c.Wake()
	return nil
}

func (p *Poller) begin(c *connection, caller credentials.AuthInfo) error {
	session, err := p.open(c, caller)
	if err != nil {
		return err
	}
	c.session = session
	// TLS may have read beyond the preface, and the kernel will not tell us of those bytes again.
	err = c.takeArrived(c.heardAt, make([]byte, firstReadBytes))
	p.afterPass(false)
	if err != nil {
		return err
	}
	return c.reader.add(c)
}

// A reader is one epoll set, and the goroutine that reads and in the end closes the connections in it.
type reader struct {
	*epollSet
	afterPass func(idle bool)
	setApart  sync.WaitGroup
	behind    lag

	// Lent to one connection at a time: for what the kernel gives, and for what TLS makes of that.
	arrived, plain []byte
	found          []*connection // Those of the pass in hand.

	mu          sync.Mutex
	connections map[int32]*connection // By descriptor. Nil once it has stopped.
}

func newReader(afterPass func(idle bool)) (*reader, error) {
	set, err := newEpollSet()
	if err != nil {
		return nil, err
	}
	return &reader{
		epollSet: set, afterPass: afterPass, connections: map[int32]*connection{},
		arrived: make([]byte, readBytes), plain: make([]byte, readBytes),
	}, nil
}

func (r *reader) run(ctx context.Context) {
	defer r.closeAll()
	sleeper := punctual.NewSleeper()
	defer sleeper.Close()
	events := make([]unix.EpollEvent, maxReady)
	defer context.AfterFunc(ctx, func() { r.bell.Close() })()
	var sweepAt time.Time
	for ctx.Err() == nil {
		began := time.Now()
		if began.After(sweepAt) {
			r.hangUpIdle(began)
			sweepAt = began.Add(idleTimeout / 4)
			_ = r.bell.SetReadDeadline(sweepAt) // It fails only once it is closed.
		}
		ready := r.poll(events)
		if len(ready) == 0 { // It has caught up, so a lone message is not held up.
			r.behind.idle()
			r.await()
			continue
		}
		r.pass(ctx, began, ready)
		r.afterPass(time.Since(began) < period(len(ready))/2)
		sleeper.Sleep(period(len(ready)) - time.Since(began))
	}
}

// period is the least time from the start of a pass to the start of the next.
func period(ready int) time.Duration {
	switch {
	case ready == maxReady:
		return 0
	case ready < fleetReady:
		return passEvery
	}
	return 2 * passEvery
}

// pass leaves the round unfinished if it may not have been told of every connection that is ready.
func (r *reader) pass(ctx context.Context, now time.Time, ready []unix.EpollEvent) {
	r.behind.begin()
	r.handleAll(ctx, now, ready)
	if len(ready) == maxReady {
		return
	}
	if len(ready) >= fleetReady { // What has come meanwhile would otherwise wait for a whole period.
		r.handleAll(ctx, now, r.poll(ready[:len(ready)/2]))
	}
	r.behind.end()
}

func (r *reader) handleAll(ctx context.Context, now time.Time, ready []unix.EpollEvent) {
	for i, c := range r.find(ready) {
		r.handle(ctx, now, c, ready[i].Events)
	}
	clear(r.found)
}

// find looks up all the ready connections before any is read. Few are in the CPU's cache, and in short loops their misses overlap.
func (r *reader) find(ready []unix.EpollEvent) []*connection {
	r.found = r.found[:0]
	r.mu.Lock()
	for _, event := range ready {
		r.found = append(r.found, r.connections[event.Fd])
	}
	r.mu.Unlock()
	for _, c := range r.found {
		c.socket.InDebt()
	}
	return r.found
}

func (r *reader) handle(ctx context.Context, now time.Time, c *connection, events uint32) {
	if events&unix.EPOLLOUT != 0 {
		c.resume()
	}
	switch {
	case events == unix.EPOLLOUT:
	case c.socket.InDebt():
		r.remove(c)
		r.setApart.Go(func() { r.serveApart(ctx, c) })
	case c.receive(now, r.arrived, r.plain) != nil:
		r.remove(c)
		c.close()
	}
}

var spareBuffers = sync.Pool{New: func() any { return new([2][readBytes]byte) }}

// serveApart makes one read for a caller that is in debt, once its turn comes. It runs on a goroutine of its own, so the reader neither waits nor does
// the work.
func (r *reader) serveApart(ctx context.Context, c *connection) {
	defer context.AfterFunc(ctx, func() { c.socket.Close() })()
	err := c.socket.InTurn(func() error {
		buffers := spareBuffers.Get().(*[2][readBytes]byte)
		defer spareBuffers.Put(buffers)
		defer r.afterPass(false)
		return c.receive(time.Now(), buffers[0][:], buffers[1][:])
	})
	if err != nil || r.add(c) != nil {
		c.close()
	}
}

func (r *reader) add(c *connection) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.connections == nil {
		return net.ErrClosed
	}
	if err := c.enterSet(); err != nil {
		return err
	}
	r.connections[int32(c.fd)] = c
	return nil
}

func (r *reader) remove(c *connection) {
	r.mu.Lock()
	delete(r.connections, int32(c.fd))
	r.mu.Unlock()
	c.leaveSet()
}

func (r *reader) hangUpIdle(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.connections {
		if now.Sub(c.heardAt) > idleTimeout {
			c.HangUp()
		}
	}
}

func (r *reader) closeAll() {
	r.mu.Lock()
	connections := r.connections
	r.connections = nil
	r.mu.Unlock()
	for _, c := range connections {
		c.close()
	}
	r.setApart.Wait()
	r.close()
}
