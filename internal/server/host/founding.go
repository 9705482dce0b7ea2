package host

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
)

// This file has the steps that an operator asks of one server alone, when there is no working cluster whose log could carry them.

// AcceptRisk tells the replica that an operator accepts the risk that its disk is an old copy.
func (s *Server) AcceptRisk() error {
	return s.prepare(func(h *host, r *replica.Replica) *pb.Refusal {
		r.AcceptRisk(h.Now())
		return nil
	}, func() bool { return true })
}

// Reserve promises this server to a cluster that is about to be founded. It returns once the promise is on disk.
func (s *Server) Reserve(first *pb.Configuration) error {
	return s.prepare(func(_ *host, r *replica.Replica) *pb.Refusal {
		if refusal := membership.RefuseFounder(s.Description()); refusal != nil {
			return refusal
		}
		return r.Reserve(first)
	}, func() bool { return s.dir.Identity().Configuration != nil })
}

// Found creates the first state of the cluster that this server is reserved for. It returns once that state is on disk.
func (s *Server) Found(cluster string) error {
	return s.prepare(func(h *host, r *replica.Replica) *pb.Refusal {
		first, refusal := r.Found(cluster)
		if first != nil {
			h.finish(&ending{founding: first})
		}
		return refusal
	}, func() bool {
		d := s.Status.Load().Description
		return d.Stage != pb.Description_JOINING || !d.Configuration.First()
	})
}

// prepare takes a step on the loop, and waits until durable reports that the step is on disk.
func (s *Server) prepare(take func(*host, *replica.Replica) *pb.Refusal, durable func() bool) error {
	h, taken, timeout := s.host.Load(), make(chan *pb.Refusal, 1), time.After(timing.CallTimeout+timing.LoopGrace)
	h.post(func(r *replica.Replica, _ mono.Instant) { taken <- take(h, r) })
	for poll := (<-chan time.Time)(nil); ; {
		select {
		case refusal := <-taken:
			if refusal != nil {
				return refusal
			}
			poll = time.Tick(2 * time.Millisecond)
		case <-poll:
			if durable() {
				return nil
			}
		case <-timeout:
			return pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "the server's disk has not finished; ask again").After(Policy.RetryHint())
		}
	}
}
