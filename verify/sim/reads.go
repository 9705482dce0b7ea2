package sim

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// read draws any of the reads that travel in sessions.
func (r *run) read() *pb.Call {
	switch dice := r.Rand.IntN(100); {
	case dice < 4: // What a server asks for its readers and watchers.
		return pb.CallOf(&pb.ConfirmRequest{})
	case dice < 40:
		return pb.CallOf(&pb.GetMetaRequest{Shard: r.shard(), Key: r.key()})
	case dice < 50:
		return pb.CallOf(&pb.GetMetaRequest{Shard: r.anyShard(), Key: r.deletableKey()})
	case dice < 65:
		return pb.CallOf(&pb.GetLeaseRequest{Shard: pick(r, r.shard(), r.anyShard())})
	case dice < 80:
		t := r.anyToken()
		return pb.CallOf(&pb.CheckRequest{Shard: pick(r, t.Shard, t.Shard, r.anyShard()), Token: t.Token})
	case dice < 88:
		return pb.CallOf(&pb.ListMetaRequest{Shard: r.anyShard(), Prefix: pick(r, "", "", world.Deletable), After: pick(r, "", r.key(), r.deletableKey()), Limit: r.limit()})
	case dice < 95:
		return pb.CallOf(&pb.ListLeasesRequest{Prefix: r.prefix(), After: pick(r, "", r.anyShard()), Limit: r.limit()})
	}
	return pb.CallOf(&pb.ListNodesRequest{Prefix: pick(r, "", "n"), After: pick(r, "", r.anyNode()), Limit: r.limit()})
}

func (r *run) deletableKey() string { return world.Deletable + pick(r, "x", "y") }
func (r *run) prefix() string       { return pick(r, "", "", "shard", "own") }
func (r *run) limit() uint32        { return pick[uint32](r, 0, 1, 2) }

// anyToken returns one that some node has been told of, live or dead, or zero.
func (r *run) anyToken() world.Tenure {
	if len(r.tokens) == 0 || r.Chance(0.05) {
		return world.Tenure{Shard: r.anyShard()}
	}
	return recent(r, r.tokens)
}

func (r *run) anyNode() string {
	if len(r.callers) > 0 && r.Chance(0.4) {
		return pick(r, r.callers...).name
	}
	return pick(r, r.fleet...).Name
}

// startWatcher follows the holders as a router does, resuming at a different server each time.
func (r *run) startWatcher() {
	prefix := r.prefix()
	var revision uint64
	r.repeat(pick(r, 50*ms, 500*ms), func() {
		next := pick(r, r.Servers...).Watch(prefix, revision)
		if next != nil {
			r.Spec().Watched(prefix, revision, next)
		}
		if next != nil || r.Chance(0.2) {
			revision = next.GetRevision()
		}
	})
}

// steer makes an operator's call about leases, which a relay must not repeat.
func (r *run) steer() {
	since := pick(r, nil, new(r.anyToken().Token)) // A token is a revision, and some are old.
	call := pb.CallOf(&pb.MoveRequest{Shard: r.anyShard(), Node: r.anyNode(), IfNoneSince: since})
	if r.Chance(0.4) {
		call = pb.CallOf(&pb.DrainRequest{Node: r.anyNode(), Undo: r.Chance(0.8), IfNoneSince: since})
	} else if r.Chance(0.3) {
		call = r.revocation()
	}
	r.sendAnywhere(call)
	if r.Chance(0.3) {
		r.sendAnywhere(r.ban(since))
	}
	if r.Chance(0.3) {
		r.sendAnywhere(r.plannedWork(since))
	}
}

// plannedWork drains a zone, or starts or stops rebalancing. No node is ever in the north.
func (r *run) plannedWork(since *uint64) *pb.Call {
	if r.Chance(0.3) {
		return pb.CallOf(&pb.DrainRequest{Zone: pick(r, "east", "north"), Undo: r.Chance(0.8), IfNoneSince: since})
	}
	if r.Chance(0.2) {
		return pb.CallOf(&pb.RebalanceRequest{Mode: pb.RebalanceRequest_STOP, IfNoneSince: since})
	}
	return pb.CallOf(&pb.RebalanceRequest{
		Mode: pick(r, pb.RebalanceRequest_DRY_RUN, pb.RebalanceRequest_ONCE, pb.RebalanceRequest_AUTOMATIC),
		Rate: pick[uint32](r, 0, 1), PreferZone: pick(r, "", "", "east", "north"), IfNoneSince: since,
	})
}

// ban has two operators cut off and pardon each other, and look at the list. No simulated server goes by it.
func (r *run) ban(since *uint64) *pb.Call {
	if r.Chance(0.4) {
		return pb.CallOf(&pb.BansRequest{})
	}
	call := pb.CallOf(&pb.BanRequest{Role: "operator", Name: pick(r, "ann", "bob"), BeforeUnix: pick[int64](r, 0, 1, 2), Undo: r.Chance(0.3), IfNoneSince: since})
	call.Certificate = &pb.Certificate{Role: "operator", Name: pick(r, "ann", "bob"), NotBeforeUnix: pick[int64](r, 1, 2)}
	return call
}

func (r *run) sendAnywhere(call *pb.Call) {
	if s := r.Server(pick(r, r.Config().Servers...).Name); r.Chance(0.3) {
		s.Call(call, func(*pb.Answer) {})
	} else {
		s.Relay(call, func(*pb.Answer) {})
	}
}

// revocation names a shard's present token as a rule.
func (r *run) revocation() *pb.Call {
	shard := r.anyShard()
	present := r.Spec().Lease(shard).Token
	return pb.CallOf(&pb.RevokeRequest{Shard: shard, Token: pick(r, present, present, present, r.anyToken().Token)})
}

// inquire asks a server about the cluster. The answer must be of a configuration that was in force at some
// time during the call.
func (r *run) inquire(s *world.Server) {
	before := r.Config().Number
	isCurrent := func(number uint64) bool { return before <= number && number <= r.Config().Number }
	if r.Chance(0.3) {
		s.Call(pb.CallOf(&pb.AcceptLossRequest{}), func(a *pb.Answer) {
			if a.GetAcceptLoss().GetNodes() != 0 {
				r.Violate(truthful, "%s has accepted a loss, though there was none: {%v}", s, a)
			}
		})
		s.Call(pb.CallOf(&pb.HistoryRequest{}), func(a *pb.Answer) {
			if h := a.GetHistory(); h != nil && !(isCurrent(h.Configurations[len(h.Configurations)-1].Number) && r.isHistory(h.Configurations)) {
				r.Violate(truthful, "%s was asked in configuration %d, and gave the history {%v}", s, before, h)
			}
		})
		return
	}
	s.Call(pb.CallOf(&pb.StatusRequest{}), func(a *pb.Answer) {
		status := a.GetStatus()
		if status == nil {
			return
		}
		same := func(a, b *pb.Server) bool { return proto.Equal(a, b) }
		if !isCurrent(status.Config) || !slices.EqualFunc(status.Servers, r.Configuration(status.Config).Servers, same) || r.LeaderOf(status.Term) != s.Name {
			r.Violate(truthful, "%s was asked in configuration %d, and gave the status {%v}", s, before, status)
		}
	})
}

// isHistory reports whether the configurations were committed, one after the other.
func (r *run) isHistory(configurations []*pb.Configuration) bool {
	for i, c := range configurations {
		if !proto.Equal(c, r.Configuration(configurations[0].Number+uint64(i))) {
			return false
		}
	}
	return true
}
