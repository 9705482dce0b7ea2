package sidecar

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/database"
)

var errDown = errors.New("down")

// A world is a standby with a cluster and a database around it. A chore takes three steps, and anything may happen between them.
type world struct {
	standby
	now client.Instant
	// route is the cluster's truth, and source is the token that the database receives from.
	route      client.Route
	tokens     uint64
	source     uint64
	up, forked bool
	// severed is the newest token that had ended when the database was last read for a vacancy.
	severed uint64

	steps []func()
}

func newWorld(rebuilds bool) *world {
	return &world{standby: standby{follows: true, rebuilds: rebuilds, soonest: lookEvery}, now: 1, up: true}
}

func (w *world) grant() {
	w.tokens++
	w.route = client.Route{Node: "other", Token: w.tokens}
}

func (w *world) readForVacancy() {
	w.forgetHolder()
	w.source = 0
	if w.route.Token == 0 {
		w.severed = w.tokens
	}
}

func (w *world) die() {
	w.up, w.source = false, 0
	w.died(w.now)
}

// step does what keeper.tend would do next, and reports whether there is anything.
func (w *world) step() bool {
	defer func() { w.judge(w.now) }()
	if len(w.steps) > 0 {
		next := w.steps[0]
		w.steps = w.steps[1:]
		next()
		return true
	}
	c, at := w.begin(w.now)
	if c == noChore {
		w.now = w.now.Add(min(at.Sub(w.now), time.Second))
		return at != mono.Never
	}
	s := w.standby
	e := ending{chore: c, era: s.era, holder: s.holder}
	w.steps = []func(){func() { w.prepare(s, &e) }, func() { w.act(s, &e) }, func() { w.end(w.now, e) }}
	return true
}

func (w *world) prepare(s standby, e *ending) {
	if e.chore == attend && s.unexamined {
		w.unexamined = false
		w.examined(w.now, map[bool]error{false: errDown}[w.up])
	}
	if e.chore == attend && !s.leased {
		e.holder, e.err = w.route, map[bool]error{true: errNoHolder}[w.route.Token == 0]
	}
}

func (w *world) act(s standby, e *ending) {
	switch {
	case s.leased || e.err != nil:
	case e.era != w.era:
		e.err = errors.New("cancelled")
	case e.chore == rebuild:
		w.forked = false
	case !w.up:
		e.err = errDown
	case w.forked:
		e.err = database.ErrNeedsRebuild
	default:
		w.source = e.holder.Token
	}
}

func (w *world) run(d time.Duration) {
	for until := w.now.Add(d); w.now < until; {
		w.step()
	}
}

func (w *world) disturb(random *rand.Rand) {
	switch random.IntN(9) {
	case 0:
		if !w.leased {
			w.grant()
		}
	case 1:
		w.route = client.Route{}
	case 2:
		w.readForVacancy() // It may come late, when the shard has a holder again.
	case 3:
		w.heardOf(client.Route{Node: "other", Token: random.Uint64N(w.tokens + 1)}) // And so may this.
	case 4:
		w.die()
	case 5:
		w.up = true
	case 6:
		w.route, w.source = client.Route{}, 0
		w.granted()
	case 7:
		if w.leased { // It may have taken writes that no other has.
			w.forked = random.IntN(2) == 0
			w.released()
		}
	case 8:
		w.now = w.now.Add(time.Duration(random.Int64N(int64(3 * time.Second))))
	}
	w.judge(w.now)
}

func (w *world) violation() string {
	switch {
	case w.source != 0 && w.source <= w.severed:
		return "it receives from a holder whose vacancy it was read for"
	case w.leased && w.source != 0:
		return "it follows under its own lease"
	case w.isReplica() && (w.source == 0 || !w.up):
		return "it passes for a replica, and is none"
	case w.leased && w.rebuilding && len(w.steps) == 0:
		return "it is rebuilt under its own lease"
	}
	return ""
}

func TestAStandbyFollowsOnlyLiveHoldersAndAlwaysComesToRest(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(true)
		for range 100 {
			if random.IntN(3) == 0 {
				w.disturb(random)
			} else {
				w.step()
			}
			if what := w.violation(); what != "" {
				t.Fatalf("seed %d: %s: %+v", seed, what, w)
			}
		}
		w.up = true
		if w.leased {
			w.released()
		}
		if w.route.Token == 0 {
			w.grant()
		}
		w.heardOf(w.route)
		for steps := 0; w.step(); steps++ {
			if steps == 100 {
				t.Fatalf("seed %d: it does not come to rest: %+v", seed, w)
			}
		}
		if w.source != w.route.Token || !w.isReplica() || w.stance != (stance{}) {
			t.Fatalf("seed %d: it rests as no sound standby of the holder: %+v", seed, w)
		}
	}
}

