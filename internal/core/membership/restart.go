package membership

import (
	"fmt"

	pb "tenure/api/tenure/v1"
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

// Merge returns the most that a server is known to have held, from two high-water marks.
func Merge(a, b *wire.HighWater) *wire.HighWater {
	later := a
	if b.GetTerm() > a.GetTerm() || b.GetTerm() == a.GetTerm() && b.GetVoted() {
		later = b
	}
	return &wire.HighWater{Term: later.GetTerm(), Voted: later.GetVoted(), Index: max(a.GetIndex(), b.GetIndex()), Seated: max(a.GetSeated(), b.GetSeated())}
}

// Verified reports whether a restarted server may take part, given which others have looked at its disk and found nothing forgotten.
//
// Whatever the server helped to decide, a majority decided with it. So if the confirming servers include one of every majority, one of
// them may know what the server has forgotten. If settles is set the server accepts less, and they need only make a majority with it.
func Verified(c *pb.Configuration, self uint64, confirmed func(id uint64) bool, settles bool) bool {
	return MeetEveryMajority(c, confirmed) || settles && IsQuorum(c, func(id uint64) bool { return id == self || confirmed(id) })
}
