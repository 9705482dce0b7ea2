package squeeze

import (
	"testing"
	"time"

	"tenure/verify/known"
)

// play returns a whole run, in which no promise of safety was broken.
func play(t *testing.T, p Plan) *Result {
	r := Run(p, nil, "")
	if len(r.Seconds) < r.squeezeEnd() {
		t.Fatalf("the run ended early: %v", r.Broken)
	}
	return r
}

var smallFleet = Terms{Nodes: 50, Heartbeats: Aim.Heartbeats}

// The leader and the other follower could carry the whole fleet.
func TestNodesGoRoundAStarvedFollower(t *testing.T) {
	t.Parallel()
	r := play(t, Plan{Terms: Aim, Seed: 1, Voters: 3, Cores: 2, TTL: 10 * time.Second, Victims: oneFollower, OneIn: 15, Lasts: 8 * time.Second})
	var served, not int
	for _, s := range r.Seconds[r.calmSeconds()+4 : r.squeezeEnd()] {
		served += s.Served
		not += s.Refused + s.Failed
	}
	if not > served/100 {
		t.Errorf("from 4 s into it, %d reads and writes are served, and %d are not", served, not)
	}
}

// The first seconds of a squeeze leave the leader a queue that is older than a call's time. Leases still lapse until that has gone.
func TestAStarvedLeaderWorksOffAQueueThatIsOlderThanTheTimeout(t *testing.T) {
	t.Parallel()
	r := play(t, Draw(701, Aim))
	shards := r.Nodes * r.leasesEach()
	for _, s := range r.Seconds[r.squeezeEnd()-5 : r.squeezeEnd()] {
		if s.Unled > shards/5 {
			t.Errorf("at %v, %d of %d shards are unled", s.At, s.Unled, shards)
		}
	}
}

func TestStarvedServersThatLoseTheirLeaderLoseNoLease(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "squeezes-lose-leases")
	for seed := uint64(1); seed <= 8 && !bug.Shown(); seed++ {
		r := play(t, Plan{
			Terms: smallFleet, Seed: seed, Voters: 3, Cores: 2, TTL: 4 * time.Second, ByName: true,
			Victims: allServers, OneIn: 15, Lasts: 6 * time.Second, Election: poweredOff, ElectionAt: 2 * time.Second,
		})
		if r.heartbeatsAfforded() < Aim.Heartbeats {
			t.Fatalf("too little is left of the CPU: %v", r.Plan)
		}
		if r.Lapsed() > 0 {
			bug.Errorf("%d leases lapse with %v", r.Lapsed(), r.Plan)
		}
	}
}

func TestCalmReturnsInTimeAfterAStarvedFollowerHasLed(t *testing.T) {
	t.Parallel()
	bug := known.Sometimes(t, "calm-returns-late")
	for _, seed := range []uint64{26, 155} {
		for _, v := range play(t, Draw(seed, Aim)).Broken {
			if v.Promise == ruleCalm {
				bug.Errorf("seed %d: %v", seed, v)
			} else {
				t.Errorf("seed %d: %v", seed, v)
			}
		}
	}
}

// No leader is lost, but a server has the CPU for less than one heartbeat from each node in a ttl.
func TestMoreHeartbeatsThanTheServersCanCarryLoseNoLease(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "too-many-heartbeats")
	r := play(t, Plan{Terms: smallFleet, Seed: 1, Voters: 3, Cores: 2, TTL: 2 * time.Second, Victims: allServers, OneIn: 100, Lasts: 6 * time.Second})
	if r.Lapsed() > 0 {
		bug.Errorf("%d leases lapse with %v", r.Lapsed(), r.Plan)
	}
}
