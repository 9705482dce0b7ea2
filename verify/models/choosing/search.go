package choosing

import (
	"fmt"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"tenure/internal/core/succession"
)

// A Result has the property that was broken and the steps to that, if any was.
type Result struct {
	States, Grants int
	Broken         string
	Steps          []Step
}

func (r Result) Story() string {
	return r.Broken + ": " + strings.Trim(fmt.Sprintf("%q", r.Steps), "[]")
}

func (s *Setting) sought(broken string) bool {
	return broken != "" && (s.Seek == "" || s.Seek == broken)
}

// hash leaves out what follows from the rest: a record's quorum is the world's claim.
func (w *World) hash(seed maphash.Seed) uint64 {
	var h maphash.Hash
	h.SetSeed(seed)
	maphash.WriteComparable(&h, w.truth)
	for _, r := range [...]*succession.Record{&w.record, &w.backedUp} {
		maphash.WriteComparable(&h, [...]uint64{uint64(r.Kind), r.Known.Epoch, r.Known.Offset, r.MarkedAt, uint64(len(r.Marks))})
		maphash.WriteComparable(&h, [...]bool{r.Final, r.Bounded, r.Restored})
		for _, m := range r.Marks {
			maphash.WriteComparable(&h, m)
		}
	}
	return h.Sum64()
}

// Exhaust visits every state within the budget, nearest first. States are told apart by a hash of 64 bits.
func (s *Setting) Exhaust() (result Result) {
	seed, start := maphash.MakeSeed(), s.start()
	hash := func(w *World) uint64 { return w.hash(seed) }
	first := hash(&start)
	parents := map[uint64]uint64{first: 0}
	for frontier := []World{start}; len(frontier) > 0; {
		var next []World
		for i := range frontier {
			from := hash(&frontier[i])
			s.steps(&frontier[i], func(step Step, w *World, broken string) {
				if s.sought(broken) && result.Broken == "" {
					result.Broken, result.Steps = broken, []Step{step}
				}
				if step.roles != "" {
					result.Grants++
				}
				if w == nil || broken != "" {
					return
				}
				if h := hash(w); parents[h] == 0 && h != first {
					parents[h] = from
					next = append(next, *w)
				}
			})
			if result.States++; result.Broken != "" {
				var path []uint64
				for h := from; parents[h] != 0; h = parents[h] {
					path = append(path, h)
				}
				slices.Reverse(path)
				result.Steps = append(s.retrace(path, hash), result.Steps...)
				return result
			}
		}
		frontier = next
	}
	return result
}

func (s *Setting) retrace(path []uint64, hash func(*World) uint64) (steps []Step) {
	at := s.start()
	for i, h := range path {
		s.steps(new(at), func(step Step, w *World, _ string) {
			if w != nil && len(steps) == i && hash(w) == h {
				steps, at = append(steps, step), *w
			}
		})
	}
	return steps
}

// Wander takes random walks, for budgets that are too large to exhaust. Every step that could have been taken is judged too.
func (s *Setting) Wander(seed uint64, walks int) (result Result) {
	random := rand.New(rand.NewPCG(seed, 0))
	type choice struct {
		step Step
		next World
	}
	var choices []choice
	for range walks {
		at, steps := s.start(), []Step(nil)
		odds, counts := map[string]float64{}, map[string]int{} // Each walk favours other kinds of step.
		for len(steps) < 200 {
			choices = choices[:0]
			clear(counts)
			s.steps(&at, func(step Step, w *World, broken string) {
				if s.sought(broken) && result.Broken == "" {
					result.Broken, result.Steps = broken, append(slices.Clone(steps), step)
				}
				if step.roles != "" {
					result.Grants++
				}
				if w != nil && broken == "" {
					choices = append(choices, choice{step, *w})
					counts[step.what]++
				}
			})
			if result.States++; result.Broken != "" {
				return result
			}
			if len(choices) == 0 {
				break
			}
			pick, soonest := 0, math.Inf(1)
			for i, c := range choices {
				if odds[c.step.what] == 0 {
					odds[c.step.what] = 0.02 + random.Float64()*random.Float64()
				}
				if draw := random.ExpFloat64() * float64(counts[c.step.what]) / odds[c.step.what]; draw < soonest {
					pick, soonest = i, draw
				}
			}
			at, steps = choices[pick].next, append(steps, choices[pick].step)
		}
	}
	return result
}
