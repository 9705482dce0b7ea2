package spec

import (
	"maps"
	"math"
	"slices"

	pb "tenure/api/tenure/v1"
)

// bans has, for each "ROLE NAME", the time from which its certificates are good again.
type bans map[string]int64

func (b bans) shutOut(c *pb.Certificate) bool {
	until, banned := b[c.GetRole()+" "+c.GetName()]
	return banned && c.NotBeforeUnix < until
}

func until(beforeUnix int64) int64 {
	if beforeUnix == 0 {
		return math.MaxInt64
	}
	return beforeUnix
}

func (s *Spec) ban(r *pb.BanRequest, by *pb.Certificate) outcome {
	after := maps.Clone(s.latest().bans)
	after[r.Role+" "+r.Name] = until(r.BeforeUnix)
	if r.Undo {
		delete(after, r.Role+" "+r.Name)
	}
	was := s.latest().bans[r.Role+" "+r.Name]
	switch late := since(r.IfNoneSince, s.orders.bannedAt); {
	case late && maps.Equal(after, s.latest().bans) && s.doneAt(r) != 0:
		return outcome{allows: succeeded}
	case late:
		return refusedAs(pb.Reason_TOO_OLD)
	case !r.Undo && was != until(0) && until(r.BeforeUnix) < was:
		return refusedAs(pb.Reason_INVALID)
	case s.latest().bans.shutOut(by):
		return refusedAs(pb.Reason_UNAUTHENTICATED)
	case after.shutOut(by):
		return refusedAs(pb.Reason_INVALID)
	case r.Undo && len(after) == len(s.latest().bans):
		return refusedAs(pb.Reason_NOT_FOUND)
	}
	s.latest().bans = after
	s.orders.bannedAt = s.latest().revision
	return s.carriedOut(r)
}

func (b bans) areListed(list *pb.BansResponse) bool {
	wrong := func(listed *pb.Ban) bool { return b[listed.Role+" "+listed.Name] != until(listed.BeforeUnix) }
	return list != nil && len(list.Bans) == len(b) && !slices.ContainsFunc(list.Bans, wrong)
}
