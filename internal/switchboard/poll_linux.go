package switchboard

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	pb "tenure/api/tenure/v1"
	"tenure/internal/frame"
)

const (
	// A busy poller looks at its lines this often, rather than being woken for each message. One that
	// found nothing waits in the kernel instead, so a lone message is not held up.
	pollEvery = 500 * time.Microsecond
	// A line gets one read of this size in each pass, so none can hog its poller.
	readBytes = 64 << 10
	// A line whose caller has acknowledged or read nothing of ours for this long is closed by the kernel.
	sendTimeout = 30 * time.Second
)

// pollers use at most half of the cores for reading, and half for writing. However many lines are
// ready, the scheduler has only these few goroutines to put ahead of Raft.
type pollers struct {
	all      []*poller
	next     atomic.Uint32
	stopping atomic.Bool
	running  sync.WaitGroup
}

type poller struct {
	epoll int
	wake  chan struct{}

	mu    sync.Mutex
	lines map[int32]*line // By descriptor. Nil once the poller has stopped.
	woken []*line
}

type line struct {
	poller  *poller
	socket  *socket
	conn    net.Conn // The socket, or TLS on top of it.
	session Session
	woken   atomic.Bool

	// Only the reading goroutine touches these.
	arrived []byte // From the kernel, and not yet read by conn.
	partial []byte // The start of a frame.
	heardAt time.Time

	mu     sync.Mutex
	fd     int    // Negative once closed. Only the reading goroutine closes it, so it cannot read a stranger's.
	unsent []byte // What the kernel had no room for. Next is not called while there is any.
}

func startPollers() (*pollers, error) {
	ps := &pollers{}
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			ps.stop()
			return nil, fmt.Errorf("create an epoll: %w", err)
		}
		p := &poller{epoll: epoll, wake: make(chan struct{}, 1), lines: map[int32]*line{}}
		ps.all = append(ps.all, p)
		ps.running.Go(func() { p.read(&ps.stopping) })
		ps.running.Go(p.write)
	}
	return ps, nil
}

func (ps *pollers) stop() {
	ps.stopping.Store(true)
	ps.running.Wait()
}

// adopt moves a connection from the runtime's poller to one of ours.
func (ps *pollers) adopt(s *socket, conn net.Conn, open func(Line) (Session, error)) error {
	l := &line{poller: ps.all[int(ps.next.Add(1))%len(ps.all)], socket: s, conn: conn, heardAt: time.Now(), fd: -1}
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	if ended := raw.Control(func(fd uintptr) { l.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); ended != nil || err != nil {
		return errors.Join(ended, err)
	}
	s.Conn.Close()
	s.polled = l
	_ = unix.SetsockoptInt(l.fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(sendTimeout.Milliseconds()))
	l.woken.Store(true) // Nothing may be sent until there is a session.
	if l.session, err = open(l); err == nil {
		err = l.poller.add(l)
	}
	if err != nil {
		l.close()
		return err
	}
	l.woken.Store(false)
	l.Wake()
	return nil
}

func (p *poller) add(l *line) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lines == nil {
		return net.ErrClosed
	}
	err := l.watch(unix.EPOLL_CTL_ADD, unix.EPOLLIN)
	if err == nil {
		p.lines[int32(l.fd)] = l
	}
	return err
}

func (l *line) watch(op int, events uint32) error {
	return unix.EpollCtl(l.poller.epoll, op, l.fd, &unix.EpollEvent{Events: events, Fd: int32(l.fd)})
}

func (p *poller) read(stopping *atomic.Bool) {
	const waitMillis = 50 // How soon an idle poller sees that it should stop.
	events, arrived, plain := make([]unix.EpollEvent, 256), make([]byte, readBytes), make([]byte, readBytes)
	for wait, sweptAt := 0, time.Now(); !stopping.Load(); {
		n, _ := unix.EpollWait(p.epoll, events, wait) // It fails only when a signal interrupts it.
		now := time.Now()
		for _, event := range events[:max(n, 0)] {
			p.mu.Lock()
			l := p.lines[event.Fd]
			p.mu.Unlock()
			if event.Events&unix.EPOLLOUT != 0 {
				l.resume()
			}
			if event.Events != unix.EPOLLOUT && l.receive(now, arrived, plain) != nil {
				p.remove(l)
			}
		}
		if now.Sub(sweptAt) > idleTimeout/4 {
			sweptAt = now
			p.hangUpIdle(now)
		}
		if wait = 0; n <= 0 {
			wait = waitMillis
		} else if n < len(events) {
			time.Sleep(pollEvery - time.Since(now))
		}
	}
	p.mu.Lock()
	lines := p.lines
	p.lines = nil
	close(p.wake)
	p.mu.Unlock()
	for _, l := range lines {
		l.close()
	}
	unix.Close(p.epoll)
}

