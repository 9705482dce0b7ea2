package server

import (
	"context"
	"time"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/server/callers"
)

const (
	watchPulse = 500 * time.Millisecond
	// A watcher's opening list comes from one view of the store, which it may hold for this long, besides the time
	// that it waits for its caller's other lists.
	maxListTime = time.Minute
)

// current confirms that this server leads, and returns a host whose store has all that was acknowledged
// before the call, and the revision that it has reached.
func (s *server) current(ctx context.Context) (*host, uint64, error) {
	h := s.host.Load()
	answer, err := s.ask(ctx, replica.Request{Call: &pb.Call{Request: &pb.Call_Status{Status: &pb.StatusRequest{}}}})
	if err == nil && h != s.host.Load() {
		err = errDeposed()
	}
	return h, answer.GetRevision(), err
}

func errDeposed() error {
	return pb.Refuse(pb.Reason_NOT_LEADER, "this server no longer leads").After(retryHint())
}

func (s leaseService) Watch(r *pb.WatchRequest, stream grpc.ServerStreamingServer[pb.WatchResponse]) error {
	if err := s.confine(stream.Context(), r); err != nil {
		return err
	}
	if refusal := (&pb.Call{Request: &pb.Call_ListLeases{ListLeases: &pb.ListLeasesRequest{Prefix: r.Prefix}}}).Validate(); refusal != nil {
		return refusal
	}
	h, latest, err := s.current(stream.Context())
	revision := r.AfterRevision
	switch {
	case err != nil:
		return err
	case revision > latest:
		return pb.Refuse(pb.Reason_INVALID, "revision %d is in the future; the cluster is at %d", revision, latest)
	case revision == 0:
		if revision, err = h.sendHolders(r.Prefix, stream); err != nil {
			return err
		}
	}
	conn, pulse := connOf(stream.Context()), time.NewTicker(watchPulse)
	defer pulse.Stop()
	for due := true; ; {
		next, more, err := h.changesFor(conn, revision, r.Prefix)
		if err != nil {
			return err
		}
		revision = next.Revision
		if due || len(next.Changes) > 0 {
			if err := stream.Send(next); err != nil {
				return err
			}
		}
		select {
		case <-more:
			due = false
		case <-pulse.C:
			conn.Spend(backpressure.RequestCost)
			// A pulse says that the watcher has missed nothing, which only a confirmed leader can know.
			if now, _, err := s.current(stream.Context()); err != nil {
				return err
			} else if now != h {
				return errDeposed()
			}
			due = true
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

// changesFor pays first. Each change wakes every watcher that is waiting for one, and thousands at once would keep the leader's
// pulses from their cores. Those of a caller that is in debt wait here instead, and go on one at a time.
func (h *host) changesFor(conn *callers.Conn, revision uint64, prefix string) (*pb.WatchResponse, <-chan struct{}, error) {
	if err := conn.Pay(backpressure.WakeCost); err != nil {
		return nil, nil, err
	}
	next, more, refusal := h.feed.After(revision, prefix)
	if refusal != nil {
		return nil, nil, refusal
	}
	return next, more, nil
}

// sendHolders sends the opening list, and returns the revision that it stands for.
func (h *host) sendHolders(prefix string, stream grpc.ServerStreamingServer[pb.WatchResponse]) (uint64, error) {
	conn := connOf(stream.Context())
	if err := conn.Pay(backpressure.PageCost); err != nil {
		return 0, err
	}
	view := h.store.View()
	defer view.Close()
	deadline := time.Now().Add(maxListTime)
	expiry := time.AfterFunc(maxListTime, view.Close)
	defer expiry.Stop()
	head, err := state.Head(view)
	for request := (&pb.ListLeasesRequest{Prefix: prefix}); err == nil; {
		var page *pb.ListLeasesResponse
		queued := time.Now()
		conn.Page(func() {
			deadline = deadline.Add(time.Since(queued)) // Or with enough routers, none would ever get to the end.
			expiry.Reset(time.Until(deadline))
			if err = stream.Context().Err(); err == nil {
				page, err = state.ListLeases(view.Paged(pageTime), request)
			}
		})
		if err != nil {
			break
		}
		request.After = page.Next
		held := &pb.WatchResponse{}
		for _, lease := range page.Leases {
			if lease.Token != 0 {
				held.Holders = append(held.Holders, lease)
			}
		}
		if err := stream.Send(held); err != nil || request.After == "" {
			return head.Revision, err
		}
	}
	return 0, pb.Refuse(pb.Reason_OVERLOADED, "the list of holders was cut short: %v", err).After(retryHint())
}
