package membership

import (
	"cmp"
	"fmt"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// Forgotten says what a disk has lost, given what it holds and what it was known to hold. It returns
// "" if nothing.
func Forgotten(holds, held *wire.HighWater) string {
	switch {
	case holds.GetTerm() < held.GetTerm():
		return fmt.Sprintf("it had reached term %d, and is now at %d", held.GetTerm(), holds.GetTerm())
	case holds.GetTerm() == held.GetTerm() && held.GetVoted() && !holds.GetVoted():
		return fmt.Sprintf("it has forgotten its vote in term %d", held.GetTerm())
	case holds.GetIndex() < held.GetIndex():
		return fmt.Sprintf("it had stored entry %d, and its log now ends at %d", held.GetIndex(), holds.GetIndex())
	}
	return ""
}

// Merge returns the most that a server is known to have held, from two high-water marks. The second is the newer.
func Merge(a, b *wire.HighWater) *wire.HighWater {
	later := a
	if b.GetTerm() > a.GetTerm() || b.GetTerm() == a.GetTerm() && b.GetVoted() {
		later = b
	}
	return &wire.HighWater{Term: later.GetTerm(), Voted: later.GetVoted(), Index: max(a.GetIndex(), b.GetIndex()), Run: cmp.Or(b.GetRun(), a.GetRun())}
}

// Unheard returns the voters from which a restarted server must still hear, before it can know what it may have forgotten.
//
// That is all of them. A decision is on a majority of disks, and all but one of those may be old, so any voter that is away may
// have the only copy. Even of four, since the cluster may have grown, and two of them may then be old.
func Unheard(c *pb.Configuration, heard func(*pb.Server) bool) (unheard []*pb.Server) {
	for _, set := range Deciders(c) {
		away := filter(set, func(s *pb.Server) bool { return !heard(s) })
		unheard = append(unheard, without(away, unheard)...)
	}
	return unheard
}

// Verified reports whether a restarted server that is not strict may take part, given which other servers have looked
// at its disk and found nothing forgotten.
//
// Whatever it helped to decide, some majority decided with it, so confirmations that meet every majority include a server that
// would know. Short of that, a bare majority after a power cut looks just like one with a rolled-back disk, and it takes the risk.
func Verified(c *pb.Configuration, self uint64, confirmed func(id uint64) bool, waited time.Duration) bool {
	up := func(id uint64) bool { return id == self || confirmed(id) }
	return MeetEveryMajority(c, confirmed) || waited >= timing.RestartGrace && Margin(up, Deciders(c)...) >= 0
}
