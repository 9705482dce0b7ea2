package backpressure

import (
	"time"

	pb "tenure/api/tenure/v1"
)

// Credit asks every session for less, and the queues' bounds refuse whoever comes last. Neither stops one caller that
// heeds nothing from taking all there is. So each caller has a share. One leader serves what a caller gets through every
// server's gateway, so a caller that has its share at each of them must still leave one for the rest. That is plenty, since
// most of a fleet use next to none of theirs. Package server/callers keeps the accounts.
const shares = pb.MaxVoters + 1

// Pace is how much of a core's time one of so many callers may cost a server that has so many cores. While they
// are few they divide the cores, but the loop has only one. However many they are, each may have a sixteenth of a
// small server, and a quarter of a core on one of four or more.
func Pace(cores, callers int) float64 {
	least := float64(min(max(cores, 2), 4)) / 16
	return min(max(float64(cores)/float64(max(callers, 1)), least), 1)
}

// Burst is how far a caller may get ahead of its pace: 30,000 small calls, 200,000 candidacies or 150 MB of values. That is about what a class's
// bound holds, so one that sends too much all at once is refused promptly, and only one that goes on is left unread.
const Burst = 300 * time.Millisecond

// What a caller is charged for each thing that it makes a server do. These are rough figures for a core of today. They are
// fixed, and not timed, or a server that had been frozen would bill that to whoever it was serving.
const (
	PageCost     = time.Millisecond      // The metrics, or a file of the status page.
	RequestCost  = 30 * time.Microsecond // A unary call, or the opening of a stream.
	TransferCost = 5 * time.Microsecond  // A read or a write of a socket.
	ByteCost     = time.Nanosecond       // Copying, encrypting and sending one.
	CodingCost   = 4 * time.Nanosecond   // Encoding or decoding a byte of a page, a backup or an answer of etcd's.
	FieldCost    = 100 * time.Nanosecond // Decoding one, or looking at one item of many.
	WeightCost   = time.Microsecond      // Answering a call, for each of its pb.Kind.Weight, even with a refusal.
)

// CostOf is the charge for a call that has been let in, for what it costs further on.
func CostOf(kind pb.Kind) time.Duration {
	const served = 8 * time.Microsecond // Relayed, judged by the leader, and answered.
	size := time.Duration(kind.Weight) * WeightCost
	switch {
	case kind.Is(pb.ReadOnly):
		return size // Its share of open calls holds it back, and its answer is charged.
	case kind.Is(pb.Logged) && kind.Class == pb.Grants:
		return 10 * size
	}
	return served + size
}

// ShareWeight is what a call counts for in its caller's share. What a read will cost is known, and charged, only once it is
// done. So a caller may have just 256 open, which are a quarter of a second's work if each fetches a megabyte.
func ShareWeight(kind pb.Kind) int {
	if kind.Is(pb.LargeAnswer) {
		return max(kind.Weight, 16)
	}
	return kind.Weight
}

// Share is how much of a class one caller may have open at one server.
func (p *Policy) Share(class pb.Class) int { return p.Open[class] / shares }

// AtShare judges a call whose caller has so much of its class open.
func (p *Policy) AtShare(class pb.Class, open int) *pb.Refusal {
	if open >= p.Share(class) {
		return p.OverShare()
	}
	return nil
}

func (p *Policy) OverShare() *pb.Refusal {
	return p.refuse("this caller has its share of the calls of this kind open")
}

// AtUnaryRead judges a unary call whose caller has so much of its earlier answers unsent. They leave together, at the caller's pace, so
// with hundreds every one would be late. Unlike AtOutbox it comes before the read, which would use up that pace in vain.
func (p *Policy) AtUnaryRead(kind pb.Kind, unsentBytes int) *pb.Refusal {
	if kind.Is(pb.LargeAnswer) && 2*unsentBytes >= p.UnsentBytes {
		return p.refuse("this caller is behind with the answers to earlier reads")
	}
	return nil
}

// Crowding is what to add to a caller's unsent bytes, when all callers together have so many in large answers. Beyond eight callers'
// worth each is allowed less, as in a switch's shared buffer. So the sum is bounded, at 128 MB, and the last to be refused are those that keep up.
func (p *Policy) Crowding(allUnsentBytes int) int {
	return max(0, allUnsentBytes/shares-p.UnsentBytes/2)
}

// ShareWindow is the credit with which a caller keeps such reads or writes just within its share. A session that has been refused
// one is given that for NarrowFor. An honest node then holds its calls back, where it would otherwise wait out a hint for each.
func (p *Policy) ShareWindow(kind pb.Kind) uint32 {
	return uint32(p.Share(kind.Class) * 7 / 8 * kind.Weight / ShareWeight(kind))
}

const NarrowFor = 10 * time.Second
