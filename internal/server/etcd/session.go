package etcd

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
)

// A session numbers the gateway's writes, by which the keyspace knows their copies.
type session struct {
	opening chan struct{} // Held by the one write that is opening it.

	mu   sync.Mutex
	id   uint64   // Zero until it is open.
	next uint64   // Request ids start from zero in each.
	open []uint64 // Those that may be sent again, in order.
}

func newSession() *session { return &session{opening: make(chan struct{}, 1)} }

// begin numbers a request, after opening the session if need be. Unless it fails, end must follow.
func (s *session) begin(ctx context.Context, req *pb.KeyspaceRequest, open func() (uint64, error)) error {
	for !s.number(req) {
		select {
		case s.opening <- struct{}{}:
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
		err := s.ensure(open)
		<-s.opening
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *session) ensure(open func() (uint64, error)) error {
	s.mu.Lock()
	id := s.id
	s.mu.Unlock()
	if id != 0 {
		return nil
	}
	id, err := open()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.id, s.next, s.open = id, 0, nil
	return err
}

func (s *session) number(req *pb.KeyspaceRequest) (ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.id == 0 {
		return false
	}
	s.open = append(s.open, s.next)
	req.Session, req.Sequence, req.SettledBelow = s.id, s.next, s.open[0]
	s.next++
	return true
}

// end says that a request will not be sent again, and whether it found its session gone.
func (s *session) end(req *pb.KeyspaceRequest, gone bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if req.Session != s.id {
		return
	}
	if i, found := slices.BinarySearch(s.open, req.Sequence); found {
		s.open = slices.Delete(s.open, i, i+1)
	}
	if gone {
		s.id = 0
	}
}
