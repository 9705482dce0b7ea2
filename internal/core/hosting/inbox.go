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

// An Intake is what one turn of the loop takes in.
type Intake [pb.Classes][]Arrival

// Take adds a turn's worth to an intake. A turn that follows much applying takes in as much again, since
// applying is a queue too, and would otherwise have nearly all of the loop.
func (in *Inbox) Take(now mono.Instant, turn, shardsChanged int, taken *Intake) {
	wanted := wantedAt(now)
	waits := func(class int) bool { return in.classes[class].Cost() > 0 }
	for room := float64(turn + shardsChanged); room > 0 && !in.Empty(); {
		class, _ := backpressure.Neediest(in.served[:], waits)
		if a, cost, ok := in.classes[class].next(wanted); ok {
			taken[class] = append(taken[class], a)
			work := float64(cost) * atIntake[class]
			in.served[class] += work / shares[class]
			room -= work
		}
	}
}

// TakeRenewals adds renewals alone to an intake, up to a weight, and reports whether more are waiting.
func (in *Inbox) TakeRenewals(now mono.Instant, weight int, taken *Intake) (more bool) {
	waiting, wanted := &in.classes[pb.Renewals], wantedAt(now)
	for weight > 0 && waiting.Cost() > 0 {
		if a, cost, ok := waiting.next(wanted); ok {
			taken[pb.Renewals] = append(taken[pb.Renewals], a)
			weight -= cost
		}
	}
	return waiting.Cost() > 0
}

// overtime is how long a turn may spend on taking renewals in, which is time for thousands.
const overtime = 4 * time.Millisecond

// RenewOn takes in the renewals that a turn's share has left waiting. A grant may cost the loop forty times what its weight says, so turns can be
// so long that a share holds fewer renewals than arrive. It goes by the clock, so a starved server, which has spent that time on its share, takes no more.
// renewalsTook is what the share's own renewals took, and take hands the replica some more as TakeRenewals does.
func RenewOn(turn int, renewalsTook time.Duration, now func() mono.Instant, take func(weight int) (more bool)) {
	for until := now().Add(overtime - renewalsTook); now() < until && take(max(1, turn/8)); {
	}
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
