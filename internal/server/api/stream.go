package api

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/network/certs"
	"tenure/internal/process/mailbox"
	"tenure/internal/server/callers"
	"tenure/internal/server/sessions"
)

// maxCallsInFrame bounds how long other nodes' renewals wait while the poller takes in one frame. The largest frame has room for two million empty
// calls, which is a second's work. This bound is twice what a node may have open, and a frame with more ends its connection.
const maxCallsInFrame = 1 << 15

// A stream is a node's session, whether gRPC or the poller carries it.
type stream struct {
	*server
	session *session
	caller  *certs.Caller
	named   bool // A session in plain text has said which node it is.
	shown   *pb.View
	expiry  *time.Timer
	expired atomic.Bool // The certificate has expired. A gRPC stream that is stuck in a send cannot be ended, and still brings calls.
}

// openStream calls expire if the stream outlasts the caller's certificate.
func (s *server) openStream(conn *callers.Conn, caller *certs.Caller, wake, expire func()) *stream {
	c := &stream{server: s, session: s.sessions.open(conn, wake), caller: caller}
	if caller != nil {
		left := time.Until(caller.Expires)
		c.expired.Store(left <= 0)
		c.expiry = time.AfterFunc(left, func() {
			c.expired.Store(true)
			expire()
		})
	}
	return c
}

func (c *stream) Close() {
	c.sessions.close(c.session)
	if c.expiry != nil {
		c.expiry.Stop()
	}
}

func (c *stream) credit() *pb.Credit {
	credit := c.host.Credit.Load()
	if until := mono.Instant(c.session.narrowUntil.Load()); until != 0 && c.host.Now() < until {
		return credit.Within(c.session.window.Load())
	}
	return credit
}

