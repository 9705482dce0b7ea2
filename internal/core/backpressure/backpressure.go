// Package backpressure decides what a server refuses under load. A call passes five queues, and each has
// one rule here:
//
//	socket ──▶ inbox ──▶ open calls ──▶ log ──▶ unsent answers
//	AtSocket   AtInbox   AtReplica      AtLog   AtOutbox, Unread
//
// Whoever owns a queue says how long it is, and obeys. Every refusal is OVERLOADED with a retry hint, and
// comes before the call has had any effect. A renewal is refused only for other renewals. An empty queue takes
// a call of any size, so no bound can starve one for good.
//
// What a node does about a refusal is in package holder, and journal/overload.md has the measurements.
package backpressure

import (
	"math/rand/v2"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// Bounds are the lengths at which queues are full.
type Bounds struct {
	// For each class, by pb.Kind.Weight.
	Inbox int
	Open  [pb.Classes]int

	BacklogBytes int
	UnsentBytes  int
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
}

const (
	// Calls that may be shed get only one part in this many, so a flood of them leaves the rest a short queue.
	shedShare = 4
	// At most 16,000 calls a second from 4,000 sessions, which two cores can take beside the renewals.
	exemptEvery = 250 * time.Millisecond
)

const (
	socketsFull = "this server is behind with reading its sessions"
	inboxFull   = "this server is behind with calls of this kind"
	tooManyOpen = "too many calls of this kind are open"
	logFull     = "too much of the log is waiting to commit"
	outboxFull  = "the session is behind with the answers to earlier reads"
	unread      = "the session's answers are not being read"
)

// Messages has the message of each rule's refusal, so that a search can show that it has reached them all.
var Messages = []string{socketsFull, inboxFull, tooManyOpen, logFull, outboxFull, unread}

// A Policy has no state of its own. It is safe for concurrent use if Rand is.
type Policy struct {
	*Bounds
	Rand *rand.Rand // For retry hints.
}

// An Exemption is one session's right to get a call through a saturated server now and then. The zero
// Exemption is due at once on a clock that starts at zero or later.
type Exemption struct{ dueAt mono.Instant }

// AtSocket judges a call that is read while frames are coming faster than they can be read. The flood is
// then queueing in the sockets, where no other bound sees it, and renewals are behind it.
func (p *Policy) AtSocket(now mono.Instant, call *pb.Call, e *Exemption) *pb.Refusal {
	switch {
	case call.Kind().Class != pb.Metadata:
		return nil
	case call.Shed, now < e.dueAt:
		return p.refuse(socketsFull)
	}
	e.dueAt = now.Add(exemptEvery) // Its caller would only ask again, and could be refused for ever.
	return nil
}

// AtInbox judges a call that finds so much of its class waiting for the loop.
func (p *Policy) AtInbox(waiting int) *pb.Refusal {
	if waiting >= p.Inbox {
		return p.refuse(inboxFull)
	}
	return nil
}

// AtReplica judges a call that finds so much of its class taken in and not yet answered.
func (p *Policy) AtReplica(class pb.Class, shed bool, open int) *pb.Refusal {
	if shed {
		open *= shedShare
	}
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
	refused.Id = a.Id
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

// RetryHint draws how long a refused caller should wait.
func (p *Policy) RetryHint() time.Duration {
	return timing.MinRetryHint + time.Duration(p.Rand.Int64N(int64(timing.RetrySpread)+1))
}

func (p *Policy) refuse(message string) *pb.Refusal {
	return (&pb.Refusal{Reason: pb.Reason_OVERLOADED, Message: message}).After(p.RetryHint())
}
