// Package failovers remembers the latest ends of leases, and how long each shard then waited for its next holder.
//
// Every server notes them as it applies the log, and dates them by the log, so an election loses none. They are not stored, and
// nothing is decided by them.
//
// When a zone is lost, most of a million shards fail over within seconds, on one loop. So what they have in common is kept once, in
// a loss, which is all that one node lost at one moment. A vacant shard has only a Ref to that, and its next grant appends 20 bytes to
// a ring. Nothing is indexed: a question about one shard searches the ring.
package failovers

import (
	"hash/maphash"
	"time"

	pb "tenure/api/tenure/v1"
)

const (
	// Failovers of so many shards are kept, which is a lost zone and a half in 20 MB, and so many losses, in 6 MB.
	keptGrants, keptLosses = 1 << 20, 1 << 16
	// Handovers have rings of their own, a quarter as long, or a minute of rebalancing would push out every failure.
	plannedShare = 4
	// Between so many and twice as many of the shards that have left the table are remembered.
	keptDeparted = 1 << 18
	// A node's leases that end within this many milliseconds are one loss, and are all dated as the first.
	oneLoss = 25
)

// A Ref names a loss until that is overwritten. Zero is none. The lowest bit is the journal, and the rest count its losses from one.
type Ref uint32

func (r Ref) journal() int { return int(r & 1) }
func (r Ref) place() int   { return int(r>>1) - 1 }

const failed, planned = 0, 1

// An End is how one lease ended.
type End struct {
	Shard      string
	Node       int32 // Its number, which is small.
	Name, Zone string
	Cause      pb.Failover_Cause
	Waited     time.Duration
}

// A loss is two cache lines, and the second has all that a grant reads.
type loss struct {
	End              // Of the first shard.
	ref              Ref
	at               int64 // Like every time here, in milliseconds since 1970.
	shards, ledAgain uint32
	slowest          uint32
	counted          uint32 // The shards that its lines stand for.
	firstLine        int
	_                [16]byte
}

// A grant ends one shard's failover.
type grant struct {
	check  uint32 // The half of the name's hash that is not its tag.
	loss   Ref
	to     int32
	vacant uint32
}

type journal struct {
	last   Ref
	losses ring[loss]
	grants ring[grant]
	tags   ring[uint32] // One for each grant. A search reads only these.
	lines  ring[Line]
}

// A History belongs to one table of leases.
type History struct {
	seed       maphash.Seed
	since, now int64
	journals   [2]journal
	latest     []Ref // By node.
	// The number of a node that is forgotten may be given to another. So it names nobody in a grant that is older than this.
	forgottenAt map[int32]int64
	departed    [2]map[uint64]Ref // By the hash of the name; the newer first.
	totals      Totals
	choices     ring[Choice] // One for each line of a failure, up to the number that has been explained.
	explained   int
}

func New() *History {
	h := &History{seed: maphash.MakeSeed(), forgottenAt: map[int32]int64{}}
	for which, share := range [...]int{failed: 1, planned: plannedShare} {
		j := &h.journals[which]
		j.last = Ref(which)
		j.losses.size = keptLosses / share
		j.lines.size = keptLosses / share
		j.grants.size = keptGrants / share
		j.tags.size = keptGrants / share
	}
	h.choices.size = keptLosses
	return h
}

// Advance takes the date of the commands that are applied next. A leader whose clock is behind the last one's turns nothing back.
func (h *History) Advance(unixMilli int64) {
	h.now = max(h.now, unixMilli)
	if h.since == 0 {
		h.since = h.now
	}
}

// EndedToo notes the end of a lease as part of its node's latest loss, and returns what the shard should keep while it is vacant.
// It returns zero if that loss was another. Nearly every lease in a storm goes this way, and is spared the making of an End.
func (h *History) EndedToo(node int32, cause pb.Failover_Cause) Ref {
	if int(node) >= len(h.latest) {
		return 0
	}
	l := h.loss(h.latest[node])
	if l == nil || l.Cause != cause || h.now-l.at > oneLoss {
		return 0
	}
	h.totals.Ended[cause]++
	l.shards++
	return l.ref
}

// Ended is like EndedToo, for the first lease of a loss.
func (h *History) Ended(e End) Ref {
	h.totals.Ended[e.Cause]++
	j := &h.journals[failed]
	if e.Cause == pb.Failover_HANDED_OVER {
		j = &h.journals[planned]
	}
	j.last += 2
	if j.last.place() < 0 { // The count has wrapped.
		j.last += 2
	}
	*j.losses.at(j.last.place()) = loss{End: e, ref: j.last, at: h.now, shards: 1}
	for int(e.Node) >= len(h.latest) {
		h.latest = append(h.latest, 0)
	}
	h.latest[e.Node] = j.last
	return j.last
}

// loss returns nil for one that has been overwritten.
func (h *History) loss(ref Ref) *loss {
	if ref.place() < 0 {
		return nil
	}
	if l := h.journals[ref.journal()].losses.at(ref.place()); l.ref == ref {
		return l
	}
	return nil
}

// Prefetch reads what Granted will need for each of some losses, and returns a number that means nothing.
func (h *History) Prefetch(refs []Ref) (sum int) {
	for _, ref := range refs {
		if losses := &h.journals[ref.journal()].losses; ref.place() >= 0 {
			sum += int(losses.made(ref.place()).ledAgain)
		}
	}
	return sum
}

// Granted notes that a shard which was left with that Ref has a holder again.
func (h *History) Granted(shard string, ref Ref, to int32, token uint64) {
	l := h.loss(ref)
	if l == nil {
		return
	}
	vacant := uint32(min(h.now-l.at, 1<<32-1))
	l.ledAgain++
	l.slowest = vacant
	hash, j := maphash.String(h.seed, shard), &h.journals[ref.journal()]
	j.tags.push(uint32(hash))
	g := grant{uint32(hash >> 32), ref, to, vacant}
	j.grants.push(g)
	if l.ledAgain > l.counted {
		j.addLine(l, Line{Shard: shard, Token: token, grant: g})
	}
	if ref.journal() == failed {
		h.totals.add(vacant)
	}
}

// Forgotten notes that a node's number is free.
func (h *History) Forgotten(node int32) {
	h.forgottenAt[node] = h.now
	if int(node) < len(h.latest) {
		h.latest[node] = 0
	}
}

// Departed keeps the Ref of a vacant shard that is leaving the table, as one does that has no candidates.
func (h *History) Departed(shard string, ref Ref) {
	if ref == 0 {
		return
	}
	if h.departed[0] == nil || len(h.departed[0]) >= keptDeparted {
		h.departed = [2]map[uint64]Ref{{}, h.departed[0]}
	}
	h.departed[0][maphash.String(h.seed, shard)] = ref
}

// RefOf returns the Ref with which a shard that is not in the table has left it, or zero.
func (h *History) RefOf(shard string) Ref {
	if h.departed[0] == nil {
		return 0
	}
	hash := maphash.String(h.seed, shard)
	if ref := h.departed[0][hash]; ref != 0 {
		return ref
	}
	return h.departed[1][hash]
}
