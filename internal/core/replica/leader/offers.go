package leader

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/placement"
	"tenure/internal/core/queue"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// An accept that has an offer waits here until the chooser has decided what it wins. It then goes the way of any other.

type offers struct {
	byRequest map[placement.Request]*heldOffer
	inOrder   []*heldOffer // Those, and some that are finished.
}

// A heldOffer lasts until the log has answered it. It outlasts a call that is refused or waits too long, since its node will try again.
// To drop it would have every candidate of its shards read again, just when the leader is behind.
type heldOffer struct {
	*placement.Offer
	call *requests.Call
	// A node that finds us slow sends its calls again by another server. Those copies only wait, and share the answer.
	copies         []*requests.Call
	readyAt        mono.Instant // When the chooser was done with it, or its call last went on since. It is zero until then.
	logged, isOver bool
}

// holdOffer takes an accept, and reports whether it has to wait or has been refused.
func (d *dispatcher) holdOffer(c *requests.Call) bool {
	r := c.GetAccept()
	n, stale := d.leaderState.Current(r.Node, r.Incarnation)
	switch h := d.offers.byRequest[placement.RequestOf(r)]; {
	case stale != nil, d.estranged(c), h == nil && r.Offer == nil, h != nil && h.call == c: // It goes as any accept would.
		return false
	case h != nil && r.Offer == nil:
		d.block(c)
	case h != nil:
		c.InDoubt = true
		if h.copies = append(h.copies, c); h.readyAt != 0 && !h.logged && h.call.Answered() {
			d.startOffer(h)
		}
	default:
		if o := d.chooser.TakeOffer(d.now(), n, r); o == nil {
			d.askForNames(c)
		} else {
			h = &heldOffer{Offer: o, call: c}
			d.offers.byRequest[o.Request], d.offers.inOrder = h, append(d.offers.inOrder, h)
		}
	}
	return true
}

func (d *dispatcher) askForNames(c *requests.Call) {
	d.Requests.Refuse(c, pb.Refuse(pb.Reason_CONFLICT, "the roster is not open for those shards; name them"))
}

// releaseOffers starts the accepts that the chooser is done with, and gives up those whose nodes have not tried again.
func (d *dispatcher) releaseOffers() {
	d.chooser.TakeReady(d.now(), func(o *placement.Offer) { d.startOffer(d.offers.byRequest[o.Request]) })
	for all := &d.offers.inOrder; len(*all) > 0; d.finishOffer(queue.Shift(all)) {
		if h := (*all)[0]; !h.isOver && (h.readyAt == 0 || !h.call.Answered() || d.Env.Since(h.readyAt) < timing.Promise) {
			return
		}
	}
}

func (d *dispatcher) startOffer(h *heldOffer) {
	for h.readyAt = d.Env.Now; h.call.Answered() && len(h.copies) > 0; {
		h.call = queue.Shift(&h.copies)
	}
	switch c := h.call; {
	case c.Answered():
	case d.overtaken(h.Offer, c.GetAccept()):
		d.askForNames(c)
		d.finishOffer(h)
	default:
		d.startOrWait(c)
	}
}

// overtaken reports whether a copy that names its shards, or a later request for some of them, has been to the log first.
func (d *dispatcher) overtaken(o *placement.Offer, r *pb.AcceptRequest) bool {
	return d.leaderState.MayRepeat(r) && d.leaderState.Repeats(pb.CallOf(&pb.AcceptRequest{Node: r.Node, Incarnation: r.Incarnation, RequestId: r.RequestId, Shards: o.Names()}))
}

// award returns what to log for an accept that has an offer. It names no shard unless the chooser has been given that very call.
func (d *dispatcher) award(r *pb.AcceptRequest) (*pb.AcceptRequest, []*wire.Choice) {
	logged := &pb.AcceptRequest{Node: r.Node, Incarnation: r.Incarnation, Ttl: r.Ttl, RequestId: r.RequestId}
	var choices []*wire.Choice
	if h := d.offers.byRequest[placement.RequestOf(r)]; h != nil && h.call.GetAccept() == r {
		logged.Shards, choices = d.chooser.Award(d.now(), h.Offer)
		h.logged = true
	}
	return logged, choices
}

// concludeOffer takes what the log has made of an accept, and reports whether that had an offer. Its call may be over.
func (d *dispatcher) concludeOffer(cmd *wire.Command, c *requests.Call, a *pb.Answer) bool {
	r := cmd.GetCall().GetAccept()
	if r == nil {
		return false
	}
	h := d.offers.byRequest[placement.RequestOf(r)]
	if h == nil || h.call != c {
		return false
	}
	if won := a.GetAccept(); won != nil {
		won.Tokens = h.Spread(won.Tokens)
	}
	c.InDoubt = false
	for _, each := range append(h.copies, c) {
		d.Requests.Answer(each, &pb.Answer{Response: a.Response})
	}
	d.finishOffer(h)
	return true
}

func (d *dispatcher) finishOffer(h *heldOffer) {
	if h.isOver {
		return
	}
	delete(d.offers.byRequest, h.Request)
	d.chooser.Drop(h.Offer)
	for _, c := range h.copies {
		if !c.Answered() {
			d.askForNames(c)
		}
	}
	*h = heldOffer{isOver: true}
}

// heldOffers returns the calls that wait here, in the order in which they came.
func (d *dispatcher) heldOffers() (calls []*requests.Call) {
	for _, h := range d.offers.inOrder {
		if !h.isOver && h.readyAt == 0 {
			calls = append(calls, h.call)
		}
		calls = append(calls, h.copies...)
	}
	return calls
}
