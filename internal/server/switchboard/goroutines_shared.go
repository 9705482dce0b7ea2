//go:build goroutines && sharedwriters

package switchboard

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tenure/internal/frame"
	"tenure/internal/mailbox"
)

// Lines share a few goroutines that write without waiting. One whose socket is full gets its own until it drains.
type writers struct {
	queues []*mailbox.Box[*line]
	next   atomic.Uint32
}

type sending struct {
	queue  *mailbox.Box[*line]
	socket *socket
	raw    syscall.RawConn
	woken  atomic.Bool

	mu        sync.Mutex
	congested bool
	unsent    []byte
}

func (ps *pollers) startWriters() {
	for range max(1, runtime.GOMAXPROCS(0)*3/4) {
		queue := mailbox.New[*line]()
		ps.queues = append(ps.queues, queue)
		ps.running.Go(func() { write(ps.ctx, queue) })
	}
}

func (l *line) prepareWriting(s *socket) {
	l.queue = l.pollers.queues[int(l.pollers.next.Add(1))%len(l.pollers.queues)]
	l.socket = s
	l.raw, _ = s.Conn.(syscall.Conn).SyscallConn()
	_ = s.SetWriteDeadline(time.Time{})
	s.polled = l
	l.woken.Store(true) // Nothing may be sent until there is a session.
}

func (l *line) startWriting(context.Context) {
	l.woken.Store(false)
	l.Wake()
}

func (l *line) Wake() {
	if !l.woken.Swap(true) {
		l.queue.Put(l)
	}
}

func write(ctx context.Context, queue *mailbox.Box[*line]) {
	var woken []*line
	var buf []byte
	for {
		select {
		case <-queue.Ready():
		case <-ctx.Done():
			return
		}
		woken = queue.TakeAll(woken[:0])
		for _, l := range woken {
			l.woken.Store(false)
			if l.isCongested() {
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

func (l *line) isCongested() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.congested
}

func (l *line) Read(b []byte) (int, error) { return l.socket.Conn.Read(b) }

// Write takes all that conn has to send, and keeps what the kernel will not have yet.
func (l *line) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	sent := 0
	if !l.congested {
		err := l.raw.Write(func(fd uintptr) bool {
			n, _ := syscall.Write(int(fd), b) // If the line has failed, drain will find that.
			sent = max(n, 0)
			return true
		})
		if err != nil || sent == len(b) {
			return sent, err
		}
		l.congested = true
		go l.drain()
	}
	l.unsent = append(l.unsent, b[sent:]...)
	if len(l.unsent) > frame.MaxPayload {
		return 0, errors.New("the caller does not read")
	}
	return len(b), nil
}

func (l *line) drain() {
	for {
		l.mu.Lock()
		unsent := l.unsent
		l.unsent = nil
		l.congested = len(unsent) > 0
		l.mu.Unlock()
		if len(unsent) == 0 {
			l.Wake()
			return
		}
		stalled := time.AfterFunc(sendTimeout, l.HangUp)
		_, err := l.socket.Conn.Write(unsent)
		stalled.Stop()
		if err != nil {
			l.HangUp()
			return
		}
	}
}
