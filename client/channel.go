package client

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
)

// packetBytes is less than any network's full packet, and more than a server's sign of life or a refusal.
const packetBytes = 1024

// A channel is a Conn's way to one server. gRPC tells only of whole messages, so on a thin link a large one would pass for silence,
// and be asked for again for ever.
type channel struct {
	*grpc.ClientConn
	socket   atomic.Pointer[syscall.RawConn] // That of its latest connection, if a Dialer has not hidden it.
	packetAt atomic.Pointer[time.Time]       // When a full packet last came.
	patient  atomic.Int32                    // How many streams are bearing more than the usual silence.
}

// unread reports whether the server has sent something that this process has yet to read. After a pause, or when it is short of CPU, the
// process runs its timers first, and would otherwise blame the server for its own delay.
func (c *channel) unread() (waiting bool) {
	if socket := c.socket.Load(); socket != nil {
		_ = (*socket).Control(func(fd uintptr) { // It fails only once the socket is closed.
			n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
			waiting = n > 0
		})
	}
	return waiting
}

// flowing reports whether part of what may be a large message has arrived within the given time. Bytes that are still unread count too.
func (c *channel) flowing(within time.Duration) bool {
	if c.unread() {
		c.packetAt.Store(new(time.Now()))
	}
	at := c.packetAt.Load()
	return at != nil && time.Since(*at) < within
}

// afterSilence calls then once the duration has passed, both from now and from the last full packet, unless it is stopped. Packets put the
// call off only while worthWait returns true.
func (c *channel) afterSilence(long time.Duration, worthWait func() bool, then func()) (stop func()) {
	if long > watchSilence {
		c.patient.Add(1)
	}
	var stopped atomic.Bool
	var look func()
	look = func() {
		switch {
		case stopped.Load():
		case c.flowing(long) && worthWait():
			time.AfterFunc(long-time.Since(*c.packetAt.Load()), look)
		default:
			then()
		}
	}
	first := time.AfterFunc(long, look)
	return func() {
		if !stopped.Swap(true) && long > watchSilence {
			c.patient.Add(-1)
		}
		first.Stop()
	}
}

func (c *channel) dialer(cluster *Cluster) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := cluster.connect(ctx, address)
		if err != nil {
			return nil, err
		}
		if plain, ok := conn.(syscall.Conn); ok {
			if socket, err := plain.SyscallConn(); err == nil {
				c.socket.Store(&socket)
			}
		}
		return gauged{conn, c}, nil
	})
}

// A gauged connection tells its channel of each full packet.
type gauged struct {
	net.Conn
	channel *channel
}

func (g gauged) Read(b []byte) (int, error) {
	n, err := g.Conn.Read(b)
	if n >= packetBytes {
		g.channel.packetAt.Store(new(time.Now()))
	}
	return n, err
}

// awaitsPage reports whether the channel to an address is to be kept although a question has had no answer.
func (c *Conn) awaitsPage(address string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	channel := c.channels[address]
	return channel != nil && (channel.flowing(watchSilence) || channel.patient.Load() > 0)
}

// unread is [channel.unread] for the channel to an address, if there is one.
func (c *Conn) unread(address string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	channel := c.channels[address]
	return channel != nil && channel.unread()
}
