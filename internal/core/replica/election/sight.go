package election

import (
	"slices"

	"tenure/internal/core/membership"
	"tenure/internal/core/timing"
)

// A link that loses much delivers in bursts, with silences between them. If the majority needs that link, it keeps dropping out of sight,
// and no election is ever finished. Nobody is accused without a majority in sight, so no accusation would lengthen the limit on silence.
// See journal/bug-stuttering-majority.md.

// A sight follows whether we hear a majority.
type sight struct{ ever, now bool }

// regained reports whether we hear one again, for the first time since we lost it.
func (s *sight) regained(v View) bool {
	lost := s.ever && !s.now
	s.now = membership.IsQuorum(v.Applied, func(id uint64) bool { return v.health(id).there() })
	s.ever = s.ever || s.now
	return lost && s.now
}

// wantsLongerTimeout is false while the others have a majority of their own, since we would only be slow to help replace their leader.
// And no call could use a link that is silent for longer than a call may take.
func (v View) wantsLongerTimeout() bool {
	doesWithoutUs := func(h Health) bool {
		return h.there() && membership.IsQuorum(v.Applied, func(id uint64) bool {
			return id == h.ID || id != v.self().ID && slices.Contains(h.Hears, id)
		})
	}
	return v.self().Timeout < timing.CallTimeout && !slices.ContainsFunc(v.Servers[1:], doesWithoutUs)
}
