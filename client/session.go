package client

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"slices"

	"google.golang.org/grpc/credentials"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/holder"
	"tenure/internal/frame"
	"tenure/internal/mailbox"
)

// A node's messages are a few dozen bytes. A large one gets a buffer of its own.
const sessionBuffer = 4 << 10

// A session is a connection of its own, with one goroutine for each direction.
type session struct {
	hangUp context.CancelFunc
	outbox *mailbox.Box[*pb.Calls] // Bounded by the core, which hangs up on a session that does not answer.
}

func (n *Node) driveSessions(out *holder.Effects) {
	for _, id := range out.Hangups {
		n.sessions[id].hangUp()
		delete(n.sessions, id)
	}
	for _, dial := range out.Dials {
		ctx, cancel := context.WithCancel(n.life)
		s := &session{hangUp: cancel, outbox: mailbox.New[*pb.Calls]()}
		n.sessions[dial.Session] = s
		go func() {
			err := n.runSession(ctx, dial, s)
			n.step(func(now Instant) { n.core.Broke(now, dial.Session, err) })
		}()
	}
	for _, send := range out.Sends {
		n.sessions[send.Session].outbox.Put(send.Calls)
	}
}

func (n *Node) runSession(ctx context.Context, dial holder.Dial, s *session) error {
	conn, err := n.cfg.Cluster.connect(ctx, dial.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, closer(conn))()
	n.step(func(now Instant) { n.core.Reached(now, dial.Session) })

	conn, err = n.cfg.Cluster.greet(ctx, dial.Address, conn)
	if err != nil {
		return err
	}
	go s.sendAll(ctx, conn)
	in := bufio.NewReaderSize(conn, sessionBuffer)
	buf := make([]byte, 0, sessionBuffer)
	for greeted := false; ; greeted = true {
		delivery, err := readDelivery(in, buf)
		if err != nil && !greeted && n.cfg.Cluster.TLS == nil {
			return fmt.Errorf("%w before it had said anything; if it uses certificates, this node needs its own", err)
		}
		if err != nil {
			return err
		}
		expired := takeUnauthenticated(delivery)
		n.step(func(now Instant) { n.core.Delivered(now, dial.Session, delivery) })
		if expired != nil {
			return expired
		}
	}
}

// takeUnauthenticated removes the refusals that are about the session's certificate, and returns one. The certificate on
// disk may have been renewed, so their calls are for a new session.
func takeUnauthenticated(d *pb.Delivery) (refusal *pb.Refusal) {
	d.Answers = slices.DeleteFunc(d.Answers, func(a *pb.Answer) bool {
		if a.GetRefusal().GetReason() != pb.Reason_UNAUTHENTICATED {
			return false
		}
		refusal = a.GetRefusal()
		return true
	})
	return refusal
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

func readDelivery(in *bufio.Reader, buf []byte) (*pb.Delivery, error) {
	payload, err := frame.Read(in, buf)
	if err != nil {
		return nil, err
	}
	delivery := &pb.Delivery{}
	return delivery, codec.Decode(payload, delivery)
}

func closer(conn net.Conn) func() { return func() { conn.Close() } }

func (s *session) sendAll(ctx context.Context, conn net.Conn) {
	defer s.hangUp() // The reading side reports it.
	var batch []*pb.Calls
	buf := make([]byte, 0, sessionBuffer)
	for await(ctx, s.outbox.Ready()) == nil {
		batch = s.outbox.TakeAll(batch[:0])
		frames := buf
		var err error
		for i := 0; i < len(batch) && err == nil; i++ {
			frames, err = frame.AppendMessage(frames, batch[i])
		}
		clear(batch)
		if err == nil && len(frames) > 0 {
			_, err = conn.Write(frames)
		}
		if err != nil {
			return
		}
	}
}
