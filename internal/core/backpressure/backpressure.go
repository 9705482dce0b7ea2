// Package backpressure decides what is served first, and keeps what waits at a server bounded.
//
// Calls are scheduled in two places: the inbox before the loop (hosting.Inbox), and the Window before the log. Both divide by sort of
// call and then by caller (fair.go), go by pb.Kind.Weight, and drop what is too late when its turn comes.
//
// With credit (credit.go), a server that is behind has its sessions send less. The rest bounds memory, against callers that ignore
// their credit and answers too large for it to count. A call passes four queues, and each has one rule here:
//
//	inbox ──▶ open calls ──▶ log ──▶ unsent answers
//	AtInbox   AtReplica      AtLog   AtOutbox, Unread
//
// Ahead of them all, each caller has only a share (share.go).
//
// Whoever owns a queue says how long it is, and obeys. Every refusal is OVERLOADED with a retry hint, and
// comes before the call has had any effect. A renewal is refused only for other renewals. An empty queue takes
// a call of any size, so no bound can starve one for good.
//
// What a node does about either is in package holder/calls, and journal/serving/credit.md has the measurements.
package backpressure

import (
	"math/rand/v2"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
)

// Bounds are the lengths at which queues are full.
type Bounds struct {
	// For each class, by pb.Kind.Weight.
	Inbox int
	Open  [pb.Classes]int

	BacklogBytes int
	UnsentBytes  int

	// Turn is how much one turn of the loop takes from the inbox.
	Turn int
	// LogPace is about how much the log applies and stores in a second. It sizes the Window.
	LogPace int
}

// MaxBacklogBytes is the default for the entries that a leader has proposed and not applied. A follower
// must have room for more than this.
const MaxBacklogBytes = 64 << 20

// DefaultBounds are those of every real server. The simulator draws smaller ones.
var DefaultBounds = &Bounds{
	Inbox: 32 << 10, // Two thirds of a second of the fleet's renewals. It fills only if the loop is starved.
	Open: [pb.Classes]int{
		pb.Renewals: 128 << 10, // The fleet's 48,000 a second through an election, several times over.
		pb.Grants:   128 << 10, // Every shard at once.
		pb.Metadata: 32 << 10,  // 22,000 a second through an election; or 32 MB, a quarter second of the disk's work.
	},
	BacklogBytes: MaxBacklogBytes,
	// Half is for large reads. The rest holds small answers to twice the 16,384 calls that a node may have open.
	UnsentBytes: 16 << 20,
	// A millisecond or two, so that a burst cannot keep the loop from Raft. A renewal waits through several turns, which at a starved
	// server are fifty times as long.
	Turn: 640,
	// 300,000 grants, 600,000 candidacies or 75 MB of values.
	LogPace: 75_000,
}

const (
	inboxFull   = "this server is behind with calls of this kind"
	tooManyOpen = "too many calls of this kind are open"
	logFull     = "too much of the log is waiting to commit"
	outboxFull  = "the session is behind with the answers to earlier reads"
	unread      = "the session's answers are not being read"
)

// Messages has the message of each rule's refusal, so that a search can show that it has reached them all.
var Messages = []string{inboxFull, tooManyOpen, logFull, outboxFull, unread}

// A Policy has no state of its own. It is safe for concurrent use if Rand is.
type Policy struct {
	*Bounds
	Rand *rand.Rand // For retry hints.
}

// AtInbox judges a call that finds so much of its class waiting for the loop.
func (p *Policy) AtInbox(waiting int) *pb.Refusal {
	if waiting >= p.Inbox {
		return p.refuse(inboxFull)
	}
	return nil
}

// RelayedBound is how much of a class may wait in the inbox before what other servers relay is dropped. Their callers
// cannot be refused from there, so it is as much as they can all have open.
func RelayedBound(class pb.Class) int { return pb.MaxVoters * DefaultBounds.Open[class] }

// AtReplica judges a call that finds so much of its class taken in and not yet answered.
func (p *Policy) AtReplica(class pb.Class, open int) *pb.Refusal {
	if open >= p.Open[class] {
		return p.refuse(tooManyOpen)
	}
	return nil
}

// AtLog judges a call that is about to be proposed. The bound on open calls is not enough: those that time
// out make room for more, but their entries stay.
func (p *Policy) AtLog(backlogBytes int) *pb.Refusal {
	if backlogBytes >= p.BacklogBytes {
		return p.refuse(logFull)
	}
	return nil
}

// AtOutbox judges an answer that finds so much waiting to be sent on its session, and returns what to send.
// A large one is to a read, which can be asked again, and gives way to a refusal.
func (p *Policy) AtOutbox(kind pb.Kind, a *pb.Answer, unsentBytes int) *pb.Answer {
	if !kind.Is(pb.LargeAnswer) || a.GetRefusal() != nil || 2*unsentBytes < p.UnsentBytes {
		return a
	}
	refused := p.refuse(outboxFull).Answer()
	refused.Id = a.GetId()
	return refused
}

// Unread judges a session that has so much waiting to be sent. A refusal ends it: the answers that remain
// cannot be taken back, and its caller will treat their calls as in doubt.
func (p *Policy) Unread(unsentBytes int) *pb.Refusal {
	if unsentBytes >= p.UnsentBytes {
		return p.refuse(unread)
	}
	return nil
}

// Overdue is the refusal of a call that has waited out its time while others were being served.
func (p *Policy) Overdue() *pb.Refusal {
	return p.refuse("the cluster is serving, but was too far behind to get to this call")
}

// Costly is the refusal of a call that would take its node beyond its allowance of the leader's time. See registry.LeaderState.Afford.
func (p *Policy) Costly() *pb.Refusal {
	return p.refuse("the node has sent too many calls that go through all of its leases or candidacies")
}

// DisksFilling is the refusal of a call that would write more than disks which are nearly full can take for now.
func (p *Policy) DisksFilling() *pb.Refusal {
	return p.refuse("the servers' disks are nearly full")
}

// RetryHint draws how long a refused caller should wait.
func (p *Policy) RetryHint() time.Duration {
	return timing.MinRetryHint + time.Duration(p.Rand.Int64N(int64(timing.RetrySpread)+1))
}

func (p *Policy) refuse(message string) *pb.Refusal {
	return (&pb.Refusal{Reason: pb.Reason_OVERLOADED, Message: message}).After(p.RetryHint())
}