// Next returns the next *pb.Delivery, or nil.
func (c *stream) Next() (proto.Message, error) {
	whole := new(struct {
		delivery pb.Delivery
		answers  [2]*pb.Answer
	})
	d := &whole.delivery
	d.Answers, d.Credit, d.Crowded = whole.answers[:0], c.credit(), c.callers.Crowded()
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

var (
	callsDescriptor = new(pb.Calls).ProtoReflect().Descriptor()
	callsField      = callsDescriptor.Fields().ByName("calls").Number()
	idField         = new(pb.Call).ProtoReflect().Descriptor().Fields().ByName("id").Number()

	errTooManyCalls = pb.Refuse(pb.Reason_INVALID, "a message has more than %d calls", maxCallsInFrame)
)

// Receive takes an encoded pb.Calls, one call at a time.
func (c *stream) Receive(payload []byte) error {
	if refusal := weigh(c.session.tab.Conn(), payload, callsDescriptor); refusal != nil {
		return refusal
	}
	if hasMoreFields(payload, maxCallsInFrame) {
		return errTooManyCalls
	}
	for now := c.host.Now(); len(payload) > 0; {
		number, call, rest, ok := cutField(payload)
		if !ok {
			return errTooManyFields
		}
		if payload = rest; number != callsField {
			continue
		}
		if err := c.receiveCall(call, now); err != nil {
			return err
		}
	}
	return nil
}

// hasMoreFields reports whether a message has more fields than the limit. It does not count those of nested messages.
func hasMoreFields(message []byte, limit int) bool {
	ok := len(message) > 2*limit // A field has two bytes at least.
	for i := 0; ok && i <= limit; i++ {
		_, _, message, ok = cutField(message)
	}
	return ok
}

func (c *stream) receiveCall(encoded []byte, now mono.Instant) error {
	if id, refusal := c.refuseUnread(encoded); refusal != nil {
		c.refuse(id, refusal)
		return nil
	}
	call, err := decodeCall(encoded)
	if err != nil {
		return err
	}
	c.takeName(call)
	forwardedFor := call.Certificate
	refusal := authorize(c.caller, call)
	// A server that has no state forwards its etcd gateway's calls, with their callers' certificates.
	if c.caller != nil && c.caller.Role == certs.Server && forwardedFor != nil {
		call.Certificate = forwardedFor
	}
	if refusal == nil && bansAServer(call.GetBan()) {
		refusal = errBanInSession
	}
	if c.expired.Load() {
		refusal = errExpired
	}
	if refusal == nil {
		c.logIfOperators(call)
		refusal = c.submit(c.session, replica.Request{Call: call, Arrived: now})
	}
	if refusal != nil {
		c.refuse(call.Id, refusal)
	}
	return nil
}

// logIfOperators logs an operator's change before it can take effect. It cannot log the outcome, which goes to a session that may have ended by then.
func (c *stream) logIfOperators(call *pb.Call) {
	if isOperatorAction(call) && !call.Kind().Is(pb.AboutCluster) && call.Validate() == nil {
		conn := c.session.tab.Conn()
		conn.Spend(backpressure.RequestCost)
		c.Log.Info("operator action", "by", nameAt(conn.RemoteAddr(), c.caller), "call", protojson.MarshalOptions{}.Format(call))
	}
}

// refuseUnread refuses a call without decoding it, if the caller's role may never make that kind of request. It also finds the call's id, for the
// refusal. It does not look at a node's calls, since a node may make nearly every call that a session carries.
func (c *stream) refuseUnread(call []byte) (id uint64, refusal *pb.Refusal) {
	if c.caller == nil || c.caller.Role == certs.Node {
		return 0, nil
	}
	for {
		number, _, rest, ok := cutField(call)
		if !ok {
			return id, refusal
		}
		if right, isRequest := rights[number]; isRequest && refusal == nil {
			refusal = c.caller.HasRight(right)
		} else if number == idField {
			id, _ = protowire.ConsumeVarint(call[protowire.SizeTag(idField):])
		}
		call = rest
	}
}

// takeName charges a session in plain text to the first node that it speaks for. An address would not do, since a whole fleet may share one.
func (c *stream) takeName(call *pb.Call) {
	if c.caller != nil || c.named {
		return
	}
	if node, _ := call.Actor(); node != "" && len(node) <= pb.MaxNameBytes {
		c.named = true
		c.session.tab.Conn().Claim(strings.Clone(node))
	}
}

func (c *stream) refuse(id uint64, refusal *pb.Refusal) {
	c.session.tab.Conn().Spend(backpressure.WeightCost)
	answer := c.refusedAt(c.session.tab.Conn(), refusal).Answer()
	answer.Id = id
	c.session.push(replica.Reply{Answer: answer})
}

func (s *server) openPolled(connection sessions.Connection, proof credentials.AuthInfo) (sessions.Session, error) {
	caller, refusal := s.identify(proof)
	switch conn := connection.Account(); {
	case refusal == nil:
		c := s.openStream(conn, caller, connection.Wake, connection.HangUp)
		c.session.write = connection.Flush
		return c, nil
	case s.host.Banned(conn.Certificate()), conn.Unscoped(): // The caller's handshake has succeeded, so only an answer can tell it why it is refused.
		return &turnedAway{connection: connection, refusal: s.refusedAt(conn, refusal)}, nil
	}
	return nil, refusal
}

// turnedAway is a session that tells its caller why it is refused, and hangs up.
type turnedAway struct {
	connection sessions.Connection
	refusal    *pb.Refusal
	told       bool
}

func (t *turnedAway) Receive([]byte) error { return nil }
func (t *turnedAway) Close()               {}

func (t *turnedAway) Next() (proto.Message, error) {
	if t.told {
		return nil, t.refusal
	}
	t.told = true
	t.connection.Wake()
	return &pb.Delivery{Answers: []*pb.Answer{t.refusal.Answer()}}, nil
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
	c := s.openStream(connOf(g.Context()), caller, wake.Ring, func() { ended <- errExpired })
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
		err := g.RecvMsg(receiver(c.Receive))
		if errors.Is(err, io.EOF) {
			time.Sleep(timing.CallTimeout + timing.LoopGrace) // The caller has sent its last call, and still wants its answers.
			return nil
		} else if err != nil {
			return err
		}
		c.host.Ring()
	}
}
