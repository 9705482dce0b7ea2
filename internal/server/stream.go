package server

import (
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/certs"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/mailbox"
	"tenure/internal/server/sessions"
)

// Other nodes' renewals wait while the poller takes in a frame. The largest has room for two million empty
// calls, a second's work; this is twice what a node may have open. A frame with more ends its connection.
const maxCallsInFrame = 1 << 15

// A stream is a node's session, whether gRPC or the poller carries it.
type stream struct {
	*server
	session *session
	caller  *certs.Caller
	shown   *pb.View
	expiry  *time.Timer
}

// openStream calls expire if the stream outlasts the caller's certificate.
func (s *server) openStream(caller *certs.Caller, wake, expire func()) *stream {
	c := &stream{server: s, session: s.sessions.open(wake), caller: caller}
	if caller != nil {
		c.expiry = time.AfterFunc(time.Until(caller.Expires), expire)
	}
	return c
}

func (c *stream) Close() {
	c.sessions.close(c.session)
	if c.expiry != nil {
		c.expiry.Stop()
	}
}

func (c *stream) submit(calls *pb.Calls) {
	now := c.now()
	for _, call := range calls.Calls {
		refusal := may(c.caller, call)
		if refusal == nil {
			refusal = c.inbox.put(replica.Request{Session: c.session.id, Call: call, Arrived: now})
		}
		if refusal != nil {
			answer := c.refused(refusal).Answer()
			answer.Id = call.Id
			c.session.push(replica.Reply{Answer: answer})
		}
	}
}

// Next returns the next *pb.Delivery, or nil.
func (c *stream) Next() (proto.Message, error) {
	d := &pb.Delivery{Credit: c.sessions.credit.Load()}
	if view := c.sessions.view.Load(); view != c.shown {
		d.View = view
		c.shown = view
	}
	if refusal := c.session.take(d); refusal != nil {
		return nil, refusal
	}
	if d.View == nil && len(d.Answers)+len(d.Notices) == 0 {
		return nil, nil
	}
	return d, nil
}

func (c *stream) Receive(payload []byte) error {
	if hasMoreFields(payload, maxCallsInFrame) {
		return errors.New("a frame has too many calls")
	}
	var calls pb.Calls
	err := decodeRequest(payload, &calls)
	if err == nil {
		c.submit(&calls)
	}
	return err
}

// hasMoreFields counts without decoding, and leaves it to the decoder to complain of nonsense.
func hasMoreFields(message []byte, limit int) bool {
	for range limit + 1 {
		_, _, size := protowire.ConsumeField(message)
		if size < 0 {
			return false
		}
		message = message[size:]
	}
	return true
}

func (s *server) openPolled(connection sessions.Connection, proof credentials.AuthInfo) (sessions.Session, error) {
	caller, refusal := s.identify(proof)
	if refusal != nil {
		return nil, refusal
	}
	return s.openStream(caller, connection.Wake, connection.HangUp), nil
}

type sessionService struct {
	pb.UnimplementedSessionServiceServer
	*server
}

func (s sessionService) Open(g grpc.BidiStreamingServer[pb.Calls, pb.Delivery]) error {
	caller, refusal := s.admit(g.Context())
	if refusal != nil {
		return s.refused(refusal)
	}
	wake := mailbox.NewBell()
	ended := make(chan error, 2)
	c := s.openStream(caller, wake.Ring, func() { ended <- errExpired })
	defer c.Close()
	go func() { ended <- c.receiveAll(g) }()
	for {
		d, err := c.Next()
		if d != nil {
			err = g.SendMsg(d)
		}
		if err != nil {
			return err
		}
		select {
		case <-wake:
		case err := <-ended:
			return err
		}
	}
}

func (c *stream) receiveAll(g grpc.BidiStreamingServer[pb.Calls, pb.Delivery]) error {
	for {
		calls, err := g.Recv()
		if errors.Is(err, io.EOF) {
			time.Sleep(timing.CallTimeout + timing.LoopGrace) // The caller has said all, and still wants its answers.
			return nil
		} else if err != nil {
			return err
		}
		c.submit(calls)
		c.inbox.ring()
	}
}
