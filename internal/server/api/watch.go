package api

import (
	"cmp"
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/process/mailbox"
	"tenure/internal/server/callers"
	"tenure/internal/server/watch"
)

// requireLeader refuses unless this server leads, and has run the same replica all through the call.
func (s *server) requireLeader(ctx context.Context) error {
	before := s.host.Lifetime()
	_, err := s.ask(ctx, replica.Request{Call: &pb.Call{Request: &pb.Call_Status{Status: &pb.StatusRequest{}}}})
	if err == nil && before != s.host.Lifetime() {
		err = pb.Refuse(pb.Reason_NOT_LEADER, "this server no longer leads").After(policy.RetryHint())
	}
	return err
}

// Confirm asks the leader for a read index, in a session of the server's own, which a follower relays as it does any other.
func (s *server) Confirm(ctx context.Context) (uint64, *pb.Refusal) {
	wake := mailbox.NewBell()
	session := s.sessions.open(s.itself, wake.Ring)
	defer s.sessions.close(session)
	if refusal := s.submit(session, replica.Request{Call: pb.CallOf(&pb.ConfirmRequest{}), Arrived: s.host.Now()}); refusal != nil {
		return 0, refusal
	}
	s.host.Ring()
	ctx, cancel := context.WithTimeout(ctx, s.host.Status.Load().CallTimeout+timing.LoopGrace)
	defer cancel()
	answer := await(ctx, session, wake)
	return answer.ReadIndex, answer.GetRefusal()
}

// ownConn is the connection, which carries nothing, to which a server's own calls are charged.
func ownConn(ledger *callers.Ledger) *callers.Conn {
	nowhere, _ := net.Pipe()
	conn := ledger.Enter(nowhere)
	conn.Trust()
	return conn
}

func (s leaseService) Watch(r *pb.WatchRequest, stream grpc.ServerStreamingServer[pb.WatchResponse]) error {
	asked := r.Prefix
	if err := s.confine(stream.Context(), r); err != nil {
		return err
	}
	if refusal := watch.Narrowed(r, asked); refusal != nil {
		return refusal
	}
	if refusal := (&pb.Call{Request: &pb.Call_ListLeases{ListLeases: &pb.ListLeasesRequest{Prefix: r.Prefix}}}).Validate(); refusal != nil {
		return refusal
	}
	hub := s.host.Hub()
	if hub == nil {
		return pb.Refuse(pb.Reason_NOT_LEADER, "this server has no state yet").After(policy.RetryHint())
	}
	err := hub.Serve(stream.Context(), r, &watchStream{server: s.server, stream: stream, conn: connOf(stream.Context())})
	// A watcher that is not packed takes this refusal as final, so only the leader may give it.
	if !r.Packed && pb.RefusalOf(err).GetReason() == pb.Reason_REVISION_GONE {
		return cmp.Or(s.requireLeader(stream.Context()), err)
	}
	return err
}

type watchStream struct {
	server *server
	stream grpc.ServerStream
	conn   *callers.Conn
	last   int // The size of the last message.
}

func (w *watchStream) Connection() any { return w.conn }

func (w *watchStream) Hold(bytes int) { w.conn.Hold(bytes) }

func (w *watchStream) Admit() error { return w.server.requireRight(w.stream.Context(), pb.ByAnyone) }

const (
	// A watcher that keeps a message waiting for this long is taken to be the only one that still needs the message's bytes.
	stuckAfter = 500 * time.Millisecond
	// gRPC takes more messages for a stream while less than this is unsent.
	grpcQuota = 64 << 10
)

// Send sends bytes that many watchers share. It counts them against this caller only once the caller has stopped reading. Otherwise a thousand routers
// that are sent the same page would seem to hold a thousand pages.
func (w *watchStream) Send(parts [][]byte) error {
	message := make(mem.BufferSlice, len(parts))
	for i, part := range parts {
		message[i] = mem.SliceBuffer(part)
	}
	size := message.Len()
	unsent := grpcQuota + w.last + size
	w.last = size
	stuck := time.AfterFunc(stuckAfter, func() { w.conn.Hold(unsent) })
	w.conn.Prepay(size)
	err := w.stream.SendMsg(message)
	if !stuck.Stop() {
		w.conn.Hold(-unsent)
	}
	return err
}
