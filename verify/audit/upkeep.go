package main

import (
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
)

const (
	deadAfter, restTime = 2 * time.Second, 7 * time.Second

	lostForGood   = "kill -9 a voter for good, beside named spares"
	oneBuildIsOld = "ask for an upgrade while a voter has the old build"
)

// upkeepChecks judge what only a run with a next build plays.
var upkeepChecks = []check{
	newCheck("only-dead-are-replaced", onlyDeadAreReplaced, forgeLiveVoterReplaced, forgeHastyHealing),
	newCheck("dead-are-replaced", deadAreReplaced, forgeNoHealing),
	newCheck("healing-rests", healingRests, forgeNoRest),
	newCheck("upgrade-needs-all", upgradeNeedsAll, forgeHastyUpgrade, forgeUnaskedUpgrade),
	newCheck("upgrade-survives", upgradeSurvives, forgeLostUpgrade),
}

// loseVoters names three spares, cuts off a voter from the leader alone, and then loses that voter and the leader in turn.
func (s *script) loseVoters() {
	s.kill(without(s.running(), s.voters...)...)
	spares := s.spares(3)
	s.operator.persist(&pb.SetSparesRequest{Spares: addresses(spares), DeadAfter: durationpb.New(deadAfter), AtMostEvery: durationpb.New(restTime)})
	s.cutOneLink()
	_, followers := s.roles()
	s.lose(followers[0], spares)
	leader, _ := s.roles()
	s.lose(leader, spares)
	s.operator.persist(&pb.SetSparesRequest{Off: true})
}

func (s *script) lose(victim *server, spares []*server) {
	s.during(fault{name: lostForGood, absent: names(victim), renewing: true}, 0, func() { s.kill(victim) }, func() {
		s.await("a dead voter to be replaced", func() bool {
			members := each(s.status().GetServers(), (*pb.Server).GetName)
			s.voters = where(s.all(), func(one *server) bool {
				return slices.Contains(members, one.Name) && (slices.Contains(s.voters, one) || slices.Contains(spares, one))
			})
			return !slices.Contains(members, victim.Name)
		})
		s.settle()
	})
}

// upgrade restarts each voter on the next build, but one on the old at first, and kills the leader as the version is raised.
func (s *script) upgrade() {
	request := &pb.UpgradeRequest{Version: s.status().GetVersion() + 1}
	s.switchBuild(s.voters[0], *program)
	for _, voter := range s.voters[1:] {
		s.switchBuild(voter, *next)
	}
	s.during(fault{name: oneBuildIsOld}, 0, func() { s.operator.persist(request) }, func() {})
	s.switchBuild(s.voters[0], *next)
	s.kill(without(s.running(), s.voters...)...)

	leader, _ := s.roles()
	go s.operator.send(leader, request)
	time.Sleep(time.Duration(s.rand.Int64N(int64(3 * time.Millisecond))))
	s.crash(fault{name: "kill -9 the leader as it upgrades"}, calmTime, leader)
	s.await("the upgrade", func() bool { return s.operator.persist(request).reply != nil })
	time.Sleep(calmTime)
}

func (s *script) switchBuild(voter *server, build string) {
	voter.builds = []string{build}
	s.during(fault{name: "SIGTERM a voter, and start " + build, absent: names(voter), renewing: true}, 0,
		func() { s.end(syscall.SIGTERM, voter) }, func() { s.restart(voter) })
	s.settle()
	time.Sleep(calmTime)
}

// A healing is a change that the leader began with a named spare, at some moment within the span.
type healing struct {
	span
	*pb.Change
}

func (e *evidence) healings() (all []healing) {
	for _, change := range where(e.lastHistory().GetChanges(), func(c *pb.Change) bool { return len(c.Spares) > 0 }) {
		h := healing{span{0, never}, change}
		for c, status := range replies[*pb.StatusResponse](e.statuses) {
			if status.Config < change.Id {
				h.start = max(h.start, c.start)
			} else {
				h.end = min(h.end, c.end)
			}
		}
		all = append(all, h)
	}
	return all
}

