package election

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

const (
	none      = wire.Gossip_CLAIM_UNSPECIFIED
	follower  = wire.Gossip_FOLLOWER
	electable = wire.Gossip_ELECTABLE
	candidate = wire.Gossip_CANDIDATE
	leader    = wire.Gossip_LEADER
)

// A bench is one server's Judge, and a view that the test changes by hand.
type bench struct {
	*testing.T
	Judge
	View
	Decision
	idle map[uint64]bool // Leaders that finish nothing.
}

// newBench has healthy servers 1, 2... with the given claims, in term 5, as one of them sees them.
func newBench(t *testing.T, self uint64, claims ...wire.Gossip_Claim) *bench {
	b := &bench{T: t, idle: map[uint64]bool{}}
	b.Applied = &pb.Configuration{}
	b.Known = b.Applied
	b.Stall = timing.Stall
	for i, claim := range claims {
		id := uint64(i + 1)
		b.Applied.Servers = append(b.Applied.Servers, &pb.Server{Id: id, Role: pb.Voter})
		b.Servers = append(b.Servers, Health{ID: id, Timeout: timing.ElectionTimeout, InTouch: true, Willing: true, Claim: claim, Term: 5})
	}
	b.Servers[0], b.Servers[self-1] = b.Servers[self-1], b.Servers[0]
	b.run(timing.Tick)
	return b
}

func (b *bench) of(id uint64) *Health {
	return &b.Servers[slices.IndexFunc(b.Servers, func(h Health) bool { return h.ID == id })]
}

func (b *bench) lose(id uint64) {
	b.of(id).Silence = membership.Forever
	b.of(id).InTouch = false
}

func (b *bench) step(passed, ran time.Duration) {
	b.Now = b.Now.Add(passed)
	for i, h := range b.Servers {
		if h.Claim == leader && !b.idle[h.ID] {
			b.Servers[i].DoneAsOf = b.Now
		}
	}
	v := b.View
	v.Servers = slices.Clone(v.Servers)
	b.Decision = b.Decide(v, ran)
}

func (b *bench) run(d time.Duration) {
	for range d / timing.Tick {
		b.step(timing.Tick, timing.Tick)
	}
}

// untilAccusation returns how long it took, or Forever.
func (b *bench) untilAccusation() time.Duration {
	for took := timing.Tick; took < time.Minute; took += timing.Tick {
		if b.run(timing.Tick); b.Accused != nobody {
			return took
		}
	}
	return membership.Forever
}

func (b *bench) wantAccusationAfter(want time.Duration) {
	b.Helper()
	if took := b.untilAccusation(); took < want || took-want > 2*timing.Tick {
		b.Fatalf("the accusation came after %v, and should have after %v", took, want)
	}
}

func (b *bench) want(d Decision) {
	b.Helper()
	if b.run(timing.Tick); b.Decision != d {
		b.Fatalf("it decided %+v, and should have %+v", b.Decision, d)
	}
}

func TestASilentLeaderIsReplacedByTheFirstInTurn(t *testing.T) {
	b := newBench(t, 2, leader, none, follower)
	b.want(Decision{Claim: follower, Backed: 1})
	b.lose(1)
	b.want(Decision{Claim: none, Accused: 1}) // The other is still content.
	b.of(3).Claim = electable
	b.want(Decision{Claim: electable, Backed: 2, PreVote: 6})
	b.of(3).PreVote = 6
	b.want(Decision{Claim: electable, Backed: 2, PreVote: 6, Campaign: 6})
}

func TestALeaderThatRestartsGoesLastAndOneThatHandsOverDoesNot(t *testing.T) {
	b := newBench(t, 3, leader, electable, none)
	b.of(1).Claim = electable
	b.want(Decision{Claim: electable, Backed: 2, PreVote: 6, Accused: 1})

	b = newBench(t, 3, leader, candidate, none)
	b.of(1).Claim = electable
	b.of(1).Term = 6
	b.of(2).Term = 6
	b.want(Decision{Claim: electable, Backed: 2, PreVote: 6})
}

func TestALongerLogComesBeforeTheTurns(t *testing.T) {
	b := newBench(t, 1, none, electable, none)
	b.lose(3)
	b.of(2).Willing = false
	b.want(Decision{Claim: none, Backed: 2, PreVote: 6})
}

