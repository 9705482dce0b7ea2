package world

import (
	"math"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/hosting"
	"tenure/internal/core/replica"
)

// The queues that a real server has outside its replica, with the same rules: see package backpressure.

// enqueue puts a call in the inbox, or refuses it.
func (h *host) enqueue(req replica.Request) *pb.Refusal {
	req.Arrived = h.Clock()
	return h.inbox.Put(&h.policy, req.Session, req)
}

// takeIn empties the inbox. The more urgent classes go first, so calls that were sent together change places.
func (h *host) takeIn() { h.hand(h.take(math.MaxInt, 0)) }

func (h *host) take(turn, shardsChanged int) []hosting.Arrival {
	var taken hosting.Intake
	h.inbox.Take(h.Clock(), turn, shardsChanged, &taken)
	return slices.Concat(taken[:]...)
}

func (h *host) hand(arrivals []hosting.Arrival) {
	lag := h.lag()
	for _, a := range arrivals {
		lag = max(lag, hosting.Lag(classOf(a), h.Clock().Sub(a.Arrived)))
		if a.Relayed == nil {
			h.replica.Submit(h.Clock(), a.Request)
		} else {
			h.replica.Receive(h.Clock(), a.Relayed)
		}
	}
	if len(arrivals) > 0 {
		h.replica.Lagging(lag)
	}
}

func classOf(a hosting.Arrival) pb.Class {
	if a.Relayed == nil {
		return a.Call.Kind().Class
	}
	class, _ := a.Relayed.Relays()
	return class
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
