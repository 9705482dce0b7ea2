package main

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// histories returns every list of applied configurations that a server gave.
func (r *record) histories() (lists [][]*pb.Configuration) {
	for _, d := range replies[*pb.Description](r.calls) {
		lists = append(lists, d.History)
	}
	for _, h := range replies[*pb.HistoryResponse](r.calls) {
		lists = append(lists, h.Configurations)
	}
	return lists
}

// lastHistory is the one that was read after the last crash.
func (r *record) lastHistory() (last *pb.HistoryResponse) {
	for _, last = range replies[*pb.HistoryResponse](r.calls) {
	}
	return last
}

func ids(servers []*pb.Server) []uint64 {
	return slices.Sorted(slices.Values(each(servers, (*pb.Server).GetId)))
}

// majorities returns the two sets of voters that must each agree. They are the same unless c is joint.
func majorities(c *pb.Configuration) (before, after []uint64) {
	voters := where(c.Servers, func(s *pb.Server) bool { return s.Role == "voter" })
	return ids(where(voters, func(s *pb.Server) bool { return !c.Joint || !s.Joining })),
		ids(where(voters, func(s *pb.Server) bool { return !c.Joint || !s.Leaving }))
}

// oneSequence: every server means the same by a number, and skips none.
func oneSequence(e *evidence, t *tally) {
	for _, list := range e.histories() {
		for i, c := range list {
			t.expect(proto.Equal(c, e.configurations[c.Number]) && (i == 0 || c.Number == list[i-1].Number+1), c, e.configurations[c.Number])
		}
	}
}

// learnerThenJoint: neighbouring configurations share a whole set of voters, and each new voter was a learner.
func learnerThenJoint(e *evidence, t *tally) {
	list := e.lastHistory().GetConfigurations()
	for i := 1; i < len(list); i++ {
		_, was := majorities(list[i-1])
		is, next := majorities(list[i])
		stranger := slices.ContainsFunc(next, func(id uint64) bool { return !slices.Contains(ids(list[i-1].Servers), id) })
		t.expect(slices.Equal(was, is) && !stranger && len(next) >= 3, list[i-1], list[i])
	}
}

// oneChangeAtATime: each change ends before the next begins, and so every rival request was refused.
func oneChangeAtATime(e *evidence, t *tally) {
	changes := e.lastHistory().GetChanges()
	for i := 1; i < len(changes); i++ {
		t.expect(changes[i-1].EndedAt != 0 && changes[i-1].EndedAt < changes[i].Id, changes[i-1], changes[i])
	}
	rivals := where(e.calls, func(c call) bool { return c.refused(pb.Reason_CHANGE_IN_FLIGHT) })
	t.expect(len(rivals) > 0, "no second request was refused")
	t.remark = fmt.Sprint(len(rivals), " second requests refused")
}

// changesSurvive: each acknowledged reshape or cancel is in the last history, with the voters that were asked for.
func changesSurvive(e *evidence, t *tally) {
	changes := groupBy(e.lastHistory().GetChanges(), (*pb.Change).GetId)
	cancelled := map[uint64]bool{}
	for c, reply := range replies[*pb.CancelResponse](e.calls) {
		id := reply.Change.GetId()
		cancelled[id] = true
		t.expect(len(changes[id]) == 1 && changes[id][0].Phase == pb.Change_CANCELLED, c, changes[id])
	}
	for c, reply := range replies[*pb.ReshapeResponse](e.calls) {
		if id := reply.Change.GetId(); id != 0 {
			asked := slices.Sorted(slices.Values(c.request.(*pb.ReshapeRequest).Voters))
			t.expect(len(changes[id]) == 1 && (cancelled[id] || changes[id][0].Phase == pb.Change_DONE) &&
				slices.Equal(asked, slices.Sorted(slices.Values(each(changes[id][0].To, (*pb.Server).GetAddress)))), c, changes[id])
		}
	}
}

