package main

import (
	"fmt"
	"slices"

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

func (r *record) statuses() []call {
	return where(r.calls, func(c call) bool { _, ok := c.reply.(*pb.StatusResponse); return ok })
}

func oneLeaderATerm(e *evidence, t *tally) {
	terms := groupBy(e.statuses(), func(c call) uint64 { return c.reply.(*pb.StatusResponse).Term })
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
		inOrder(e.statuses(), rank, func(c, before call) { t.expect(rank(c) >= rank(before), before, c) })
	}
}

// needsLeader reports whether a call went to one server, and is of a kind that only a leader may answer.
func needsLeader(c call) bool { return !is[*pb.DescribeRequest](c) && c.server != "" }

// noMajorityNoAnswer: a server that is cut off, outvoted or removed only refuses.
func noMajorityNoAnswer(e *evidence, t *tally) {
	removed := 0
	for _, f := range where(e.faults, func(f fault) bool { return f.silent != nil }) {
		for _, c := range e.calls {
			if c.within(f.span) && needsLeader(c) && slices.Contains(f.silent, c.server) && c.err == nil {
				t.expect(!c.final() || e.mayRelay(f, c), f.name, f.span, c)
				if f.end == never {
					removed++
				}
			}
		}
	}
	t.remark = fmt.Sprint(removed, " at removed servers")
}

// mayRelay reports whether a call was sent on a session to a server that had only just been removed, and had not
// yet called itself retired. Until it hears, it passes on the true leader's answers, as any follower does.
func (e *evidence) mayRelay(f fault, c call) bool {
	return c.session && f.end == never && c.start < f.start+timeLimit && !slices.ContainsFunc(e.calls, func(before call) bool {
		d, _ := before.reply.(*pb.Description)
		return before.server == c.server && before.end < c.start && d.GetStage() == pb.Description_RETIRED
	})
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