// replaces reports whether the change swaps the victim of the loss, and no other voter, for the spare that it names.
func (h healing) replaces(loss fault) bool {
	only := func(among, notIn []*pb.Server) []*pb.Server {
		return where(among, func(s *pb.Server) bool { return !slices.Contains(ids(notIn), s.Id) })
	}
	out, in := only(h.From, h.To), only(h.To, h.From)
	return len(out) == 1 && len(in) == 1 && out[0].Name == loss.absent[0] && slices.Contains(h.Spares, in[0].Address)
}

func isLoss(f fault) bool { return f.name == lostForGood && f.absent != nil }

// onlyDeadAreReplaced: the leader removes no voter that runs, or before its time. It may last have been heard a little before it died.
func onlyDeadAreReplaced(e *evidence, t *tally) {
	for _, h := range e.healings() {
		t.expect(slices.ContainsFunc(where(e.faults, isLoss), func(f fault) bool {
			return h.replaces(f) && h.end >= f.start+deadAfter-2*gossipRound
		}), h.Change, h.span)
	}
}

// deadAreReplaced: no document gives a bound, so this allows the longer of the two waits, and the time limit.
func deadAreReplaced(e *evidence, t *tally) {
	for _, f := range where(e.faults, isLoss) {
		done := slices.ContainsFunc(e.healings(), func(h healing) bool { return h.replaces(f) && h.Phase == pb.Change_DONE })
		t.expect(done && e.charged(f.span) <= max(deadAfter, restTime)+timeLimit, f.absent, f.span)
		t.remark += e.charged(f.span).Round(time.Millisecond).String() + " "
	}
}

// healingRests: replacements begin no more often than the operator allows, though the leader changes.
func healingRests(e *evidence, t *tally) {
	all := e.healings()
	for i := 1; i < len(all); i++ {
		t.expect(all[i].end-all[i-1].start >= restTime, all[i-1].Change, all[i-1].span, all[i].Change, all[i].span)
	}
}

// upgradeNeedsAll: an upgrade is refused while a voter lacks the version, which rises only once it is asked for after that.
func upgradeNeedsAll(e *evidence, t *tally) {
	mixed, asked := e.faultNamed(oneBuildIsOld), never
	for _, c := range where(e.calls, is[*pb.UpgradeRequest]) {
		if c.start > mixed.end {
			asked = min(asked, c.start)
		} else {
			t.expect(c.reply == nil, c)
		}
	}
	for c, status := range replies[*pb.StatusResponse](e.statuses) {
		if c.end < asked {
			t.expect(status.Version == e.statuses[0].reply.(*pb.StatusResponse).Version, e.statuses[0], c)
		}
	}
}

// upgradeSurvives: nobody is told of an earlier version than anybody has been.
func upgradeSurvives(e *evidence, t *tally) {
	version := func(c call) uint64 { return uint64(c.reply.(interface{ GetVersion() uint32 }).GetVersion()) }
	told := where(e.calls, func(c call) bool { return c.reply != nil && (is[*pb.StatusRequest](c) || is[*pb.UpgradeRequest](c)) })
	inOrder(told, version, func(c, before call) { t.expect(version(c) >= version(before), before, c) })
}

func forgeLiveVoterReplaced(e *evidence) { first(e.faults, isLoss).absent = []string{"another"} }

func forgeHastyHealing(e *evidence) {
	first(e.faults, isLoss).start = e.healings()[0].end - deadAfter/2
}

func forgeNoHealing(e *evidence) {
	e.faults = append(e.faults, fault{name: lostForGood, absent: []string{"another"}})
}

func forgeNoRest(e *evidence) {
	all := e.healings()
	e.add(all[0].start+restTime/2, "s1", &pb.StatusRequest{}, &pb.StatusResponse{Config: all[1].Id})
}

func forgeHastyUpgrade(e *evidence) {
	e.add(e.faultNamed(oneBuildIsOld).start, "s1", &pb.UpgradeRequest{}, &pb.UpgradeResponse{})
}

func forgeUnaskedUpgrade(e *evidence) {
	e.add(e.faultNamed(oneBuildIsOld).end, "s1", &pb.StatusRequest{}, &pb.StatusResponse{Version: 1 << 30})
}

func forgeLostUpgrade(e *evidence) {
	e.add(e.afterwards(), "s1", &pb.StatusRequest{}, e.statuses[0].reply)
}
