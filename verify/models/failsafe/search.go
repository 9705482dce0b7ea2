package failsafe

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// A Tally shows that the runs have reached what they are for.
type Tally struct {
	Grants, Releases, Words, Embargoes int
	Retracted                          int // Expiries that took a retraction.
	LedOn                              int // Steps in which a holder led by promises alone.
}

// A Result has the first run that broke a property, if any did.
type Result struct {
	Tally
	Seed   uint64
	Broken string
	Story  string
}

const stepsInARun = 120

// Search plays so many seeded runs. It looks for one property to be broken, or with "" for any.
func (s Setting) Search(runs int, sought string) (result Result) {
	for seed := range uint64(runs) {
		w := newWalk(s, seed, nil)
		w.tally = result.Tally
		result.Broken, result.Tally = w.play(sought), w.tally
		if result.Broken != "" {
			var story []string
			newWalk(s, seed, &story).play(sought)
			result.Seed, result.Story = seed, strings.Join(story, "\n")
			break
		}
	}
	return result
}

// A walk is a world in which anything may happen next.
type walk struct {
	*world
	// Each kind of message has its own odds of being held up, and the rest arrive at once.
	odds          map[kind]float64
	heldUp        []message
	slowLog       float64 // The odds that a step leaves its proposals uncommitted.
	stride        float64 // The most time that a step takes, in ttls.
	imaged, image *process
}

// newWalk begins with a lease that has sponsors.
func newWalk(s Setting, seed uint64, story *[]string) *walk {
	w := &walk{world: newWorld(s, seed), odds: map[kind]float64{}}
	w.story = story
	w.lists = func(*process) bool { return w.random.IntN(2) == 0 }
	w.begin()
	w.route = w.holdUp
	w.slowLog, w.stride = w.among(0, 0.3, 0.9), w.among(0.3, 0.6, 0.9)
	for _, k := range kinds {
		w.odds[k] = w.among(0, 0, 0, 0.1, 0.6, 0.9)
	}
	return w
}

func (w *walk) among(numbers ...float64) float64 { return numbers[w.random.IntN(len(numbers))] }

// holdUp may keep the message, or only a copy of it.
func (w *walk) holdUp(m *message) (arrives bool) {
	if w.random.Float64() >= w.odds[m.kind] {
		return true
	}
	w.heldUp = append(w.heldUp, *m)
	return w.random.IntN(3) == 0
}

// A step is taken with odds that go by its weight. A fault is left out of half of the runs.
type step struct {
	weight int
	fault  bool
	take   func(*walk)
}

var steps = []step{
	{25, false, (*walk).passTime},
	{4, true, (*walk).waitForExpiry},
	{12, true, (*walk).deliverAny},
	{1, false, (*walk).deliverAny},
	{5, false, (*walk).commitOne},
	{8, false, byHolder((*world).askForPromises)},
	{6, false, byHolder((*world).askForSponsors)},
	{6, true, byHolder(func(w *world, p *process) { w.call(heartbeat, p) })},
	{20, false, (*walk).fillVacancy},
	{6, false, func(w *walk) { w.suspectHolder() }},
	{12, false, func(w *walk) { w.sendRoster(w.anyProcess()) }},
	{6, false, (*walk).writeAny},
	{5, false, (*walk).registerAny},
	{8, false, (*walk).mendHistory},

	{5, true, (*walk).loseAny},
	{2, true, func(w *walk) { w.elect(w.random.IntN(len(w.proposed) + 1)) }},
	{1, true, byHolder((*world).giveUp)},
	{1, true, func(w *walk) { w.propose(message{kind: revoke, token: w.token}) }},
	{3, true, (*walk).restartAny},
	{2, true, (*walk).replaceAny},
	{2, true, (*walk).sayHolderIsStopped},
	{4, true, (*walk).loseHistory},
	{3, false, (*walk).breakAssumption},
}

// play gives each run its own mix of steps, so that an order which is rare in most runs is common in some.
func (w *walk) play(sought string) (broken string) {
	var mix []func(*walk)
	for _, s := range steps {
		if !s.fault || w.random.IntN(2) == 0 {
			mix = append(mix, slices.Repeat([]func(*walk){s.take}, s.weight*(1+w.random.IntN(3)))...)
		}
	}
	for range stepsInARun {
		mix[w.random.IntN(len(mix))](w)
		w.sweep()
		if w.deliverAll(); w.random.Float64() >= w.slowLog {
			w.settle()
		}
		if p := w.holder; w.token != 0 && w.acts(p) && w.serverClock() > w.deadline {
			w.tally.LedOn++
		}
		for _, property := range w.broken() {
			if sought == "" || property == sought {
				return property
			}
		}
	}
	return ""
}

