package powercut

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// A connection holds so many reads of so many bytes, and then its sender waits.
	packetsInFlight, packetBytes = 64, 16 << 10
	// How long a dial takes to fail when nothing answers it.
	dialTimeout = 200 * time.Millisecond
)

// A network carries streams of bytes in memory. Like TCP it loses nothing: what meets a partition waits.
type network struct {
	latency time.Duration
	// tap returns what to show the bytes that a process sends to a port, as they leave, or nil.
	tap func(from, to *endpoint, port string) func([]byte)

	mu         sync.Mutex
	endpoints  map[string]*endpoint // The newest at each host.
	partitions []*partition
}

// A partition has some hosts on one side, and the other servers on the other. Callers reach both.
type partition struct{ hosts []string }

func (n *network) partition(hosts []string) (heal func()) {
	p := &partition{hosts}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.partitions = append(n.partitions, p)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.partitions = slices.DeleteFunc(n.partitions, func(q *partition) bool { return q == p })
	}
}

func (n *network) parted(a, b *endpoint) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return a.process != nil && b.process != nil && slices.ContainsFunc(n.partitions, func(p *partition) bool {
		return slices.Contains(p.hosts, a.host) != slices.Contains(p.hosts, b.host)
	})
}

// An endpoint is the network as one process sees it.
type endpoint struct {
	network *network
	host    string
	process *process // Nil for callers.
	// After a power cut its connections are silent. They are reset once the machine is up again.
	wasReset context.Context
	reset    context.CancelFunc

	listeners sync.Map // Of each port's *listener.
}

// join puts a new endpoint at a host, in the place of any other.
func (n *network) join(host string, p *process) *endpoint {
	e := &endpoint{network: n, host: host, process: p}
	e.wasReset, e.reset = context.WithCancel(context.Background())
	n.mu.Lock()
	defer n.mu.Unlock()
	if old := n.endpoints[host]; old != nil {
		old.reset()
	}
	n.endpoints[host] = e
	return e
}

func (e *endpoint) dead() bool { return e.process != nil && e.process.dead() }

func (e *endpoint) Listen(address string) (net.Listener, error) {
	_, port, err := net.SplitHostPort(address)
	l := &listener{address: addr(address), accepted: make(chan net.Conn)}
	l.closed, l.close = context.WithCancel(e.wasReset)
	e.listeners.Store(port, l)
	return l, err
}

func (e *endpoint) Dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address)
	e.network.mu.Lock()
	to := e.network.endpoints[host]
	e.network.mu.Unlock()
	if to == nil || e.dead() || to.dead() && to.wasReset.Err() == nil || e.network.parted(e, to) {
		sleep(ctx, dialTimeout)
		return nil, syscall.EHOSTUNREACH
	}
	found, listening := to.listeners.Load(port)
	if !listening {
		return nil, syscall.ECONNREFUSED
	}
	l := found.(*listener)
	near, far := e.network.connect(e, to, port)
	select {
	case l.accepted <- far:
		return near, nil
	case <-l.closed.Done():
	case <-ctx.Done():
	}
	return nil, errors.Join(syscall.ECONNREFUSED, near.Close(), far.Close())
}

// connect joins two pipes, which have deadlines and no buffers, by a relay in each direction.
func (n *network) connect(from, to *endpoint, port string) (near, far net.Conn) {
	near, nearRelay := net.Pipe()
	far, farRelay := net.Pipe()
	go n.relay(from, nearRelay, to, farRelay, n.tap(from, to, port))
	go n.relay(to, farRelay, from, nearRelay, nil)
	return conn{near}, conn{far}
}

type packet struct {
	bytes []byte
	due   time.Time
}

func (n *network) relay(from *endpoint, in net.Conn, to *endpoint, out net.Conn, tap func([]byte)) {
	packets := make(chan packet, packetsInFlight)
	defer close(packets)
	go n.deliver(from, packets, to, out)
	defer context.AfterFunc(from.wasReset, func() { in.Close() })()
	for buffer := make([]byte, packetBytes); ; {
		size, err := in.Read(buffer)
		if from.dead() {
			<-from.wasReset.Done()
			in.Close()
			return
		}
		if err != nil {
			return
		}
		if tap != nil {
			tap(buffer[:size])
		}
		packets <- packet{slices.Clone(buffer[:size]), time.Now().Add(n.latency)}
	}
}

// deliver goes on after the sender's death, since what has left a machine still arrives.
func (n *network) deliver(from *endpoint, packets <-chan packet, to *endpoint, out net.Conn) {
	awaitPath := func() {
		for n.parted(from, to) {
			time.Sleep(5 * time.Millisecond)
		}
	}
	for p := range packets {
		time.Sleep(time.Until(p.due))
		awaitPath()
		if !to.dead() {
			_, _ = out.Write(p.bytes) // If the receiver has hung up, the other relay says so.
		}
	}
	awaitPath()
	out.Close()
}

// A conn fails as a socket does when its owner has closed it, which the transport tells from a peer's death.
type conn struct{ net.Conn }

func (c conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if err == io.ErrClosedPipe {
		err = net.ErrClosed
	}
	return n, err
}

type listener struct {
	address  addr
	accepted chan net.Conn
	closed   context.Context
	close    context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.accepted:
		return c, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error   { l.close(); return nil }
func (l *listener) Addr() net.Addr { return l.address }

type addr string

func (addr) Network() string  { return "memory" }
func (a addr) String() string { return string(a) }

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
