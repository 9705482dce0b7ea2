package election

import (
	"slices"

	"tenure/internal/core/membership"
	"tenure/internal/core/timing"
)

// A link that loses much delivers in bursts, with silences between them. If the majority needs that link, it keeps dropping out of sight,
// and no election is ever finished. Nobody is accused without a majority in sight, so no accusation would lengthen the limit on silence.
// See journal/bugs/stuttering-majority.md.

// A sight follows whether we hear a majority.
type sight struct {
	now    bool
	lapsed bool // It was last lost by silence. A closed connection is no sign that the limit was too short.
}

// regained reports whether we hear one again, for the first time since it fell silent.
func (s *sight) regained(v View) bool {
	had := s.now
	s.now = membership.IsQuorum(v.Applied, func(id uint64) bool { return v.health(id).there() })
	if had && !s.now {
		s.lapsed = membership.IsQuorum(v.Applied, func(id uint64) bool { return v.health(id).Silence != membership.Forever })
	}
	return s.lapsed && !had && s.now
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