func TestALeavingServerGoesLast(t *testing.T) {
	b := newBench(t, 3, electable, electable, none)
	b.of(1).Leaving = true
	b.want(Decision{Claim: electable, Backed: 2, PreVote: 6})
}

func TestAnIdleLeaderIsAccusedUnlessDisksExplainIt(t *testing.T) {
	for _, c := range []struct {
		delays [3]time.Duration
		want   time.Duration
	}{
		{[3]time.Duration{}, timing.Stall},
		{[3]time.Duration{time.Hour, 0, 0}, timing.Stall},
		{[3]time.Duration{0, 0, time.Hour}, timing.Stall},
		{[3]time.Duration{time.Second, time.Second, 0}, timing.Stall + 4*time.Second},
	} {
		b := newBench(t, 3, leader, follower, none)
		for i, delay := range c.delays {
			b.of(uint64(i + 1)).Delay = delay
		}
		b.idle[1] = true
		b.wantAccusationAfter(c.want)
	}
}

func TestALeaderThatFallsEverFurtherBehindIsAccused(t *testing.T) {
	b := newBench(t, 3, leader, follower, none)
	b.idle[1] = true
	for b.Accused == nobody {
		b.of(1).DoneAsOf = b.of(1).DoneAsOf.Add(timing.Tick / 2)
		if b.run(timing.Tick); b.Now.Sub(0) > timing.Promise {
			t.Fatal("it still leads")
		}
	}
}

func TestTimeInWhichWeDidNotRunIsHeldAgainstNobody(t *testing.T) {
	b := newBench(t, 3, leader, follower, none)
	b.idle[1] = true
	if b.step(time.Minute, timing.Tick); b.Accused != nobody {
		t.Fatal("it accused on waking")
	}
	b.wantAccusationAfter(timing.Stall - timing.Tick)
}

func TestOneAccuserDeposesNobody(t *testing.T) {
	b := newBench(t, 2, leader, none, follower)
	b.idle[1] = true
	b.wantAccusationAfter(timing.Stall)
	b.want(Decision{Claim: electable, Backed: 2, PreVote: 6})
	b.idle[1] = false
	b.want(Decision{Claim: follower, Backed: 1})
}

// Otherwise a follower with a bad link would be slow to notice, once it is mended, that the leader has failed.
func TestALeaderThatKeepsItsTermDoublesNothing(t *testing.T) {
	b := newBench(t, 2, leader, none, follower)
	for range 4 {
		b.idle[1] = true
		b.wantAccusationAfter(timing.Stall)
		b.idle[1] = false
		b.run(2 * timing.Tick)
	}
}

// A server that had been stuck for long as a follower is not given the whole limit again.
func TestALeaderIsJudgedByTheAgeOfItsOldestWork(t *testing.T) {
	b := newBench(t, 3, electable, electable, none)
	b.of(2).Delay = time.Second
	b.of(3).Delay = time.Second
	b.idle[1] = true
	b.of(1).Claim = leader
	b.of(1).DoneAsOf = b.Now.Add(-time.Minute)
	b.wantAccusationAfter(timing.Stall - timing.Tick)
}

func TestAnAccusedServerWaitsForOthersToComeForward(t *testing.T) {
	b := newBench(t, 3, electable, leader, none)
	b.accuse(b.View, *b.of(1))
	b.of(3).Willing = false
	b.run(time.Second)
	b.lose(2)
	b.want(Decision{Accused: 2})
	b.run(timing.Stall / benchedFor)
	b.want(Decision{Backed: 1, PreVote: 6})
}

func TestAServerThatLosesLargePacketsWaitsForOthersToComeForward(t *testing.T) {
	b := newBench(t, 3, electable, leader, none)
	b.of(1).Choked = true
	b.of(3).Willing = false
	b.run(time.Second)
	b.lose(2)
	b.want(Decision{Accused: 2})
	b.run(timing.Stall / benchedFor)
	b.want(Decision{Backed: 1, PreVote: 6})
}

func TestSilencesEarnAnIdleLeaderNoTime(t *testing.T) {
	b := newBench(t, 3, leader, follower, none)
	for range 4 {
		b.of(1).Silence = time.Minute
		b.wantAccusationAfter(timing.Tick)
		b.of(1).Silence = 0
		b.of(1).Term++
		b.run(2 * timing.Tick)
	}
	if b.doublings() != 3 {
		t.Errorf("the limit on silence has been doubled %d times", b.doublings())
	}
	b.idle[1] = true
	b.wantAccusationAfter(timing.Stall)
}

