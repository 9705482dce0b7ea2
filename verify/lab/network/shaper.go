package network

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// A chunk is at most chunkTime of a capped link, so that a bulk transfer delays the heartbeats
	// on the connection beside it about as a fair queue would.
	chunkBytes    = 64 << 10
	chunkTime     = 2 * time.Millisecond
	minChunkBytes = 1500

	// chunksInFlight is a connection's window. With 64 KB in each, it fills 1 Gbit/s at 0.5 s of delay.
	chunksInFlight = 1024
)

// A Shaper relays the connections between servers, and caps and delays what a server receives. A
// server receives on the connections that it made as well as those it accepted, so every server must
// be behind the same Shaper. The zero value is ready for use.
type Shaper struct {
	mu     sync.Mutex
	limits []*limit
}

type limit struct {
	receiver  netip.Addr
	bytesPerS float64 // Zero is no cap.
	delay     time.Duration
	busyUntil time.Time // When all that has been admitted will have passed.
}

// Slow caps and delays what receiver gets from all other servers together.
func (s *Shaper) Slow(receiver netip.Addr, mbitS float64, delay time.Duration) (lift func()) {
	l := &limit{receiver: receiver, bytesPerS: mbitS * 1e6 / 8, delay: delay}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.limits = append(s.limits, l)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.limits = slices.DeleteFunc(s.limits, func(o *limit) bool { return o == l })
	}
}

// admit queues n bytes for receiver. It returns when they will have got through the cap, when they
// will arrive, and how many to take next.
func (s *Shaper) admit(receiver netip.Addr, n int) (passed, arrives time.Time, next int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	passed, next = time.Now(), chunkBytes
	var delay time.Duration
	for _, l := range s.limits {
		if l.receiver != receiver {
			continue
		}
		delay += l.delay
		if l.bytesPerS > 0 {
			// Sleeps overshoot. Crediting a chunk's worth of idle time keeps the rate up to the cap.
			start := later(l.busyUntil, passed.Add(-chunkTime))
			l.busyUntil = start.Add(time.Duration(float64(n) / l.bytesPerS * float64(time.Second)))
			passed = later(passed, l.busyUntil)
			next = min(next, max(minChunkBytes, int(l.bytesPerS*chunkTime.Seconds())))
		}
	}
	return passed, passed.Add(delay), next
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// Relay passes the connections made to front on to back, until ctx ends. Both are on a server's own
// address, so a cut applies to them as it would without the relay.
func (s *Shaper) Relay(ctx context.Context, front, back netip.AddrPort) error {
	l, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(front))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { l.Close() })
	go func() {
		for {
			outer, err := l.AcceptTCP()
			if err != nil {
				return
			}
			go s.splice(outer, back)
		}
	}()
	return nil
}

func (s *Shaper) splice(outer *net.TCPConn, back netip.AddrPort) {
	defer outer.Close()
	inner, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(back))
	if err != nil {
		return
	}
	defer inner.Close()
	go s.carry(outer, inner, outer.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap())
	s.carry(inner, outer, back.Addr())
}

// carry copies from src to dst within the receiver's limits, and closes dst when src has ended.
func (s *Shaper) carry(dst, src net.Conn, receiver netip.Addr) {
	type chunk struct {
		data    []byte
		arrives time.Time
	}
	wire := make(chan chunk, chunksInFlight)
	go func() {
		defer close(wire)
		buf := make([]byte, chunkBytes)
		for size := minChunkBytes; ; {
			n, err := src.Read(buf[:size])
			if err != nil {
				return
			}
			passed, arrives, next := s.admit(receiver, n)
			wire <- chunk{bytes.Clone(buf[:n]), arrives}
			time.Sleep(time.Until(passed))
			size = next
		}
	}()
	defer dst.Close()
	for c := range wire {
		time.Sleep(time.Until(c.arrives))
		if _, err := dst.Write(c.data); err != nil {
			src.Close() // The reader then ends, and with it this loop.
		}
	}
}
