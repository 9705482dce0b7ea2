package restarts

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

// A story is the steps from the start.
type story []step

// search tries every interleaving. It returns how many worlds that makes, and a story that ends in harm if there is one.
// Worlds are told apart by a hash of 64 bits, so among 100 million there is one chance in 4,000 that one is missed.
func (m *model) search() (worlds int, harmful story) {
	s := searcher{model: m, seed: maphash.MakeSeed(), seen: map[uint64]struct{}{}}
	if w := m.start(); s.harmFollows(&w) {
		harmful = m.shorten(s.path)
	}
	return len(s.seen), harmful
}

type searcher struct {
	*model
	seed    maphash.Seed
	seen    map[uint64]struct{}
	path    story
	scratch []*world // One for each step of the path.
}

func (s *searcher) harmFollows(w *world) bool {
	for len(s.scratch) <= len(s.path) {
		s.scratch = append(s.scratch, new(world))
	}
	next := s.scratch[len(s.path)]
	for _, step := range s.steps(w, make([]step, 0, 64)) {
		if *next = *w; !s.take(next, step) || !s.isNew(next) {
			continue
		}
		s.path = append(s.path, step)
		if next.harm != harmless || s.harmFollows(next) {
			return true
		}
		s.path = s.path[:len(s.path)-1]
	}
	return false
}

// isNew does not bother to remember a world in the middle of a prelude.
func (s *searcher) isNew(w *world) bool {
	if w.prelude != (prelude{}) {
		return true
	}
	known := len(s.seen)
	s.seen[maphash.Comparable(s.seed, s.sorted(*w))] = struct{}{}
	return len(s.seen) > known
}

// replay takes those steps of a story that are possible, until harm is done.
func (m *model) replay(steps story) (w world, taken story) {
	w = m.start()
	for _, s := range steps {
		if next := w; w.harm == harmless && slices.Contains(m.steps(&w, nil), s) && m.take(&next, s) {
			w, taken = next, append(taken, s)
		}
	}
	return w, taken
}

// shorten leaves out every step that a harmful story can do without.
func (m *model) shorten(steps story) story {
	for i := range steps {
		if w, taken := m.replay(slices.Concat(steps[:i], steps[i+1:])); w.harm != harmless {
			return m.shorten(taken)
		}
	}
	return steps
}

// tell gives a line to each step, and a comment to the outcome.
func (m *model) tell(steps story) string {
	var text strings.Builder
	for _, s := range steps {
		fmt.Fprintln(&text, s)
	}
	w, _ := m.replay(steps)
	return text.String() + "# " + w.harm.String()
}

// read is the reverse of tell. With an error it returns the steps that were possible.
func (m *model) read(text string) (steps story, err error) {
	w := m.start()
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		possible := m.steps(&w, nil)
		i := slices.IndexFunc(possible, func(s step) bool { return s.String() == line })
		if i < 0 || !m.take(&w, possible[i]) {
			return steps, fmt.Errorf("step %d cannot happen: %s", len(steps)+1, line)
		}
		steps = append(steps, possible[i])
	}
	return steps, nil
}