func TestHowAStandbyStands(t *testing.T) {
	const moment = 100 * time.Millisecond
	down, lost := pb.Replica_DOWN, pb.Replica_NEEDS_REBUILD
	for name, test := range map[string]struct {
		story func(*world)
		want  stance
	}{
		"it is down while another leads":      {func(w *world) { w.die(); w.run(moment) }, stance{true, down}},
		"it is back":                          {func(w *world) { w.die(); w.run(time.Hour); w.up = true; w.run(checkEvery + moment) }, stance{}},
		"it is down, and is being waited for": {func(w *world) { w.route = client.Route{}; w.die(); w.run(timing.ReplicaWait - time.Second) }, stance{false, down}},
		"it has been waited for":              {func(w *world) { w.route = client.Route{}; w.die(); w.run(timing.ReplicaWait + time.Second) }, stance{true, down}},
		"it is down under its own lease":      {func(w *world) { w.granted(); w.die(); w.run(time.Minute) }, stance{}},
		"it has forked":                       {func(w *world) { w.forked = true; w.readForVacancy(); w.run(moment) }, stance{true, lost}},
		"it is mended by hand": {func(w *world) {
			w.forked = true
			w.readForVacancy()
			w.run(moment)
			w.forked = false
			w.run(settleTime + time.Second)
		}, stance{}},
		"the holder that it could not follow has gone": {func(w *world) {
			w.forked = true
			w.readForVacancy()
			w.run(moment)
			w.route = client.Route{}
			w.heardOf(w.route)
			w.run(moment)
		}, stance{false, pb.Replica_BEHIND}},
		"it is back, and has yet to follow": {func(w *world) {
			w.die()
			w.run(moment)
			w.up = true
			w.examined(w.now, nil)
			w.grant()
			w.heardOf(w.route)
			w.judge(w.now)
		}, stance{false, pb.Replica_BEHIND}},
	} {
		w := newWorld(false)
		w.grant()
		w.run(time.Second)
		if test.story(w); w.stance != test.want {
			t.Errorf("%s: it stands as %+v, want %+v", name, w.stance, test.want)
		}
	}
}

func TestTheQuorumBetweenTwoIsKeptByEither(t *testing.T) {
	of := func(copies int, members ...string) client.Quorum {
		return client.Quorum{Members: members, Copies: copies}
	}
	for _, test := range [][3]client.Quorum{
		{of(2, "a", "b", "c"), of(2, "d", "b", "a"), of(2, "a", "b", "c", "d")},
		{of(2, "a", "b", "c"), of(1, "a", "b", "c"), of(1, "a", "b", "c")},
		{of(2, "a", "b", "c"), of(0), of(0)},
	} {
		if there, back := keptByBoth(test[0], test[1]), keptByBoth(test[1], test[0]); fmt.Sprint(there, back) != fmt.Sprint(test[2], test[2]) {
			t.Errorf("%v and %v give %v and %v", test[0], test[1], there, back)
		}
	}
}

func TestForeignDataIsNeverRebuilt(t *testing.T) {
	for err, want := range map[error]chore{database.ErrForked: rebuild, database.ErrForeign: attend} {
		s := standby{follows: true, rebuilds: true}
		s.end(1, ending{chore: attend, holder: client.Route{Token: 1}, err: err})
		s.judge(1)
		if next, _ := s.begin(mono.Never); next != want || s.stance != (stance{true, pb.Replica_NEEDS_REBUILD}) {
			t.Errorf("after %q it stands as %v, and its next chore is %v", err, s.stance, next)
		}
	}
}

// A holder whose commits wait for this standby would otherwise wait seconds longer.
func TestARebuildThatOnlyWaitsForThePromotionIsSoonTriedAgain(t *testing.T) {
	s, now := standby{follows: true, rebuilds: true}, client.Instant(1)
	s.end(now, ending{chore: rebuild, holder: client.Route{Token: 1}, err: errPromoting})
	if wait := s.retryAt.Sub(now); wait > checkEvery {
		t.Errorf("it waits for %v", wait)
	}
}
