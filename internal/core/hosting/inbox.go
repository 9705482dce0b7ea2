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
var shares = [pb.Classes]float64{pb.Renewals: 16, pb.Grants: 2, pb.Metadata: 1}

// atIntake is the part of a call's weight that taking it in costs. A grant's is mostly spent on applying it, which the log's window paces.
var atIntake = [pb.Classes]float64{pb.Renewals: 1, pb.Grants: 0.25, pb.Metadata: 1}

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
}

// A classQueue serves a leader's replies before any call. They end work that has been paid for, and are no more than we have relayed.
type classQueue struct {
	replies, calls fair
	first          firstFew // They came before any of the calls.
}

// maxUnsorted is the cost of the calls that are served in the order of their coming, when they find no other waiting. Those of all
// the classes are little over half of a turn, so to sort them by caller would delay them all and favour none.
const maxUnsorted = 128

// firstFew are those calls. None joins them until all have been taken, once they have cost maxUnsorted.
type firstFew struct {
	calls      []weighed
	taken      int
	cost, left int // Of all, and of those that have yet to be taken.
}

type weighed struct {
	replica.Request
	cost int
}

func (f *firstFew) add(r replica.Request, cost int) (fits bool) {
	if f.cost+cost > maxUnsorted {
		return false
	}
	f.calls = append(f.calls, weighed{r, cost})
	f.cost += cost
	f.left += cost
	return true
}

func (f *firstFew) next() weighed {
	w := f.calls[f.taken]
	f.taken++
	if f.left -= w.cost; f.left == 0 {
		clear(f.calls)
		*f = firstFew{calls: f.calls[:0]}
	}
	return w
}

func (f *firstFew) waiting() []weighed { return f.calls[f.taken:] }

type fair = backpressure.Fair[source, Arrival]

// A source is one of this server's callers, or another server.
type source struct {
	id    uint64
	relay bool
}

func (c *classQueue) Cost() int { return c.replies.Cost() + c.first.left + c.calls.Cost() }

func (c *classQueue) queues() [2]*fair { return [2]*fair{&c.replies, &c.calls} }

func (c *classQueue) next(wanted func(Arrival) bool) (a Arrival, cost int, ok bool) {
	if c.replies.Cost() > 0 {
		return c.replies.Next(wanted)
	}
	if c.first.left > 0 {
		w := c.first.next()
		return Arrival{Request: w.Request}, w.cost, true
	}
	return c.calls.Next(wanted)
}

// Put queues a caller's request, or refuses it.
func (in *Inbox) Put(policy *backpressure.Policy, caller uint64, r replica.Request) *pb.Refusal {
	kind := r.Call.Kind()
	class := &in.classes[kind.Class]
	if refusal := policy.AtInbox(class.first.left + class.calls.Cost()); refusal != nil {
		return refusal
	}
	if class.calls.Cost() > 0 || !class.first.add(r, kind.Weight) {
		class.calls.Add(source{id: caller}, false, Arrival{Request: r}, kind.Weight)
	}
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

// An Intake is what one turn of the loop takes in.
type Intake [pb.Classes][]Arrival

// Take adds a turn's worth to an intake. A turn that follows much applying takes in as much again, since
// applying is a queue too, and would otherwise have nearly all of the loop.
func (in *Inbox) Take(now mono.Instant, turn, shardsChanged int, taken *Intake) {
	wanted := wantedAt(now)
	for room := float64(turn + shardsChanged); room > 0 && !in.Empty(); {
		class := in.nextClass()
		if a, cost, ok := in.classes[class].next(wanted); ok {
			taken[class] = append(taken[class], a)
			work := float64(cost) * atIntake[class]
			in.served[class] += work / shares[class]
			room -= work
		}
	}
}

// nextClass also keeps a class from saving up turns while it has nothing waiting.
func (in *Inbox) nextClass() pb.Class {
	next := pb.Classes
	for class := range pb.Classes {
		if in.classes[class].Cost() > 0 && (next == pb.Classes || in.served[class] < in.served[next]) {
			next = class
		}
	}
	least := in.served[next]
	for class := range in.served {
		in.served[class] = max(0, in.served[class]-least)
	}
	return next
}

func (in *Inbox) Empty() bool {
	return in.classes[pb.Renewals].Cost()+in.classes[pb.Grants].Cost()+in.classes[pb.Metadata].Cost() == 0
}

// Wait is for how long the oldest call of a class has waited.
func (in *Inbox) Wait(now mono.Instant, class pb.Class) (longest time.Duration) {
	if first := in.classes[class].first.waiting(); len(first) > 0 {
		longest = max(0, now.Sub(first[0].Arrived))
	}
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
		for _, w := range in.classes[class].first.waiting() {
			if !yield(Arrival{Request: w.Request}) {
				return
			}
		}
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
