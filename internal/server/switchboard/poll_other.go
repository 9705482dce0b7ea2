//go:build !linux

package switchboard

import (
	"bufio"
	"context"
	"net"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/frame"
	"tenure/internal/mailbox"
)

// Without epoll, each line has a goroutine for each direction. That is enough for `tenure dev`.
type pollers struct {
	ctx    context.Context
	stop   context.CancelFunc
	passed func()
}

func startPollers(passed func()) (*pollers, error) {
	ctx, stop := context.WithCancel(context.Background())
	return &pollers{ctx, stop, passed}, nil
}

type line struct {
	wake   mailbox.Bell
	hangUp context.CancelFunc
}

func (l line) HangUp() { l.hangUp() }

func (line) Swamped() bool { return false }

func (l line) Wake() { l.wake.Ring() }

func (ps *pollers) adopt(s *socket, conn net.Conn, open func(Line) (Session, error)) error {
	ctx, cancel := context.WithCancel(ps.ctx)
	l := line{mailbox.NewBell(), cancel}
	session, err := open(l)
	if err != nil {
		return err
	}
	_ = conn.SetDeadline(time.Time{})
	context.AfterFunc(ctx, func() { s.Close(); session.Close() })
	go func() {
		defer l.HangUp()
		for in := bufio.NewReader(conn); conn.SetReadDeadline(time.Now().Add(idleTimeout)) == nil; {
			if payload, err := frame.ReadAtMost(in, nil, pb.MaxMessageBytes); err != nil || session.Receive(payload) != nil {
				return
			}
			ps.passed()
		}
	}()
	go func() {
		defer l.HangUp()
		for ctx.Err() == nil {
			if m, err := session.Next(); err != nil || m != nil && frame.WriteMessage(conn, m) != nil {
				return
			}
			select {
			case <-l.wake:
			case <-ctx.Done():
			}
		}
	}()
	return nil
}
