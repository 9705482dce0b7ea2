package failsafe

import (
	"slices"
	"testing"
	"time"

	"tenure/internal/core/mono"
)

// These stories have the intervals of `tenure hold` at its shortest ttl. A message takes up to 50 ms.
const (
	margin      = ttl / 2
	beat        = (ttl - margin) / 5
	tick        = 10 * time.Millisecond
	longestTrip = 100 * time.Millisecond
)

// A story is a fault that comes after some seconds of calm.
type story struct {
	outage time.Duration // For so long Tenure has no majority.
	cutOff bool          // The holder cannot reach Tenure.
	// These are names, such as "AC". A is the holder, and B takes the shard if it falls vacant.
	dies, restarts, longDead string
	electionAfter            time.Duration

	// With the failsafe the shard must be unled for no more than this, or else for no more than this beyond what it is without.
	atMost *time.Duration
	extra  time.Duration
}

// unled plays a story, and returns for how long the shard had no holder. A seed gives the same times with the failsafe and without.
func (s story) unled(t *testing.T, seed uint64, failsafe bool) (unled time.Duration) {
	w := newWorld(Setting{}, seed)
	w.margin, w.lists = margin, func(p *process) bool { return failsafe && p.name < replicas && !p.dead }
	named := func(names string) (some []*process) {
		for _, name := range names {
			some = append(some, w.processes[name-'A'])
		}
		return some
	}
	for _, p := range named(s.longDead) {
		p.dead = true
	}
	w.begin()
	holder, began := w.holder, w.now
	faultAt := began + 2*time.Second + tick*time.Duration(w.random.IntN(100))
	delays := map[kind]time.Duration{}
	for _, k := range kinds {
		delays[k] = tick * time.Duration(1+w.random.IntN(int(longestTrip/2/tick)))
	}
	away := func() bool { return w.now >= faultAt && w.now < faultAt+s.outage }
	w.route = func(m *message) bool {
		m.arrives = w.now + delays[m.kind]
		cut := s.cutOff && w.now >= faultAt && (m.from == holder || m.to == holder)
		return m.from != nil && m.to != nil || !away() && !cut
	}
	for ; w.now < faultAt+s.outage+3*ttl; w.now += tick {
		if w.now == faultAt {
			for _, p := range named(s.dies + s.restarts) {
				p.dead = true
			}
			for _, p := range named(s.restarts) {
				w.call(register, w.start(p.name, p.berth))
			}
		}
		if away() || s.electionAfter > 0 && w.now == faultAt+s.electionAfter {
			w.elect(0)
		}
		w.playTick((w.now-began)%beat == 0)
		if broken := w.broken(); broken != nil {
			t.Fatalf("seed %d: %v", seed, broken)
		}
		if !slices.ContainsFunc(w.processes, func(p *process) bool { return !p.dead && w.acts(p) }) {
			unled += tick
		}
	}
	return unled
}

// playTick has each part do what falls due.
func (w *world) playTick(beats bool) {
	for _, p := range w.processes {
		switch l := p.lease; {
		case p.dead:
		case w.token == 0 && p.name == 1:
			w.call(acquire, p)
		case l != nil && beats:
			w.call(heartbeat, p)
			if w.acts(p) && w.clock(p.rate) > l.renewedUntil-mono.AtMost(ttl)+3*beat/2 { // Line 4: the last heartbeat has had no answer.
				w.askForPromises(p)
			}
		}
	}
	if w.serverClock() > w.deadline-mono.AtLeast(ttl)+3*beat {
		w.suspectHolder()
	}
	if w.round == 0 || beats {
		for _, p := range w.processes {
			w.sendRoster(p)
		}
	}
	for i := 0; i < len(w.network); i++ {
		if m := w.network[i]; m.arrives <= w.now {
			w.network = slices.Delete(w.network, i, i+1)
			w.deliver(m)
			i--
		}
	}
	for w.sweep(); len(w.proposed) > 0; {
		w.commit()
	}
}

func TestAnOutageStopsNoHolderAndAFailoverTakesNoLonger(t *testing.T) {
	none := new(time.Duration)
	for name, s := range map[string]story{
		"an outage of a minute":              {outage: time.Minute, atMost: none},
		"an outage beside a dropped standby": {outage: 10 * time.Second, longDead: "C", atMost: none},
		"an outage in which a standby dies":  {outage: 10 * time.Second, dies: "C"},

		"the holder dies":                        {dies: "A"},
		"the holder and a standby die":           {dies: "AC"},
		"the holder and the leader die":          {dies: "A", electionAfter: beat},
		"the holder dies in an outage":           {dies: "A", outage: 10 * time.Second},
		"the holder restarts and a standby dies": {restarts: "A", dies: "C"},

		// These are the exceptions. A new leader asks again, and a new process has just promised everybody.
		"a leader is elected as the lease ends":     {dies: "A", electionAfter: ttl - beat/2, extra: longestTrip + tick},
		"the holder dies as every standby restarts": {dies: "A", restarts: "BC", extra: beat + longestTrip},
		// A holder that is cut off leads on for a moment, and its last promise is counted from two trips later than it counts it.
		"the holder is cut off from Tenure": {cutOff: true, extra: longestTrip + tick},
		// Its other standby has promised, and the log cannot know that the dead one has not.
		"the holder is cut off as a standby dies": {cutOff: true, dies: "C", extra: 4 * beat},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var longestWithout, longestWith, mostExtra time.Duration
			for seed := range uint64(*stories) {
				without, with := s.unled(t, seed, false), s.unled(t, seed, true)
				longestWithout, longestWith, mostExtra = max(longestWithout, without), max(longestWith, with), max(mostExtra, with-without)
			}
			t.Logf("unled for up to %v without the failsafe, and %v with it; in one run it has cost up to %v", longestWithout, longestWith, mostExtra)
			if longestWithout == 0 || mostExtra > s.extra || s.atMost != nil && longestWith > *s.atMost {
				t.Error("that is not as promised")
			}
		})
	}
}