func TestAWholeMinorityIsTriedBeforeAnyDoubling(t *testing.T) {
	b := newBench(t, 7, electable, electable, electable, electable, electable, electable, none)
	for _, doublings := range []int{0, 0, 0, 0, 1} {
		b.wantAccusationAfter(timing.Stall << doublings)
	}
}

func TestAVoterHoldsToItsCandidate(t *testing.T) {
	b := newBench(t, 3, electable, candidate, none)
	b.Vote = 2
	b.want(Decision{Claim: electable, Backed: 2, PreVote: 5})
	b.wantAccusationAfter(timing.Stall - timing.Tick)
	b.want(Decision{Claim: electable, Backed: 1, PreVote: 6})
}

func TestTheOnlyServerThatCouldLeadIsWaitedFor(t *testing.T) {
	b := newBench(t, 3, none, candidate, none)
	b.of(3).Willing = false
	b.wantAccusationAfter(membership.Forever)
}

func TestACandidateStandsAgainOnlyAfterASplitVote(t *testing.T) {
	b := newBench(t, 1, candidate, none, none)
	b.Vote = 1
	b.of(2).PreVote = 5
	b.of(3).PreVote = 6
	b.want(Decision{Claim: candidate, Backed: 1, PreVote: 5})
	b.lose(2)
	b.want(Decision{Claim: candidate, Backed: 1, PreVote: 5, Campaign: 6})
	b.of(1).Term = 6
	b.of(3).PreVote = 7
	b.want(Decision{Claim: candidate, Backed: 1, PreVote: 6})
}

func TestALeaderWithoutAMajorityStepsDown(t *testing.T) {
	b := newBench(t, 1, leader, follower, follower)
	b.lose(2)
	b.run(time.Second)
	b.lose(3)
	b.run(timing.QuorumGrace - timing.Tick)
	b.want(Decision{Claim: leader, Backed: 1})
	b.want(Decision{Claim: leader, Backed: 1, StepDown: true})
}

func TestTheLimitsDoubleWhenSuccessorsDoNoBetterAndComeDownAgain(t *testing.T) {
	b := newBench(t, 3, electable, electable, electable)
	for _, doublings := range []int{0, 0, 1} {
		b.wantAccusationAfter(timing.Stall << doublings)
	}
	b.wantAccusationAfter(timing.Stall << 2) // Each has now been accused before, but there is nobody else to wait for.
	b.of(2).Claim = none
	for _, doublings := range []int{3, 4} { // They sit on the bench first, in case that one comes forward.
		limit := timing.Stall << doublings
		b.wantAccusationAfter(limit + limit/benchedFor)
	}
	b.of(1).Claim = leader
	b.of(1).Term = 6
	b.run(time.Minute)
	b.idle[1] = true
	b.wantAccusationAfter(timing.Stall)
}

func TestLeadersThatCloseTheirConnectionsDoubleNothing(t *testing.T) {
	b := newBench(t, 5, electable, electable, electable, electable, none)
	for id := range uint64(4) {
		sound := *b.of(id + 1)
		b.lose(id + 1)
		b.wantAccusationAfter(timing.Tick)
		*b.of(id + 1) = sound
	}
	b.wantAccusationAfter(timing.Stall - timing.Tick)
}

// The argument that an election ends needs all to agree on who is first, once they have heard each other.
func TestJudgesThatHaveHeardEachOtherBackTheSameServer(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var benches []*bench
		for id := range uint64(5) {
			b := newBench(t, id+1, electable, electable, electable, electable, electable)
			for range random.IntN(4) {
				b.accuse(b.View, *b.of(1 + random.Uint64N(5)))
			}
			benches = append(benches, b)
		}
		for _, b := range benches {
			for _, other := range benches {
				for id, turn := range other.turns {
					b.Hear(id, turn)
				}
			}
			if b.run(timing.Stall / 2); b.Backed != benches[0].Backed {
				t.Fatalf("seed %d: one backs %d, and another %d", seed, benches[0].Backed, b.Backed)
			}
		}
	}
}

