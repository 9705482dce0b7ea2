package leader

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/placement"
	"tenure/internal/core/replica/requests"
)

// An accept that has an offer waits here until the chooser has decided what it wins. It then goes the way of any other.

// holdOffer takes an accept, and reports whether it has to wait or has been refused.
func (d *desk) holdOffer(c *requests.Call) bool {
	r := c.GetAccept()
	n, stale := d.office.Current(r.Node, r.Incarnation)
	switch {
	case stale != nil, d.estranged(c): // It is refused as any accept would be.
		return false
	case d.chooser.Holds(n, r): // This copy will be told what that one has won.
		d.block(c)
		return true
	case r.Offer == nil:
		return false
	}
	if o := d.chooser.TakeOffer(d.now(), n, r); o != nil {
		d.offers[o] = c
	} else {
		d.Requests.Refuse(c, pb.Refuse(pb.Reason_CONFLICT, "the roster is not open for those shards; name them"))
	}
	return true
}

// releaseOffers starts the accepts that the chooser is done with.
func (d *desk) releaseOffers() {
	d.chooser.TakeReady(func(o *placement.Offer) {
		c := d.offers[o]
		delete(d.offers, o)
		if !c.Answered() && d.office.MayRepeat(c.GetAccept()) { // A copy that names its shards may have got here first.
			r := c.GetAccept()
			named := pb.CallOf(&pb.AcceptRequest{Node: r.Node, Incarnation: r.Incarnation, Ttl: r.Ttl, RequestId: r.RequestId, Shards: o.Names()})
			if d.office.Repeats(named) {
				d.Requests.Refuse(c, pb.Refuse(pb.Reason_CONFLICT, "the request has been overtaken; name its shards"))
			}
		}
		if !c.Answered() {
			d.startOrWait(c)
		}
		if c.Answered() {
			d.chooser.Drop(o)
		}
	})
}

// heldOffers returns those accepts, in the order in which they came.
func (d *desk) heldOffers() (calls []*requests.Call) {
	for o := range d.chooser.HeldOffers {
		calls = append(calls, d.offers[o])
	}
	return calls
}
