package main

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// dictate keeps a gRPC session to every running server, and sends the scribe's calls on each. A follower
// relays these and asks again after an election, which it never does for a plain call.
func (s scribe) dictate(ctx context.Context) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for known := 0; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		for _, to := range s.all()[known:] {
			known++
			sessions.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					s.keepSession(ctx, to)
				}
			})
		}
	}
}

// A session matches answers to calls.
type session struct {
	ended   context.Context
	waiting sync.Map // From a call's id to a channel for its answer.
}

// keepSession returns once the session or ctx has ended, and every call is recorded.
func (s scribe) keepSession(ctx context.Context, to *server) {
	life, end := context.WithCancel(context.Background())
	defer end()
	stream, err := pb.NewSessionServiceClient(to.conn).Open(life)
	if err != nil {
		return
	}
	if _, err := stream.Recv(); err != nil {
		return
	}
	open := &session{ended: life}
	go func() {
		defer end()
		open.receive(stream)
	}()
	var calls sync.WaitGroup
	defer calls.Wait()
	for id := uint64(1); cmp.Or(ctx.Err(), life.Err()) == nil; id++ {
		sent, request := s.nextCall(id)
		answer := make(chan *pb.Answer, 1)
		open.waiting.Store(id, answer)
		k := call{who: s.name, server: to.name, session: true, request: request, span: span{start: now()}}
		_ = stream.Send(&pb.Calls{Calls: []*pb.Call{sent}}) // If the stream is broken, receive ends the session.
		calls.Go(func() { note(s.recorder, &s.calls, open.await(k, answer)) })
		time.Sleep(15 * time.Millisecond)
	}
}

// nextCall is a write of a new key or a read, in turn.
func (s scribe) nextCall(id uint64) (*pb.Call, proto.Message) {
	if id%2 == 0 {
		put := s.lease.put(string(newValue()), 0, nil)
		return &pb.Call{Id: id, Request: &pb.Call_Put{Put: put}}, put
	}
	get := &pb.GetMetaRequest{Shard: pick(allShards), Key: pick(keys)}
	return &pb.Call{Id: id, Request: &pb.Call_GetMeta{GetMeta: get}}, get
}

func (s *session) receive(stream pb.SessionService_OpenClient) {
	for delivery, err := stream.Recv(); err == nil; delivery, err = stream.Recv() {
		for _, a := range delivery.Answers {
			if answer, ok := s.waiting.LoadAndDelete(a.Id); ok {
				answer.(chan *pb.Answer) <- a
			}
		}
	}
}

func (s *session) await(k call, answer chan *pb.Answer) call {
	ctx, cancel := context.WithTimeout(s.ended, patience)
	defer cancel()
	select {
	case a := <-answer:
		if k.refusal = a.GetRefusal(); k.refusal == nil && isWrite(k) {
			k.reply = a.GetWrite()
		} else if k.refusal == nil {
			k.reply = a.GetGetMeta()
		}
	case <-ctx.Done():
		k.err = ctx.Err()
	}
	k.end = now()
	return k
}