// any returns a running process of which something is true, or nil.
func (w *walk) any(suits func(*process) bool) (chosen *process) {
	count := 0
	for _, p := range w.processes {
		if !p.dead && suits(p) {
			if count++; w.random.IntN(count) == 0 {
				chosen = p
			}
		}
	}
	return chosen
}

func (w *walk) anyProcess() *process { return w.any(func(*process) bool { return true }) }

// byHolder makes a step of something that a process does which has a lease, or believes so.
func byHolder(do func(*world, *process)) func(*walk) {
	return func(w *walk) {
		if p := w.any(func(p *process) bool { return p.lease != nil && (w.acts(p) || p.lease.token == w.token) }); p != nil {
			do(w.world, p)
		}
	}
}

// passTime mostly has each holder ask first, or few leases would live to meet a fault.
func (w *walk) passTime() {
	for _, p := range w.processes {
		if !p.dead && w.acts(p) && w.random.IntN(8) > 0 {
			w.askForPromises(p)
		}
	}
	w.deliverAll()
	w.now += time.Duration(w.random.Float64() * w.stride * float64(ttl))
}

// waitForExpiry goes to the very moment, at which only the allowance for drift keeps the holder out.
func (w *walk) waitForExpiry() {
	if at := w.expiresAt(); at < never {
		w.now = max(w.now, instant(float64(at)/w.serverRate)+time.Microsecond)
	}
}

func (w *walk) deliverAny() {
	if len(w.heldUp) > 0 {
		i := w.random.IntN(len(w.heldUp))
		w.network = append(w.network, w.heldUp[i])
		w.heldUp = slices.Delete(w.heldUp, i, i+1)
	}
}

func (w *walk) loseAny() {
	w.heldUp = slices.DeleteFunc(w.heldUp, func(message) bool { return w.random.IntN(4) == 0 })
}

func (w *walk) commitOne() {
	if len(w.proposed) > 0 {
		w.commit()
	}
}

func (w *walk) fillVacancy() {
	switch {
	case w.token != 0:
	case w.Quorum:
		w.choose()
		w.askToRead(w.anyProcess())
		w.askToRead(w.anyProcess())
	default:
		w.call(acquire, w.anyProcess())
	}
}

func (w *walk) writeAny() {
	if p := w.any(w.acts); w.Quorum && p != nil {
		w.write(p, w.random.IntN(replicas))
	}
}

func (w *walk) registerAny() {
	if p := w.any(func(p *process) bool { return p.incarnation == 0 }); p != nil {
		w.call(register, p)
	}
}

func (w *world) restart(p *process, b berth) *process {
	p.dead = true
	next := w.start(p.name, b)
	w.note("%v ends, and %v starts on berth %d", p, next, b)
	return next
}

// restartAny now and then starts a build that has no failsafe.
func (w *walk) restartAny() {
	if p := w.anyProcess(); w.random.IntN(8) == 0 {
		w.restart(p, 0)
	} else {
		w.restart(p, p.berth)
	}
}

func (w *walk) replaceAny() {
	p := w.anyProcess()
	w.note("%v starts on another machine, and %v runs on", w.start(p.name, w.newBerth()), p)
}

func (w *walk) sayHolderIsStopped() {
	if w.token != 0 && (w.holder.dead || w.Flaw == FalseWord) {
		w.propose(message{kind: sayItsEnded, token: w.token})
	}
}

// loseHistory waits until the last loss has been dealt with.
func (w *walk) loseHistory() {
	switch {
	case !w.LosesHistory || w.harmed():
	case w.backup == nil:
		w.backup = new(w.table)
	case w.random.IntN(3) == 0:
		w.restore()
	default:
		w.putBack()
	}
}

func (w *walk) mendHistory() {
	if w.unaccepted {
		w.acceptLoss()
	} else if w.embargoEnds == never {
		w.liftEmbargo()
		// The real embargo outlasts any message of the lost history.
		w.heldUp = slices.DeleteFunc(w.heldUp, func(m message) bool { return m.from == nil && m.revision > m.history.endsAt })
	}
}

// breakAssumption has the flaws that are events of their own.
func (w *walk) breakAssumption() {
	switch p := w.anyProcess(); {
	case w.Flaw == LeaderChangesSponsors && w.token != 0 && !w.unrenewable():
		w.sponsors.berths = w.listSponsors().berths
		w.note("the leader makes the sponsors %v", w.sponsors.berths)
	case w.Flaw == BerthIsCloned:
		w.note("%v starts on a copy of the berth of %v", w.start(p.name, p.berth), p)
	case w.Flaw == SponsorIsPutBack && w.image == nil:
		w.imaged, w.image = p, &process{fences: maps.Clone(p.fences), promisedAt: maps.Clone(p.promisedAt)}
	case w.Flaw == SponsorIsPutBack:
		w.note("%v is put back to an image", w.imaged)
		w.imaged.fences, w.imaged.promisedAt, w.image = w.image.fences, w.image.promisedAt, nil
	}
}
