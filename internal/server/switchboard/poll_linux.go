//go:build !goroutines

package switchboard

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	pb "tenure/api/tenure/v1"
	"tenure/internal/frame"
	"tenure/internal/mailbox"
)

const (
	// A busy poller looks at its lines this often, rather than being woken for each message. One that
	// found nothing waits in the kernel instead, so a lone message is not held up.
	// A pass with a write in it costs every server a sync, so with a fleet to serve they come half as often.
	pollEvery  = time.Millisecond
	fleetLines = 4 // Ready in one pass.
	// A poller is swamped once it has worked for this long without a pass that was brisk and took in all.
	swampedAfter, briskPass = 100 * time.Millisecond, 25 * time.Millisecond
	// A line gets one read of this size in each pass, so none can hog its poller.
	readBytes = 64 << 10
	// What comes with the preface is a call or two, and a whole fleet may connect at once.
	firstReadBytes = 512
	// A line whose caller has acknowledged or read nothing of ours for this long is closed by the kernel.
	sendTimeout = 30 * time.Second
)

// pollers read with one goroutine for every eight cores, and write, which costs the kernel twice as much,
// with six. However many lines are ready, the scheduler has only these few to put ahead of Raft.
type pollers struct {
	readers  []*reader
	writers  []*writer
	next     atomic.Uint32
	stopping chan struct{}
	running  sync.WaitGroup
	passed   func()
}

type reader struct {
	epoll  int
	behind atomic.Int64 // Nanoseconds of work since it last kept up.

	mu    sync.Mutex
	lines map[int32]*line // By descriptor. Nil once it has stopped.
}

type writer struct{ woken *mailbox.Box[*line] }

type line struct {
	reader  *reader
	writer  *writer
	socket  *socket
	conn    net.Conn // The socket, or TLS on top of it.
	session Session
	woken   atomic.Bool

	// Only the reading goroutine touches these, once it has the line.
	arrived []byte // From the kernel, and not yet read by conn.
	partial []byte // The start of a frame.
	heardAt time.Time

	mu     sync.Mutex
	fd     int    // Negative once closed. Only the reading goroutine closes it, so it cannot read a stranger's.
	unsent []byte // What the kernel had no room for. Next is not called while there is any.
}

func startPollers(passed func()) (*pollers, error) {
	ps, cores := &pollers{stopping: make(chan struct{}), passed: passed}, runtime.GOMAXPROCS(0)
	for range (cores + 7) / 8 {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			ps.stop()
			return nil, fmt.Errorf("create an epoll: %w", err)
		}
		r := &reader{epoll: epoll, lines: map[int32]*line{}}
		ps.readers = append(ps.readers, r)
		ps.running.Go(func() { r.read(ps.stopping, passed) })
	}
	for range max(1, cores*3/4) {
		w := &writer{woken: mailbox.New[*line]()}
		ps.writers = append(ps.writers, w)
		ps.running.Go(func() { w.write(ps.stopping) })
	}
	return ps, nil
}

func (ps *pollers) stop() {
	close(ps.stopping)
	ps.running.Wait()
}

// adopt moves a connection from the runtime's poller to one of ours.
func (ps *pollers) adopt(s *socket, conn net.Conn, open func(Line) (Session, error)) error {
	n := int(ps.next.Add(1))
	l := &line{reader: ps.readers[n%len(ps.readers)], writer: ps.writers[n%len(ps.writers)], socket: s, conn: conn, heardAt: time.Now(), fd: -1}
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
		// TLS may have read beyond the preface, and the kernel will not tell us of those bytes again.
		err = l.takeArrived(l.heardAt, make([]byte, firstReadBytes))
		ps.passed()
	}
	if err == nil {
		err = l.reader.add(l)
	}
	if err != nil {
		l.close()
		return err
	}
	l.woken.Store(false)
	l.Wake()
	return nil
}