func (p *poller) hangUpIdle(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.lines {
		if now.Sub(l.heardAt) > idleTimeout {
			l.HangUp()
		}
	}
}

func (p *poller) remove(l *line) {
	p.mu.Lock()
	delete(p.lines, int32(l.fd))
	p.mu.Unlock()
	_ = l.watch(unix.EPOLL_CTL_DEL, 0) // A child between fork and exec would otherwise keep it in the set.
	l.close()
}

func (l *line) close() {
	l.mu.Lock()
	unix.Close(l.fd)
	l.fd = -1
	l.mu.Unlock()
	l.socket.release()
	if l.session != nil {
		l.session.Close()
	}
}

// HangUp makes the next read fail, and the reading goroutine does the rest.
func (l *line) HangUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	_ = unix.Shutdown(l.fd, unix.SHUT_RDWR)
}

// receive reads from the kernel once, and hands the session every frame that this completes.
func (l *line) receive(now time.Time, arrived, plain []byte) error {
	n, err := unix.Read(l.fd, arrived)
	switch {
	case err == unix.EAGAIN || err == unix.EINTR:
		return nil
	case n <= 0:
		return net.ErrClosed
	}
	for l.arrived = arrived[:n]; ; {
		n, err := l.conn.Read(plain)
		if err == os.ErrDeadlineExceeded {
			return nil
		} else if err != nil {
			return err
		}
		if err := l.takeFrames(now, plain[:n]); err != nil {
			return err
		}
	}
}

func (l *line) takeFrames(now time.Time, b []byte) error {
	if l.partial != nil {
		l.partial = append(l.partial, b...)
		b = l.partial
	}
	for len(b) > 0 {
		payload, rest, err := frame.Cut(b, pb.MaxMessageBytes)
		switch {
		case err != nil:
			return err
		case payload == nil && l.partial == nil:
			l.partial = append(l.partial, b...) // The poller's buffer is about to be another line's.
			return nil
		case payload == nil:
			return nil
		}
		b, l.partial, l.heardAt = rest, nil, now
		if err := l.session.Receive(payload); err != nil {
			return err
		}
	}
	return nil
}

// Read gives conn what has arrived. A timeout is the one error after which TLS can carry on.
func (l *line) Read(b []byte) (int, error) {
	if len(l.arrived) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	n := copy(b, l.arrived)
	l.arrived = l.arrived[n:]
	return n, nil
}

func (l *line) Wake() {
	if l.woken.Swap(true) {
		return
	}
	p := l.poller
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.woken = append(p.woken, l); len(p.woken) == 1 && p.lines != nil {
		select {
		case p.wake <- struct{}{}:
		default:
		}
	}
}

func (p *poller) write() {
	var woken []*line
	var buf []byte
	for range p.wake {
		p.mu.Lock()
		woken, p.woken = p.woken, woken[:0]
		p.mu.Unlock()
		for _, l := range woken {
			if l.woken.Store(false); l.congested() {
				continue
			}
			m, err := l.session.Next()
			if m != nil && err == nil {
				if buf, err = frame.AppendMessage(buf[:0], m); err == nil {
					_, err = l.conn.Write(buf)
				}
			}
			if err != nil {
				l.HangUp()
			}
		}
		clear(woken)
	}
}

func (l *line) congested() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.unsent != nil
}

// Write takes all that conn has to send, and keeps what the kernel will not have yet.
func (l *line) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unsent != nil {
		if l.unsent = append(l.unsent, b...); len(l.unsent) > frame.MaxPayload {
			return 0, errors.New("the caller does not read") // Only TLS's own replies can add up so.
		}
		return len(b), nil
	}
	rest, err := l.send(b)
	if err == nil && len(rest) > 0 {
		l.unsent, err = append(l.unsent, rest...), l.watch(unix.EPOLL_CTL_MOD, unix.EPOLLIN|unix.EPOLLOUT)
	}
	return len(b), err
}

// resume sends more of what the kernel had no room for.
func (l *line) resume() {
	l.mu.Lock()
	rest, err := l.send(l.unsent)
	if l.unsent = rest; err != nil || len(rest) == 0 {
		l.unsent = nil
		_ = l.watch(unix.EPOLL_CTL_MOD, unix.EPOLLIN) // If the line has failed, reading will say so.
	}
	l.mu.Unlock()
	l.Wake()
}

func (l *line) send(b []byte) (rest []byte, err error) {
	n, err := unix.SendmsgN(l.fd, b, nil, nil, unix.MSG_NOSIGNAL)
	if err == unix.EAGAIN || err == unix.EINTR {
		return b, nil
	}
	return b[n:], err
}
