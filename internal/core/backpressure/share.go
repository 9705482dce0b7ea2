package backpressure

import (
	"time"

	pb "tenure/api/tenure/v1"
)

// Credit asks every session for less, and the queues' bounds refuse whoever comes last. Neither stops one caller that
// heeds nothing from taking all there is. So each caller has a share: an equal one while there are few, and never less
// than an eighth, since most of a fleet use next to none of theirs. Package server/callers keeps the accounts.
const mostShares = 8

// Pace is how much of a core's time one of so many callers may cost a server that has so many cores.
func Pace(cores, callers int) float64 {
	return max(float64(cores)/float64(max(callers, 1)), 1.0/mostShares)
}

// Burst is how far a caller may get ahead of its pace. It covers all that a node with 3,000 shards sends when it joins.
const Burst = 100 * time.Millisecond

// What a caller is charged for each thing that it makes a server do. These are rough figures for a core of today. They are
// fixed, and not timed, or a server that had been frozen would bill that to whoever it was serving.
const (
	HandshakeCost = 500 * time.Microsecond
	PageCost      = time.Millisecond      // The metrics, a file of the status page, or a page of a watcher's opening list.
	RequestCost   = 30 * time.Microsecond // A unary call, or the opening of a stream.
	TransferCost  = 5 * time.Microsecond  // A read or a write of a socket.
	ByteCost      = time.Nanosecond
	FieldCost     = 100 * time.Nanosecond // Decoding one.
	WeightCost    = time.Microsecond      // Answering a call, for each of its pb.Kind.Weight, even with a refusal.
)

// CostOf is the charge for a call that has been let in, for what it costs further on. One leader serves what a caller gets
// through every server's door, so the cost to the door alone would be far too little.
func CostOf(kind pb.Kind) time.Duration {
	const served = 8 * time.Microsecond // Relayed, judged by the leader, and answered.
	size := time.Duration(kind.Weight) * WeightCost
	switch {
	case kind.Is(pb.ReadOnly):
		return size // Its share of open calls holds it back, and its answer is charged.
	case kind.Is(pb.Logged | pb.DrawsNotices):
		return 120 * size // Every server applies and stores each candidacy, and a vacant shard's sets off a canvass.
	case kind.Is(pb.Logged) && kind.Class == pb.Grants:
		return 10 * size
	}
	return served + size
}

// ShareWeight is what a call counts for in its caller's share. What a read will cost is known, and charged, only once it is
// done. So a caller among many may have just 256 open, which are a quarter of a second's work if each fetches a megabyte.
func ShareWeight(kind pb.Kind) int {
	if kind.Is(pb.LargeAnswer) {
		return max(kind.Weight, 16)
	}
	return kind.Weight
}

const overShare = "this caller has its share of the calls of this kind open"

// AtShare judges a call whose caller, one of so many, has so much of its class open. A leader bounds what all servers
// have relayed, so a caller that has its eighth at each of seven still leaves room for the rest.
func (p *Policy) AtShare(class pb.Class, open, callers int) *pb.Refusal {
	if open >= p.share(class, callers) {
		return p.refuse(overShare)
	}
	return nil
}

func (p *Policy) share(class pb.Class, callers int) int {
	return p.Open[class] / min(max(callers, 1), mostShares)
}

// ShareWindow is the credit with which a caller keeps such reads or writes just within its share. A session that has been refused
// one is given that for NarrowFor. An honest node then holds its calls back, where it would otherwise wait out a hint for each.
func (p *Policy) ShareWindow(kind pb.Kind, callers int) uint32 {
	return uint32(p.share(kind.Class, callers) * 7 / 8 * kind.Weight / ShareWeight(kind))
}

const NarrowFor = 10 * time.Second
