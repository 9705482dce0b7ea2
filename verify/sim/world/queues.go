package world

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
)

// The queues that a real server has outside its replica, with the same rules: see package backpressure.

// intake is a server's inbox: the calls that wait for its next flush.
type intake struct {
	requests [pb.Classes][]replica.Request
	weight   [pb.Classes]int
}

// enqueue puts a call in the inbox, or refuses it.
func (h *host) enqueue(req replica.Request) *pb.Refusal {
	kind := req.Call.Kind()
	if refusal := h.policy.AtInbox(h.intake.weight[kind.Class]); refusal != nil {
		return refusal
	}
	h.intake.requests[kind.Class] = append(h.intake.requests[kind.Class], req)
	h.intake.weight[kind.Class] += kind.Weight
	return nil
}

// takeIn gives the replica the more urgent classes first, so calls that were sent together change places.
func (h *host) takeIn() {
	for _, requests := range h.intake.requests {
		for _, req := range requests {
			h.replica.Submit(h.Clock(), req)
		}
	}
	h.intake = intake{}
}

// read takes a frame of calls off the session's socket.
func (c *session) read(calls *pb.Calls) {
	h := c.server.host
	if h.poller != nil {
		h.poller.arrive(c, calls)
		return
	}
	c.take(calls, h.w.Chance(h.w.Saturation))
	h.stir()
}

func (c *session) take(calls *pb.Calls, saturated bool) {
	h := c.server.host
	for _, call := range calls.Calls {
		kind := call.Kind()
		send := h.w.checked(call, func(a *pb.Answer) { c.push(replica.Reply{Kind: kind, Answer: a}) })
		answer := func(a *pb.Answer) { send(h.policy.AtOutbox(kind, a, c.unsentBytes)) }
		var refusal *pb.Refusal
		if saturated {
			refusal = h.policy.AtSocket(h.Clock(), call, &c.exemption)
		}
		if refusal != nil {
			answer(refusalTo(call, refusal))
		} else {
			h.submit(replica.Request{Session: c.id, Call: call}, answer, func() {})
		}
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