// Server 3 has been accused before, and is now the only one that could lead.
func TestNobodyIsBenchedForLongOnceAllHaveComeForward(t *testing.T) {
	b := newBench(t, 2, electable, none, electable)
	b.of(2).Willing = false
	b.silence.strikes = 5
	b.enter(3, account{accusedIn: 4})
	b.of(1).Silence, b.of(1).InTouch = time.Minute, false
	if b.run(timing.Stall/benchedFor + 2*timing.Tick); b.Backed != 3 {
		t.Errorf("it backs %d", b.Backed)
	}
}

// A starved leader is back within a second, and would be forgiven if nobody had come forward by then.
func TestALeaderThatIsPlainlyToBlameIsReplacedAsIfNothingHadDoubled(t *testing.T) {
	b := newBench(t, 2, leader, none, electable)
	b.silence, b.idleness = backoff{strikes: 4, spared: 1}, backoff{strikes: 4, spared: 1}
	b.accuse(b.View, *b.of(2))
	b.accuse(b.View, *b.of(3))
	starved := b.of(1)
	starved.InOffice, starved.Timeout, starved.Saturation = true, 800*time.Millisecond, timing.Stall
	b.idle[1] = true
	b.run(timing.Stall)
	starved.Silence = timing.Stall + timing.Tick
	b.wantAccusationAfter(timing.Tick)
	b.run(timing.Stall / benchedFor)
	b.want(Decision{Claim: electable, Backed: 2, PreVote: 6})
	if b.idleness.strikes != 4 {
		t.Error("the limit has doubled again")
	}
}

func TestAServerThatKeepsDroppingOutOfTouchComesAfterItsEquals(t *testing.T) {
	for name, c := range map[string]struct {
		lapses []uint64
		then   time.Duration
		want   uint64
	}{
		"twice":                 {[]uint64{2, 2}, 0, 3},
		"once, as in a restart": {[]uint64{2}, 0, 2},
		"a while ago":           {[]uint64{2, 2}, flapsWithin * timing.Stall, 2},
		"as most others do":     {[]uint64{2, 2, 4, 4}, 0, 2},
	} {
		b := newBench(t, 5, leader, follower, follower, follower, follower)
		for _, id := range c.lapses {
			for _, inTouch := range []bool{false, true} {
				b.of(id).InTouch = inTouch
				b.run(timing.Tick)
			}
		}
		b.run(c.then)
		b.lose(1)
		for id := uint64(2); id <= 4; id++ {
			b.of(id).Claim = electable
		}
		if b.run(timing.Tick); b.Backed != c.want {
			t.Errorf("%s: it backs %d, and should back %d", name, b.Backed, c.want)
		}
	}
}

// fallSilent has a server say nothing for so long, and then speak.
func (b *bench) fallSilent(id uint64, silence time.Duration) {
	for _, silence := range []time.Duration{silence, 0} {
		b.of(id).Silence = silence
		b.run(timing.Tick)
	}
	for i := range b.Servers {
		b.Servers[i].Timeout = timing.ElectionTimeout << b.doublings()
	}
}

func (b *bench) wantTimeout(want time.Duration) {
	b.Helper()
	if got := timing.ElectionTimeout << b.doublings(); got != want {
		b.Fatalf("the limit on silence is %v, and should be %v", got, want)
	}
}

func TestTheLimitOnSilenceGrowsToFitOnlyAVoterThatIsNeeded(t *testing.T) {
	b := newBench(t, 1, leader, follower, follower)
	stutter := func(silence time.Duration) {
		for range 20 {
			b.fallSilent(2, silence)
			b.run(time.Second)
		}
	}
	stutter(300 * time.Millisecond)
	b.wantTimeout(timing.ElectionTimeout)
	b.lose(3)
	stutter(300 * time.Millisecond)
	b.wantTimeout(400 * time.Millisecond)
	stutter(time.Minute)
	b.wantTimeout(1600 * time.Millisecond)
	b.run(6 * time.Second)
	b.wantTimeout(timing.ElectionTimeout)
}

func TestAServerThatIsNotNeededKeepsItsLimitOnSilence(t *testing.T) {
	b := newBench(t, 3, leader, follower, none)
	b.of(1).Hears = []uint64{2, 3}
	b.lose(2)
	for range 20 {
		b.fallSilent(1, time.Second)
	}
	b.wantTimeout(timing.ElectionTimeout)
}