// reshapeAwaitsLinks: newcomers that cannot reach a majority of the old voters stay learners.
func reshapeAwaitsLinks(e *evidence, t *tally) {
	f := e.faultNamed(firewalled)
	during := where(e.statuses, func(c call) bool { return c.within(f.span) })
	accepted := first(e.calls, func(c call) bool { return c.start > f.start && is[*pb.ReshapeRequest](c) && c.reply != nil })
	for c, status := range replies[*pb.StatusResponse](during) {
		if c.start > accepted.end {
			t.expect(status.Change.GetPhase() == pb.Change_CATCHING_UP, c)
		}
	}
}

func oneLeaderATerm(e *evidence, t *tally) {
	terms := groupBy(e.statuses, func(c call) uint64 { return c.reply.(*pb.StatusResponse).Term })
	for _, calls := range terms {
		for c, status := range replies[*pb.StatusResponse](calls) {
			t.expect(c.server == calls[0].server && status.Leader == c.server, calls[0], c)
		}
	}
	t.remark = fmt.Sprint(len(terms), " terms")
}

// statusCurrent: the configuration, the term and the revision never go back.
func statusCurrent(e *evidence, t *tally) {
	type status = pb.StatusResponse
	for _, field := range []func(*status) uint64{(*status).GetConfig, (*status).GetTerm, (*status).GetRevision} {
		rank := func(c call) uint64 { return field(c.reply.(*status)) }
		inOrder(e.statuses, rank, func(c, before call) { t.expect(rank(c) >= rank(before), before, c) })
	}
}

// needsLeader reports whether a call went to one server, and is of a kind that only a leader may answer.
func needsLeader(c call) bool { return !is[*pb.DescribeRequest](c) && c.server != "" }

// noMajorityNoAnswer: a server that is cut off, outvoted or removed only refuses.
func noMajorityNoAnswer(e *evidence, t *tally) {
	removed, relayed, latest := 0, 0, time.Duration(0)
	for _, f := range where(e.faults, func(f fault) bool { return f.silent != nil }) {
		for _, c := range e.calls {
			if c.within(f.span) && needsLeader(c) && slices.Contains(f.silent, c.server) && c.err == nil {
				t.expect(!c.final() || e.mayRelay(f, c), f.name, f.span, c)
				if f.end == never {
					removed++
				}
				if c.final() && f.end == never {
					relayed, latest = relayed+1, max(latest, c.start-f.start)
				}
			}
		}
	}
	t.remark = fmt.Sprintf("%d at removed servers; %d relayed, the last after %v", removed, relayed, latest.Round(time.Millisecond))
}

// gossipRound is how often servers are told the news, that of their removal included.
const gossipRound = 50 * time.Millisecond

// mayRelay reports whether a call was sent on a session to a server that had only just been removed: it had not
// yet called itself retired, and the round of gossip that tells it had not been sent and had a round to arrive.
// Until it hears, it passes on the true leader's answers, as any follower does.
func (e *evidence) mayRelay(f fault, c call) bool {
	stalls := where(e.faults, func(f fault) bool { return f.ownTime })
	return c.session && f.end == never && uncovered(span{f.start, c.start}, stalls) < 2*gossipRound &&
		!slices.ContainsFunc(e.calls, func(before call) bool {
			d, _ := before.reply.(*pb.Description)
			return before.server == c.server && before.end < c.start && d.GetStage() == pb.Description_RETIRED
		})
}

// relayedAnswersCurrent: whichever server an answer on a session comes through, it is from a leader that has
// reached every revision that anybody had been told of.
func relayedAnswersCurrent(e *evidence, t *tally) {
	rank := func(c call) uint64 {
		if reply, ok := c.reply.(interface{ GetRevision() uint64 }); ok {
			return max(c.revision, reply.GetRevision())
		}
		return c.revision
	}
	inOrder(where(e.calls, func(c call) bool { return c.final() && needsLeader(c) && rank(c) != 0 }), rank, func(c, before call) {
		if c.revision != 0 {
			t.expect(c.revision >= rank(before), before, rank(before), c, c.revision)
		}
	})
}