func (r *reader) add(l *line) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lines == nil {
		return net.ErrClosed
	}
	err := l.watch(unix.EPOLL_CTL_ADD, unix.EPOLLIN)
	if err == nil {
		r.lines[int32(l.fd)] = l
	}
	return err
}

func (l *line) watch(op int, events uint32) error {
	return unix.EpollCtl(l.reader.epoll, op, l.fd, &unix.EpollEvent{Events: events, Fd: int32(l.fd)})
}

func (r *reader) read(stopping <-chan struct{}, passed func()) {
	const waitMillis = 50 // How soon an idle poller sees that it should stop.
	events, arrived, plain := make([]unix.EpollEvent, 1024), make([]byte, readBytes), make([]byte, readBytes)
	for wait, sweptAt := 0, time.Now(); !closed(stopping); {
		n, _ := unix.EpollWait(r.epoll, events, wait) // It fails only when a signal interrupts it.
		now := time.Now()
		for some := range slices.Chunk(events[:max(n, 0)], 32) {
			began := time.Now()
			for _, event := range some {
				r.attend(now, event, arrived, plain)
			}
			r.behind.Add(int64(min(time.Since(began), briskPass))) // Any more may only mean that the process was paused.
		}
		if n > 0 {
			passed()
		}
		if time.Since(now) < briskPass && n < len(events) {
			r.behind.Store(0)
		}
		if now.Sub(sweptAt) > idleTimeout/4 {
			sweptAt = now
			r.hangUpIdle(now)
		}
		if wait = 0; n <= 0 {
			wait = waitMillis
		} else if n < fleetLines {
			time.Sleep(pollEvery - time.Since(now))
		} else if n < len(events) {
			time.Sleep(2*pollEvery - time.Since(now))
		}
	}
	r.mu.Lock()
	lines := r.lines
	r.lines = nil
	r.mu.Unlock()
	for _, l := range lines {
		l.close()
	}
	unix.Close(r.epoll)
}

func (r *reader) attend(now time.Time, event unix.EpollEvent, arrived, plain []byte) {
	r.mu.Lock()
	l := r.lines[event.Fd]
	r.mu.Unlock()
	if event.Events&unix.EPOLLOUT != 0 {
		l.resume()
	}
	if event.Events != unix.EPOLLOUT && l.receive(now, arrived, plain) != nil {
		r.remove(l)
	}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (r *reader) hangUpIdle(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.lines {
		if now.Sub(l.heardAt) > idleTimeout {
			l.HangUp()
		}
	}
}

func (r *reader) remove(l *line) {
	r.mu.Lock()
	delete(r.lines, int32(l.fd))
	r.mu.Unlock()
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

func (l *line) Swamped() bool { return time.Duration(l.reader.behind.Load()) > swampedAfter }

// receive reads from the kernel once, and hands the session every frame that this completes.
func (l *line) receive(now time.Time, arrived, plain []byte) error {
	n, err := transfer(unix.SYS_RECVFROM, l.fd, arrived, 0)
	switch {
	case err == unix.EAGAIN || err == unix.EINTR:
		return nil
	case n <= 0:
		return net.ErrClosed
	}
	l.arrived = arrived[:n]
	return l.takeArrived(now, plain)
}

func (l *line) takeArrived(now time.Time, plain []byte) error {
	for {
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
	l.writer.woken.Put(l)
}

func (w *writer) write(stopping <-chan struct{}) {
	var woken []*line
	var buf []byte
	for {
		select {
		case <-w.woken.Ready():
		case <-stopping:
			return
		}
		woken = w.woken.TakeAll(woken[:0])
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
	n, err := transfer(unix.SYS_SENDTO, l.fd, b, unix.MSG_NOSIGNAL)
	if err == unix.EAGAIN || err == unix.EINTR {
		return b, nil
	}
	return b[n:], err
}

// transfer sends or receives without telling the scheduler. The socket never blocks, but a send can take
// long enough for the runtime to think that it has, and to hand the core to another thread.
func transfer(call uintptr, fd int, b []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
