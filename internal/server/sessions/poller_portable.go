//go:build !linux || portable

package sessions

import (
	"bufio"
	"context"
	"net"
	"time"

	"google.golang.org/grpc/credentials"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/frame"
	"tenure/internal/process/mailbox"
	"tenure/internal/server/callers"
)

// A Poller without epoll gives each connection a goroutine for each direction, and never finds itself
// behind. That is enough for `tenure dev`. The tag "portable" lets it be tested on Linux.
//
// The tag gains nothing else, and is off because a goroutine for each connection, even a tuned one, cost 10 to 35% more cores. Turn it on
// only to test this file. See journal/serving/poller.md.
type Poller struct {
	open      Opener
	afterPass func(idle bool)
	ctx       context.Context
	stop      context.CancelFunc
}

// Start starts a poller, which calls afterPass after each frame.
func Start(open Opener, afterPass func(idle bool)) (*Poller, error) {
	ctx, stop := context.WithCancel(context.Background())
	return &Poller{open, afterPass, ctx, stop}, nil
}

// Lag is always zero.
func (p *Poller) Lag() (reading, writing time.Duration) { return 0, 0 }

// Close hangs up every connection.
func (p *Poller) Close() { p.stop() }

func (p *Poller) adopt(s *socket, stream net.Conn, caller credentials.AuthInfo) error {
	ctx, hangUp := context.WithCancel(p.ctx)
	c := connection{stream, s.Conn, mailbox.NewBell(), hangUp}
	session, err := p.open(c, caller)
	if err != nil {
		hangUp()
		return err
	}
	s.polled = readsInTurn{s.Conn}
	_ = stream.SetDeadline(time.Time{})
	context.AfterFunc(ctx, func() {
		s.Close()
		session.Close()
	})
	go c.read(session, p.afterPass)
	go c.write(ctx, session)
	return nil
}

// readsInTurn makes a caller that is in debt wait to be read. Its answers are charged and sent at once, as they are with epoll.
type readsInTurn struct{ *callers.Conn }

func (c readsInTurn) Write(b []byte) (int, error) {
	c.Spend(callers.CostOfTransfer(len(b)))
	return c.Conn.Conn.Write(b)
}

type connection struct {
	stream  net.Conn
	account *callers.Conn
	woken   mailbox.Bell
	hangUp  context.CancelFunc
}

func (c connection) Account() *callers.Conn { return c.account }
func (c connection) Wake()                  { c.woken.Ring() }
func (c connection) Flush()                 { c.Wake() }
func (c connection) HangUp()                { c.hangUp() }

func (c connection) read(session Session, afterFrame func(idle bool)) {
	defer c.HangUp()
	in := bufio.NewReader(c.stream)
	for {
		_ = c.stream.SetReadDeadline(time.Now().Add(idleTimeout))
		payload, err := frame.ReadAtMost(in, nil, pb.MaxMessageBytes)
		if err != nil {
			return
		}
		if err := session.Receive(payload); err != nil {
			return
		}
		afterFrame(false)
	}
}

func (c connection) write(ctx context.Context, session Session) {
	defer c.HangUp()
	for ctx.Err() == nil {
		m, err := session.Next()
		if m != nil && err == nil {
			err = frame.WriteMessage(c.stream, m)
		}
		if err != nil {
			return
		}
		select {
		case <-c.woken:
		case <-ctx.Done():
		}
	}
}

// hungUp cannot tell without reading, so a handshake is made even for a caller that has gone.
func hungUp(net.Conn) bool { return false }