// stateFileCurrent: within a second of any caller hearing of a configuration, each running node has its servers on
// disk, or those of a later one.
func stateFileCurrent(e *evidence, t *tally) {
	known := map[uint64]instant{} // When each number, or a higher one, was first reported.
	for c, status := range replies[*pb.StatusResponse](e.statuses) {
		for n := status.Config; n > 0 && (known[n] == 0 || c.end < known[n]); n-- {
			known[n] = c.end
		}
	}
	lists, notBefore := map[uint64][]string{}, map[uint64]instant{}
	for n, c := range e.configurations {
		lists[n] = slices.Compact(slices.Sorted(slices.Values(each(c.Servers, (*pb.Server).GetAddress))))
		for c, status := range replies[*pb.StatusResponse](e.statuses) {
			if status.Config < n {
				notBefore[n] = c.start
			}
		}
	}
	var longest time.Duration
	for _, l := range e.listings {
		var has uint64
		for n, list := range lists {
			if n > has && notBefore[n] < l.at+time.Second && slices.Equal(list, l.servers) { // Not one that is still to come.
				has = n
			}
		}
		var behind time.Duration
		if since, ok := known[has+1]; ok && since < l.at {
			behind = e.charged(span{max(since, e.loaded.start), l.at})
		}
		t.expect(behind <= time.Second, fmt.Sprintf("%.4f %s had %v, %v after configuration %d", l.at.Seconds(), l.node, l.servers, behind, has+1))
		longest = max(longest, behind)
	}
	t.remark = fmt.Sprint("longest ", longest.Round(time.Millisecond))
}

// neverTwoMajorities: while old and new servers are parted in the middle of a change, at most one side serves.
func neverTwoMajorities(e *evidence, t *tally) {
	for _, f := range where(e.faults, func(f fault) bool { return f.side != nil }) {
		served := where(e.calls, func(c call) bool { return c.within(f.span) && needsLeader(c) && c.final() })
		sides := groupBy(served, func(c call) bool { return slices.Contains(f.side, c.server) })
		t.expect(len(sides) < 2, f.name, sides[false][:min(1, len(sides[false]))], sides[true][:min(1, len(sides[true]))])
		t.remark += fmt.Sprintf("[old %d, new %d] ", len(sides[false]), len(sides[true]))
	}
}

// removedDisturbsNobody: a removed server that never heard of it does not raise the term. A busy machine can
// cause an election too, so one counts only if the removed server has reached its term.
func removedDisturbsNobody(e *evidence, t *tally) {
	f := e.faultNamed(unawareReturns)
	during := where(e.calls, func(c call) bool { return c.within(f.span) })
	var before, after uint64
	for c, status := range replies[*pb.StatusResponse](e.calls) {
		if c.end < f.start {
			before = max(before, status.Term)
		} else if c.start < f.end {
			after = max(after, status.Term)
		}
	}
	for c, d := range replies[*pb.Description](during) {
		if slices.Contains(f.silent, c.server) {
			t.expect(d.Term <= before, "the cluster's term was", before, c)
		}
	}
	t.remark = fmt.Sprintf("term %d before and %d after", before, after)
}

// lostDiskNewID: a wiped or rolled-back server is never again a member under its old id.
func lostDiskNewID(e *evidence, t *tally) {
	for _, f := range where(e.faults, func(f fault) bool { return f.deadID != 0 }) {
		for c, d := range replies[*pb.Description](e.calls) {
			if c.within(f.span) && c.server == f.wiped {
				t.expect(d.Server.GetId() != f.deadID || d.Stage != pb.Description_MEMBER, c)
			}
		}
	}
}
