package client

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/holder"
	"tenure/internal/network/frame"
	"tenure/internal/network/spool"
)

// A node's messages are a few dozen bytes. A large one gets a buffer of its own.
const sessionBuffer = 4 << 10

// A session is a connection of its own, and a goroutine that reads it. Whoever has the Node's lock writes to it.
type session struct {
	hangUp context.CancelFunc
	// conn never keeps a writer waiting. Its backlog is bounded by the core, which hangs up on a session that does not answer.
	conn  net.Conn
	early []*pb.Calls // What was sent while conn was nil.

	socket prober // Nil if the connection is not TCP's.
}

// A prober is a socket that can send TCP's keep-alives. Those are the only packets that we can send while a TLS handshake is stalled.
type prober interface {
	SetKeepAliveConfig(net.KeepAliveConfig) error
}

// probeAfter sets how long the socket may be idle before a keep-alive. Zero means Go's usual time. If this fails, a dead handshake only has
// to time out.
func (s *session) probeAfter(idle time.Duration) {
	if s.socket != nil {
		_ = s.socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: idle})
	}
}

func (n *Node) driveSessions(out *holder.Effects) {
	for _, id := range out.Hangups {
		n.sessions[id].hangUp()
		delete(n.sessions, id)
	}
	for _, dial := range out.Dials {
		ctx, cancel := context.WithCancel(n.life)
		s := &session{hangUp: cancel}
		n.sessions[dial.Session] = s
		go func() {
			err := n.runSession(ctx, dial, s)
			n.stepAhead(func(now Instant) { n.core.Broke(now, dial.Session, err) })
		}()
	}
	for _, send := range out.Sends {
		n.sessions[send.Session].send(send.Calls)
	}
}

func (n *Node) runSession(ctx context.Context, dial holder.Dial, s *session) error {
	conn, err := n.cfg.Cluster.connect(ctx, dial.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, closer(conn))()
	n.stepAhead(func(now Instant) {
		s.socket, _ = conn.(prober)
		n.core.Reached(now, dial.Session)
	})

	shown := n.cfg.Cluster.certificate()
	replaced := func() bool { return !bytes.Equal(shown, n.cfg.Cluster.certificate()) }
	conn, err = n.cfg.Cluster.greet(ctx, dial.Address, spool.Over(conn))
	if err != nil {
		return err
	}
	n.stepAhead(func(Instant) { s.open(conn) })
	in := bufio.NewReaderSize(conn, sessionBuffer)
	buf := make([]byte, 0, sessionBuffer)
	delivery, err := n.cfg.Cluster.readFirstDelivery(in, buf)
	var parts io.Reader = partReader{in, func() { n.stepAhead(func(now Instant) { n.core.Receiving(now, dial.Session) }) }}
	for ; err == nil; delivery, err = readDelivery(parts, buf) {
		expired := takeCertificateRefusals(delivery, replaced)
		n.stepAhead(func(now Instant) { n.core.Delivered(now, dial.Session, delivery) })
		if expired != nil {
			return expired
		}
	}
	return err
}

// A partReader tells of each read that leaves much of a frame still to come.
type partReader struct {
	io.Reader
	tell func()
}

func (r partReader) Read(rest []byte) (int, error) {
	n, err := r.Reader.Read(rest)
	if n > 0 && len(rest)-n > sessionBuffer {
		r.tell()
	}
	return n, err
}

// claimBySession is how a node polls a server, whose first message in a session has its view.
func (c *Cluster) claimBySession(ctx context.Context, address string) claim {
	view, err := c.firstView(ctx, address)
	if err == nil && view.GetConfiguration() == nil {
		err = errors.New("it is a spare")
	}
	if err != nil {
		return claim{err: fmt.Errorf("server %s: %w", address, err)}
	}
	return claim{config: view.Configuration, led: view.Leader != 0}
}

func (c *Cluster) firstView(ctx context.Context, address string) (*pb.View, error) {
	conn, err := c.connect(ctx, address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, closer(conn))()
	if conn, err = c.greet(ctx, address, conn); err != nil {
		return nil, err
	}
	delivery, err := c.readFirstDelivery(bufio.NewReader(conn), nil)
	if answers := delivery.GetAnswers(); len(answers) > 0 && answers[0].GetRefusal() != nil { // The session itself is refused.
		return nil, answers[0].GetRefusal()
	}
	return delivery.GetView(), err
}

func (c *Cluster) readFirstDelivery(in *bufio.Reader, buf []byte) (*pb.Delivery, error) {
	delivery, err := readDelivery(in, buf)
	if err != nil && c.TLS == nil {
		err = fmt.Errorf("%w before it had said anything; if it uses certificates, this node needs its own", err)
	}
	return delivery, err
}

// takeCertificateRefusals removes the refusals that may be about the session's certificate, and returns one. Their calls are for a new
// session, since the certificate on disk may have been renewed, or replaced by one for more shards. The old one would be refused those
// shards, and would end a node that had come to stand for them by another session.
func takeCertificateRefusals(d *pb.Delivery, replaced func() bool) (refusal *pb.Refusal) {
	d.Answers = slices.DeleteFunc(d.Answers, func(a *pb.Answer) bool {
		reason := a.GetRefusal().GetReason()
		taken := reason == pb.Reason_UNAUTHENTICATED || (reason == pb.Reason_FORBIDDEN || reason == pb.Reason_STALE_INCARNATION) && replaced()
		if taken {
			refusal = a.GetRefusal()
		}
		return taken
	})
	return refusal
}

// certificate returns the one of Certs that a new session would show, or nil.
func (c *Cluster) certificate() []byte {
	if c.Certs == "" || c.TLS == nil || c.TLS.GetClientCertificate == nil {
		return nil
	}
	own, err := c.TLS.GetClientCertificate(&tls.CertificateRequestInfo{})
	if err != nil || len(own.Certificate) == 0 {
		return nil
	}
	return own.Certificate[0]
}

// greet makes a connection into a session.
func (c *Cluster) greet(ctx context.Context, address string, conn net.Conn) (_ net.Conn, err error) {
	if c.TLS != nil {
		// gRPC's handshake, since it is gRPC's port.
		conn, _, err = credentials.NewTLS(c.TLS).ClientHandshake(ctx, address, conn)
		if err != nil {
			return nil, err
		}
	}
	_, err = io.WriteString(conn, pb.SessionPreface)
	return conn, err
}

func readDelivery(in io.Reader, buf []byte) (*pb.Delivery, error) {
	payload, err := frame.Read(in, buf)
	if err != nil {
		return nil, err
	}
	delivery := &pb.Delivery{}
	return delivery, codec.Decode(payload, delivery)
}

func closer(conn net.Conn) func() { return func() { conn.Close() } }

// frames are shared by all sessions, so that they stay in the processor's cache.
var frames = sync.Pool{New: func() any { return new([]byte) }}

// open sends what has waited for the handshake.
func (s *session) open(conn net.Conn) {
	s.conn = conn
	if len(s.early) > 0 {
		s.probeAfter(0)
	}
	for _, calls := range s.early {
		s.send(calls)
	}
	s.early = nil
}

func (s *session) send(calls *pb.Calls) {
	if s.conn == nil {
		s.early = append(s.early, calls)
		s.probeAfter(time.Second) // The core is knocking, to draw a reset from a machine that has restarted.
		return
	}
	buf := frames.Get().(*[]byte)
	defer frames.Put(buf)
	var err error
	if *buf, err = frame.AppendMessage((*buf)[:0], calls); err == nil {
		_, err = s.conn.Write(*buf)
	}
	if err != nil {
		s.hangUp() // The reading side reports it.
	}
}
