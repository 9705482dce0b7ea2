package replicated

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/sim/world"
)

// A session is a process that leaves every decision to package holder, as one on the Go client does.
type session struct {
	*world.Node
	node      *node
	canvassed []string // The shards that the world is about to ask for, in order.
	waiting   map[*holder.Op]func()
}

func startSession(n *node, generation uint64) *session {
	cfg := holder.Config{Name: n.name, Zone: n.name, Known: n.Config(), Stamp: n.stamp, TTL: n.ttl, Positions: true, Generation: generation}
	if n.failsafe {
		cfg.Berth, cfg.PeerAddress = uint64(1+slices.Index(n.nodes, n)), n.name
	}
	s := &session{Node: n.StartNode(cfg, pick[int64](n.run, -world.MaxDrift, 0, world.MaxDrift)), node: n, waiting: map[*holder.Op]func(){}}
	s.Application, n.sessions[s.Node] = s, s
	return s
}

func (r *run) flushed(n *world.Node, fx *holder.Effects) {
	s := r.sessions[n]
	if s == nil {
		return
	}
	s.canvassed = fx.Canvass
	for _, op := range fx.Finished {
		if then := s.waiting[op]; then != nil && op.Err == nil && op.Answer != nil && op.Answer.GetRefusal() == nil {
			r.After(0, then)
		}
		delete(s.waiting, op)
	}
}

// Asked takes the next shard of a canvass.
func (s *session) Asked(_ *world.Node, vacant bool) {
	s.node.replicaOf(s.canvassed[0]).asked(s, vacant)
	s.canvassed = s.canvassed[1:]
}

// Told takes a change of a lease.
func (s *session) Told(_ *world.Node, event holder.LeaseEvent) {
	if s.node.process == s {
		s.node.replicaOf(event.Shard).told(event)
	}
}

func (s *session) stand(candidacies []*pb.Candidacy, withdrawn []string, then func()) {
	s.Do(func(h *holder.Node, now mono.Instant) { s.waiting[h.Stand(now, candidacies, withdrawn)] = then })
}

func (s *session) restarted(shard string, noted func()) {
	s.Do(func(h *holder.Node, now mono.Instant) {
		h.Restarted(now, []string{shard})
		noted()
	})
}

func (s *session) answer(shard string, r holder.Reading) {
	s.Do(func(h *holder.Node, _ mono.Instant) { h.Answer(shard, r) })
}

func (s *session) hung(shard string) { s.Do(func(h *holder.Node, _ mono.Instant) { h.Hung(shard) }) }

func (s *session) release(_ string, token uint64, last *holder.Reading, why pb.ReleaseRequest_Why, then func()) {
	s.Do(func(h *holder.Node, now mono.Instant) {
		if last != nil {
			h.TellLast(holder.Token(token), *last)
		}
		s.waiting[h.ReleaseAs(now, holder.Token(token), why)] = then
	})
}

func (s *session) submit(request proto.Message, then func()) {
	s.Do(func(h *holder.Node, now mono.Instant) {
		op := &holder.Op{Call: pb.CallOf(request)}
		s.waiting[op] = then
		h.Submit(now, op)
	})
}

func (s *session) withdrawAll() { s.Do((*holder.Node).WithdrawAll) }
func (s *session) close()       { s.Do((*holder.Node).Close) }

// Kill saves the stamp first.
func (s *session) Kill() {
	s.Do(func(h *holder.Node, _ mono.Instant) { s.node.stamp = h.Stamp() })
	s.Node.Kill()
}

func (s *session) acts(token uint64) bool { return s.ActsOn(token) }

func (s *session) setLinks(up, down world.Link) {
	for _, server := range s.node.Servers {
		*s.To(&server.Machine), *server.To(&s.Machine) = up, down
	}
}
