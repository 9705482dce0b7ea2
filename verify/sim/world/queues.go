package world

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
	"tenure/internal/core/replica"
	"tenure/internal/core/wire"
)

// The queues that a real server has outside its replica, with the same rules: see package backpressure.

// intake is a server's inbox: the calls that wait for its next flush.
type intake struct {
	classes [pb.Classes][]arrival
	weight  [pb.Classes]int
}

// An arrival is a caller's request, or else an envelope of relayed calls and replies.
type arrival struct {
	replica.Request
	relayed *wire.Envelope
	weight  int
}

func (in *intake) add(class pb.Class, a arrival) {
	in.classes[class] = append(in.classes[class], a)
	in.weight[class] += a.weight
}

// take returns about so much of each class, the more urgent first, so calls that were sent together change places.
func (in *intake) take(now mono.Instant, enough [pb.Classes]int) (taken []arrival) {
	for class := range in.classes {
		waiting := &in.classes[class]
		for room := enough[class]; len(*waiting) > 0 && room > 0; {
			a := queue.Shift(waiting)
			in.weight[class] -= a.weight
			if !backpressure.Abandoned(a.relayed, now.Sub(a.Arrived)) {
				taken = append(taken, a)
				room -= a.weight
			}
		}
	}
	return taken
}

func (in *intake) sweep(now mono.Instant) {
	for class := range in.classes {
		in.classes[class] = slices.DeleteFunc(in.classes[class], func(a arrival) bool {
			abandoned := backpressure.Abandoned(a.relayed, now.Sub(a.Arrived))
			if abandoned {
				in.weight[class] -= a.weight
			}
			return abandoned
		})
	}
}

func (in *intake) renewalsWait(now mono.Instant) time.Duration {
	if waiting := in.classes[pb.Renewals]; len(waiting) > 0 {
		return now.Sub(waiting[0].Arrived)
	}
	return 0
}

func (in *intake) empty() bool { return in.weight == [pb.Classes]int{} }

// enqueue puts a call in the inbox, or refuses it.
func (h *host) enqueue(req replica.Request) *pb.Refusal {
	kind := req.Call.Kind()
	if refusal := h.policy.AtInbox(h.intake.weight[kind.Class]); refusal != nil {
		return refusal
	}
	req.Arrived = h.Clock()
	h.intake.add(kind.Class, arrival{Request: req, weight: kind.Weight})
	return nil
}

func (h *host) takeIn() { h.hand(h.intake.take(h.Clock(), h.intake.weight)) }

func (h *host) hand(arrivals []arrival) {
	lag := h.lag()
	for _, a := range arrivals {
		lag = max(lag, h.Clock().Sub(a.Arrived))
		if a.relayed == nil {
			h.replica.Submit(h.Clock(), a.Request)
		} else {
			h.replica.Receive(h.Clock(), a.relayed)
		}
	}
	if len(arrivals) > 0 {
		h.replica.Lagging(lag)
	}
}

// read takes a frame of calls off the session's socket.
func (c *session) read(calls *pb.Calls) {
	h := c.server.host
	if h.poller != nil {
		h.poller.arrive(c, calls)
		return
	}
	c.take(calls)
	h.stir()
}

func (c *session) take(calls *pb.Calls) {
	h := c.server.host
	for _, call := range calls.Calls {
		kind := call.Kind()
		send := h.w.checked(call, func(a *pb.Answer) { c.push(replica.Reply{Kind: kind, Answer: a}) })
		answer := func(a *pb.Answer) { send(h.policy.AtOutbox(kind, a, c.unsentBytes)) }
		h.submit(replica.Request{Session: c.id, Call: call}, answer, func() {})
	}
}

// push sends a reply. It counts as unsent until it arrives, as if the sockets had no buffers.
func (c *session) push(reply replica.Reply) {
	if c.closed {
		return
	}
	w := c.server.w
	if refusal := c.server.host.policy.Unread(c.unsentBytes); refusal != nil {
		w.countOverload(refusal)
		c.close()
		return
	}
	d := &pb.Delivery{}
	if reply.Answer != nil {
		w.countOverload(reply.Answer.GetRefusal())
		d.Answers = []*pb.Answer{reply.Answer}
	} else {
		d.Notices = []*pb.Notice{reply.Notice}
	}
	c.write(d, reply.Size())
}

func (c *session) write(d *pb.Delivery, bytes int) {
	c.unsentBytes += bytes
	if p := c.server.host.poller; p == nil {
		c.carry(d, bytes)
	} else if c.accepted {
		p.write(c, d, bytes)
	}
}

func (c *session) carry(d *pb.Delivery, bytes int) {
	if h := c.server.host; h != nil {
		d.Credit = h.replica.Credit()
	}
	c.down.send(func() {
		c.unsentBytes -= bytes
		c.delivered(d)
	})
}

func refusalTo(call *pb.Call, refusal *pb.Refusal) *pb.Answer {
	a := refusal.Answer()
	a.Id = call.Id
	return a
}

func (w *World) countOverload(refusal *pb.Refusal) {
	if refusal.GetReason() == pb.Reason_OVERLOADED {
		w.Overloads[refusal.Message]++
	}
}
