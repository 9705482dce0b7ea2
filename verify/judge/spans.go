package judge

import (
	"cmp"
	"slices"
	"time"

	"tenure/verify/history"
)

// always is earlier than any time.
const always = -history.Never

// A span is the times from `from` up to but not including `to`.
type span struct{ from, to history.Time }

func (s span) length() time.Duration   { return s.to - s.from }
func (s span) has(t history.Time) bool { return s.from <= t && t < s.to }

// spans are a set of times: spans in order, none touching the next.
type spans []span

// union sorts and merges its argument in place.
func union(parts []span) spans {
	slices.SortFunc(parts, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	set := parts[:0]
	for _, s := range parts {
		switch last := len(set) - 1; {
		case s.from >= s.to:
		case last >= 0 && s.from <= set[last].to:
			set[last].to = max(set[last].to, s.to)
		default:
			set = append(set, s)
		}
	}
	return set
}

func (a spans) intersect(b spans) (both spans) {
	for len(a) > 0 && len(b) > 0 {
		if s := (span{max(a[0].from, b[0].from), min(a[0].to, b[0].to)}); s.from < s.to {
			both = append(both, s)
		}
		if a[0].to < b[0].to {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return both
}

func (a spans) subtract(b spans) spans {
	gaps := spans{{always, history.Never}}
	for _, s := range b {
		gaps[len(gaps)-1].to = s.from
		gaps = append(gaps, span{s.to, history.Never})
	}
	return a.intersect(gaps)
}

// covers reports whether every time from `from` to `to`, both included, is in the set.
func (a spans) covers(from, to history.Time) bool {
	return slices.ContainsFunc(a, func(s span) bool { return s.from <= from && to < s.to })
}

// touches reports whether any such time is.
func (a spans) touches(from, to history.Time) bool {
	return slices.ContainsFunc(a, func(s span) bool { return s.from <= to && from < s.to })
}

func (a spans) has(t history.Time) bool { return a.covers(t, t) }

func (a spans) longest() (longest span) {
	for _, s := range a {
		if s.length() > longest.length() {
			longest = s
		}
	}
	return longest
}

// longestFrom returns the longest that the set goes on without a break, from any time within starts.
func (a spans) longestFrom(starts span) (longest span) {
	for _, s := range a {
		if from := max(s.from, starts.from); starts.has(from) && s.to-from > longest.length() {
			longest = span{from, s.to}
		}
	}
	return longest
}
