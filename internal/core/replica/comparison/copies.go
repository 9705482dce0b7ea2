package comparison

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A state that was fetched has all of its source's damage, so the two must not outvote a sound server. A copy is therefore no witness
// for a slice until that slice has agreed with a second server's.

// A span is the keys from one up to another. An empty end is beyond all keys.
type span struct{ from, to string }

// spans are in order, and no two touch.
type spans []span

// everyKey is what has been compared of a state that is no copy.
var everyKey = span{}

func (s span) reaches(key string) bool { return s.to == "" || key <= s.to }

func (s span) covers(other span) bool {
	return s.from <= other.from && (s.to == "" || other.to != "" && other.to <= s.to)
}

func (all spans) cover(other span) bool {
	return slices.ContainsFunc(all, func(s span) bool { return s.covers(other) })
}

func (all spans) with(more span) (joined spans) {
	all = append(slices.Clone(all), more)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range all {
		switch last := len(joined) - 1; {
		case last < 0 || !joined[last].reaches(s.from):
			joined = append(joined, s)
		case !joined[last].covers(s):
			joined[last].to = s.to
		}
	}
	return joined
}

// Copied reports whether some of this server's state has yet to be compared with a second server's.
func (c *Comparer) Copied() bool { return !c.compared.cover(everyKey) }

func (c *Comparer) slice() span { return span{string(c.own.From), c.next} }

// seconded reports whether our slice agrees with that of a server which cannot be its source. Of two witnesses, one is not.
// If all voters agree there is nobody else to ask, even if they are all copies.
func (c *Comparer) seconded(config *pb.Configuration) bool {
	witnesses, unanimous := 0, true
	for _, s := range config.Servers {
		theirs := c.digestOf(s.Id)
		agrees := theirs != nil && theirs.Sum == c.own.Sum
		if testifies(theirs, c.own.Sum) {
			witnesses++
		}
		unanimous = unanimous && (agrees || s.Id == c.env.ID || s.Role != pb.Voter)
	}
	return witnesses > 1 || unanimous
}

// testifies reports whether a digest, which may be nil, is a witness for a sum.
func testifies(d *wire.Digest, sum uint32) bool { return d != nil && d.Sum == sum && !d.Copied }
