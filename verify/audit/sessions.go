package main

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tenure/api/tenure/v1"
)

// A session is a gRPC stream that matches answers to calls. A follower relays these calls and asks again after
// an election, which it never does for a plain one.
type session struct {
	life    context.Context
	out     chan *pb.Calls
	lastID  atomic.Uint64
	waiting sync.Map // From a call's id to a channel for its arrival.
}

type arrival struct {
	*pb.Answer
	at instant
}

// sessionTo returns the caller's session to a server, and begins to open one if the last has ended.
func (c caller) sessionTo(to *server) *session {
	conn := c.conn(to)
	c.linking.Lock()
	defer c.linking.Unlock()
	if s := c.sessions[to]; s != nil && s.life.Err() == nil {
		return s
	}
	life, end := context.WithCancelCause(context.Background())
	s := &session{life: life, out: make(chan *pb.Calls)}
	c.sessions[to] = s
	go func() { end(s.run(pb.NewSessionServiceClient(conn), c.hear)) }()
	return s
}

func (c caller) hear(n *pb.Notice) {
	note(c.recorder, &c.notices, notice{now(), c.name, n})
	if c.heard != nil {
		c.heard(n)
	}
}

func (s *session) run(service pb.SessionServiceClient, hear func(*pb.Notice)) error {
	stream, err := service.Open(s.life)
	if err != nil {
		return err
	}
	_, err = stream.Recv()
	if err != nil {
		return err
	}
	go s.transmit(stream)
	for {
		delivery, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, a := range delivery.Answers {
			if waiter, ok := s.waiting.LoadAndDelete(a.Id); ok {
				waiter.(chan arrival) <- arrival{a, now()}
			}
		}
		for _, n := range delivery.Notices {
			hear(n)
		}
	}
}

func (s *session) transmit(stream pb.SessionService_OpenClient) {
	for {
		select {
		case calls := <-s.out:
			_ = stream.Send(calls) // If the stream is broken, run ends the session.
		case <-s.life.Done():
			return
		}
	}
}

// exchange sends requests in one message, and returns what came of each.
func (c caller) exchange(to *server, requests ...proto.Message) (calls []call) {
	s, start, message := c.sessionTo(to), now(), &pb.Calls{}
	ctx, cancel := context.WithTimeout(s.life, patience)
	defer cancel()
	var arrivals []chan arrival
	for _, request := range requests {
		sent, arrived := &pb.Call{Id: s.lastID.Add(1), Stamp: c.stamp}, make(chan arrival, 1)
		sent.ProtoReflect().Set(fieldFor(request), protoreflect.ValueOfMessage(request.ProtoReflect()))
		s.waiting.Store(sent.Id, arrived)
		message.Calls, arrivals = append(message.Calls, sent), append(arrivals, arrived)
	}
	select {
	case s.out <- message:
	case <-ctx.Done():
	}
	for i, request := range requests {
		k := call{who: c.name, server: to.Name, session: true, request: request, span: span{start: start}}
		k.await(ctx, arrivals[i])
		calls = append(calls, k)
	}
	return calls
}

// fieldFor returns the field of a Call that carries such a request.
func fieldFor(request proto.Message) protoreflect.FieldDescriptor {
	fields := (*pb.Call)(nil).ProtoReflect().Descriptor().Fields()
	for i := 0; ; i++ {
		if fields.Get(i).Message() == request.ProtoReflect().Descriptor() {
			return fields.Get(i)
		}
	}
}

func (k *call) await(ctx context.Context, arrived chan arrival) {
	select {
	case a := <-arrived:
		k.take(a)
	case <-ctx.Done():
		if len(arrived) > 0 {
			k.take(<-arrived)
		} else {
			k.end, k.err = now(), context.Cause(ctx)
		}
	}
}

func (k *call) take(a arrival) {
	k.end, k.revision, k.refusal = a.at, a.Revision, a.GetRefusal()
	answer := a.ProtoReflect()
	if field := answer.WhichOneof(answer.Descriptor().Oneofs().ByName("response")); field == nil {
		k.reply = emptyReply(k.request)
	} else if k.refusal == nil {
		k.reply = answer.Get(field).Message().Interface()
	}
}
