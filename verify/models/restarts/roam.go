package restarts

import (
	"math/rand/v2"
	"slices"
)

const stepsPerWalk = 12

// A place is a world, and how it came about.
type place struct {
	world
	path story
}

// roam takes random walks in a model that is too large to search. A walk from the start spends its terms and faults before anything
// subtle can happen. So it keeps the cheapest world that it has met of each situation, and starts each walk from one of those.
// It returns those worlds, and a story if it found harm.
func (m *model) roam(seed uint64, walks int) (places []*place, harmful story) {
	random := rand.New(rand.NewPCG(seed, 0))
	places, index := []*place{{world: m.start()}}, map[situation]*place{}
	var steps []step
	here := new(place)
	for range walks {
		from := places[random.IntN(len(places))]
		for range 2 { // The cheaper have more left to spend.
			if other := places[random.IntN(len(places))]; other.cost() < from.cost() {
				from = other
			}
		}
		here.world, here.path = from.world, append(here.path[:0], from.path...)
		for range stepsPerWalk {
			if steps = m.steps(&here.world, steps[:0]); len(steps) == 0 {
				break
			}
			s := draw(random, steps)
			if !m.take(&here.world, s) {
				break
			}
			if here.path = append(here.path, s); here.harm != harmless {
				return places, m.shorten(here.path)
			}
			if here.prelude != (prelude{}) {
				continue
			}
			key := m.situation(&here.world)
			if kept := index[key]; kept == nil {
				index[key] = &place{here.world, slices.Clone(here.path)}
				places = append(places, index[key])
			} else if here.cost() <= kept.cost() {
				kept.world, kept.path = here.world, append(kept.path[:0], here.path...)
			}
		}
	}
	return places, nil
}

// draw gives each verb the same chance, however many steps it has.
func draw(random *rand.Rand, steps []step) step {
	var ranks [len(verbs)]uint32
	for v := range ranks {
		ranks[v] = random.Uint32()
	}
	best := steps[0].verb
	for _, s := range steps {
		if ranks[s.verb] > ranks[best] {
			best = s.verb
		}
	}
	steps = slices.DeleteFunc(steps, func(s step) bool { return s.verb != best })
	return steps[random.IntN(len(steps))]
}

func (w *world) cost() uint8 {
	var term uint8
	for i := range w.running.each() {
		term = max(term, w.machines[i].term)
	}
	return term + w.proposed + w.opened + w.faults
}

// A situation is a rough likeness of a world.
type situation struct {
	phase   phase
	servers [maxServers]uint32
}

func (m *model) situation(w *world) situation {
	committed := &w.entries[w.committed]
	likeness := situation{phase: committed.phase}
	for i := range w.running.each() {
		p, s := &w.machines[i], serverOf(i)
		var traits uint32
		for _, has := range [...]bool{
			m.voters.has(s), m.reshaped.has(s), w.bad.has(s), committed.seats[s] == vacant,
			p.run == committed.seats[s], p.run == w.entries[p.log].seats[s], w.holds(p.log, w.committed), p.role == leader,
			p.census != 0, m.asks(w, w.opened, i),
		} {
			if traits <<= 1; has {
				traits++
			}
		}
		if w.home.has(i) {
			traits <<= 16
		}
		likeness.servers[s] |= traits
	}
	slices.Sort(likeness.servers[:])
	return likeness
}
