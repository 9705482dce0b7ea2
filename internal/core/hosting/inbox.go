package hosting

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// shares divide the loop among the classes that have calls waiting. Renewals come nearly first, since those that expire unserved
// come again, and cost leases. Nothing is shut out, and what one class leaves goes to the others.
var shares = [pb.Classes]float64{pb.Renewals: 16, pb.Grants: 4, pb.Metadata: 1}

// An Inbox holds calls until the loop takes them in, whether they come from this server's callers or are relayed by another.
// It serves the classes by their shares, and within a class the callers in turn.
type Inbox struct {
	classes [pb.Classes]classQueue
	served  [pb.Classes]float64 // What each class has cost, over its share. The least goes next.
}

// An Arrival is a caller's request, or else an envelope of relayed calls and replies, of which only Arrived is set.
type Arrival struct {
	replica.Request
	Relayed *wire.Envelope
	Class   pb.Class // Take sets it.
}

// A classQueue serves a leader's replies before any call. They end work that has been paid for, and are no more than we have relayed.
type classQueue struct {
	replies, calls fair
}

type fair = backpressure.Fair[source, Arrival]

// A source is one of this server's callers, or another server.
type source struct {
	id    uint64
	relay bool
}

func (c *classQueue) Cost() int { return c.replies.Cost() + c.calls.Cost() }

func (c *classQueue) queues() [2]*fair { return [2]*fair{&c.replies, &c.calls} }

func (c *classQueue) next(wanted func(Arrival) bool) (a Arrival, cost int, ok bool) {
	if c.replies.Cost() > 0 {
		return c.replies.Next(wanted)
	}
	return c.calls.Next(wanted)
}

// Put queues a caller's request, or refuses it.
func (in *Inbox) Put(policy *backpressure.Policy, caller uint64, r replica.Request) *pb.Refusal {
	kind := r.Call.Kind()
	if refusal := policy.AtInbox(in.classes[kind.Class].calls.Cost()); refusal != nil {
		return refusal
	}
	in.classes[kind.Class].calls.Add(source{id: caller}, false, Arrival{Request: r}, kind.Weight)
	return nil
}

// PutRelayed queues an envelope. Like any other it may be lost: if its senders have overrun their own bounds, or it waits too long.
func (in *Inbox) PutRelayed(now mono.Instant, e *wire.Envelope, class pb.Class, cost int) {
	waiting, from := &in.classes[class].calls, source{e.From, true}
	if calls, _ := e.Relayed(); calls == 0 {
		waiting = &in.classes[class].replies
	}
	waiting.Trim(from, wantedAt(now)) // A starved server's turn can last for seconds.
	if waiting.Cost()+cost <= backpressure.RelayedBound(class) {
		waiting.Add(from, true, Arrival{Request: replica.Request{Arrived: now}, Relayed: e}, cost)
	}
}

// wantedAt is false for relayed calls that their relay will give up before they could be answered. They are dropped unread.
// To refuse them costs as much as to serve them, so a queue that once stood at that age would stay there.
func wantedAt(now mono.Instant) func(Arrival) bool {
	return func(a Arrival) bool {
		if a.Relayed == nil || now.Sub(a.Arrived) <= timing.CallTimeout*2/3 {
			return true
		}
		_, replies := a.Relayed.Relayed()
		return replies > 0
	}
}

// Take appends the next arrivals, until they have the weight or none is left. It returns the weight that they have.
func (in *Inbox) Take(now mono.Instant, weight int, withGrants bool, taken []Arrival) (_ []Arrival, took int) {
	wanted := wantedAt(now)
	waits := func(class int) bool {
		return in.classes[class].Cost() > 0 && (withGrants || pb.Class(class) != pb.Grants)
	}
	for took < weight {
		class, any := backpressure.Neediest(in.served[:], waits)
		if !any {
			break
		}
		if a, cost, ok := in.classes[class].next(wanted); ok {
			a.Class = pb.Class(class)
			taken = append(taken, a)
			in.served[class] += float64(cost) / shares[class]
			took += cost
		}
	}
	return taken, took
}

const (
	// In each of its halves, a turn takes calls in for this long. That is thousands, and keeps the loop from Raft for no longer than a flush does.
	halfTurn = 2 * time.Millisecond
	// It looks at the clock this often within the least weight that it takes.
	batches = 8
)

// TakeIn has take hand one turn's calls to the replica, and reports whether any may be left. take is as Inbox.Take.
//
// A grant may cost the loop a hundred times what its weight says, in this turn or in the flush. So renewals and metadata go first, by the
// clock, and however long turns become, each takes all of those that have gathered. A turn also has a least weight, or a starved
// server would spend its time on the overhead of turns.
func TakeIn(least int, now func() mono.Instant, take func(weight int, withGrants bool) (took int)) (more bool) {
	batch := max(1, least/batches)
	for _, withGrants := range []bool{false, true} {
		until := now().Add(halfTurn)
		for more = true; more && (now() < until || withGrants && least > 0); {
			took := take(batch, withGrants)
			least, more = least-took, took >= batch
		}
	}
	return more
}

func (in *Inbox) Empty() bool {
	return in.classes[pb.Renewals].Cost()+in.classes[pb.Grants].Cost()+in.classes[pb.Metadata].Cost() == 0
}

// Wait is for how long the oldest call of a class has waited.
func (in *Inbox) Wait(now mono.Instant, class pb.Class) (longest time.Duration) {
	for _, waiting := range in.classes[class].queues() {
		for a := range waiting.Firsts {
			longest = max(longest, now.Sub(a.Arrived))
		}
	}
	return longest
}

// All yields everything that waits.
func (in *Inbox) All(yield func(Arrival) bool) {
	for class := range in.classes {
		for _, waiting := range in.classes[class].queues() {
			for a := range waiting.All {
				if !yield(a) {
					return
				}
			}
		}
	}
}

// Lag is how much of a call's wait in the inbox should cost sessions their credit. Grants wait by design in a storm, while others pass.
func Lag(class pb.Class, waited time.Duration) time.Duration {
	if class == pb.Grants {
		return 0
	}
	return waited
}
