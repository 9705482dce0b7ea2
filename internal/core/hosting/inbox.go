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

// An Inbox holds calls until the loop takes them in, whether they come from this server's callers or are relayed by another.
// Within a class it serves the callers in turn.
type Inbox struct {
	classes [pb.Classes]classQueue
}

// An Arrival is a caller's request, or else an envelope of relayed calls and replies, of which only Arrived is set.
type Arrival struct {
	replica.Request
	Relayed *wire.Envelope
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
		waiting.Add(from, true, Arrival{replica.Request{Arrived: now}, e}, cost)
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

// Take appends the next arrivals of a class, until they have the weight. It reports whether more are waiting.
func (in *Inbox) Take(now mono.Instant, class pb.Class, weight int, taken []Arrival) (_ []Arrival, more bool) {
	waiting, wanted := &in.classes[class], wantedAt(now)
	for weight > 0 && waiting.Cost() > 0 {
		if a, cost, ok := waiting.next(wanted); ok {
			taken = append(taken, a)
			weight -= cost
		}
	}
	return taken, waiting.Cost() > 0
}

const (
	// A turn takes renewals in for this long, which is enough for thousands, and too short to keep the loop from Raft.
	renewalsTime = 32 * time.Millisecond
	// Grants are taken in for this long, and so is metadata.
	othersTime = time.Millisecond
	// Beside long flushes each of the two has this part of the loop instead. While renewals are left waiting, it has no more.
	othersPart = 12
)

// An Intake divides the loop among the classes. It goes by the clock and not by weights, since what a call costs depends on the table, the
// cache and the machine. So however dear the other calls are, each turn takes all of a fleet's renewals, unless the server is starved.
type Intake struct {
	leftAt mono.Instant                   // When the last turn left calls waiting, or zero.
	paces  [pb.Classes]backpressure.Pacer // Of the other classes, beside waiting renewals.
}

// Turn has take hand calls to the replica, a batch at a time, and reports whether any are left. take is as Inbox.Take.
func (in *Intake) Turn(batch int, now func() mono.Instant, take func(class pb.Class, weight int) (more bool)) (left bool) {
	at := now()
	takeFor := func(class pb.Class, lasts time.Duration) (more bool) {
		until := at.Add(lasts)
		for more = true; more && at < until; at = now() {
			more = take(class, batch)
		}
		return more
	}
	lasts := othersTime
	if in.leftAt != 0 {
		lasts = max(lasts, at.Sub(in.leftAt)/othersPart)
	}
	starved := takeFor(pb.Renewals, renewalsTime)
	left = starved
	for class := pb.Grants; class < pb.Classes; class++ {
		pace, began := &in.paces[class], at
		if !starved {
			*pace = backpressure.Pacer{}
		}
		if pace.Debt(at) == 0 {
			left = takeFor(class, lasts) || left
			pace.Spend(began, othersPart*at.Sub(began))
		}
	}
	if in.leftAt = 0; left {
		in.leftAt = at
	}
	return left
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
