package client

import (
	"context"
	"net"
	"sync"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/internal/holder"
)

// Fixed windows spare both ends the pings by which gRPC sizes them. A node's messages are a few
// dozen bytes, and a large one bypasses the buffers.
const (
	sessionWindow = 256 << 10
	sessionBuffer = 4 << 10
)

// A session is a stream on a connection of its own, with one goroutine for each direction.
type session struct {
	hangUp context.CancelFunc

	mu     sync.Mutex
	outbox []*pb.Calls // Bounded by the core, which hangs up on a session that does not answer.
	filled chan struct{}
}

func (n *Node) driveSessions(out *holder.Effects) {
	for _, id := range out.Hangups {
		n.sessions[id].hangUp()
		delete(n.sessions, id)
	}
	for _, dial := range out.Dials {
		ctx, cancel := context.WithCancel(n.life)
		s := &session{hangUp: cancel, filled: make(chan struct{}, 1)}
		n.sessions[dial.Session] = s
		go func() {
			err := n.runSession(ctx, dial, s)
			n.step(func(now Instant) { n.core.Broke(now, dial.Session, err) })
		}()
	}
	for _, send := range out.Sends {
		n.sessions[send.Session].post(send.Calls)
	}
}

func (n *Node) runSession(ctx context.Context, dial holder.Dial, s *session) error {
	conn, err := n.cfg.Cluster.connect(ctx, dial.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	n.step(func(now Instant) { n.core.Reached(now, dial.Session) })

	channel, err := n.cfg.Cluster.channel(dial.Address, only(conn),
		grpc.WithStaticStreamWindowSize(sessionWindow), grpc.WithStaticConnWindowSize(sessionWindow),
		grpc.WithReadBufferSize(sessionBuffer), grpc.WithWriteBufferSize(sessionBuffer))
	if err != nil {
		return err
	}
	defer channel.Close()
	stream, err := pb.NewSessionServiceClient(channel).Open(ctx)
	if err != nil {
		return err
	}
	go s.sendAll(ctx, stream)
	for {
		delivery, err := stream.Recv()
		if err != nil {
			return err
		}
		n.step(func(now Instant) { n.core.Delivered(now, dial.Session, delivery) })
	}
}

// only gives a channel one connection and no other: when to dial is for the core to decide.
func only(conn net.Conn) grpc.DialOption {
	unused := make(chan net.Conn, 1)
	unused <- conn
	close(unused)
	return grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
		if conn, ok := <-unused; ok {
			return conn, nil
		}
		return nil, net.ErrClosed
	})
}

func (s *session) post(calls *pb.Calls) {
	s.mu.Lock()
	s.outbox = append(s.outbox, calls)
	s.mu.Unlock()
	select {
	case s.filled <- struct{}{}:
	default:
	}
}

func (s *session) sendAll(ctx context.Context, stream pb.SessionService_OpenClient) {
	var batch []*pb.Calls
	for await(ctx, s.filled) == nil {
		s.mu.Lock()
		batch, s.outbox = s.outbox, batch[:0]
		s.mu.Unlock()
		for _, calls := range batch {
			if stream.Send(calls) != nil {
				return // Recv reports why.
			}
		}
		clear(batch)
	}
}
