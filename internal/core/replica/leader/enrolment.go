package leader

import (
	"time"

	"tenure/internal/core/lease"
	"tenure/internal/core/queue"
	"tenure/internal/core/replica/requests"
)

const (
	// By pb.Kind.Weight: 16,000 candidacies, which take some tens of milliseconds to apply.
	enrolmentWindow = 2 << 10
	// Each time that a commit usually takes this long adds another window, so that slow disks do not slow the flow.
	windowPer = 25 * time.Millisecond
)

// enrolment lets registrations, deregistrations and stands into the log only as fast as they come out of it.
//
// A fleet that returns has seconds of them, since each names or withdraws all of a node's candidacies. The log is first
// in, first out, so every write, grant and expiry would wait behind them there. They wait here instead, and registrations go
// first, because a node can do nothing else until it has registered.
type enrolment struct {
	registrations, stands []*requests.Call // Deregistrations are among the first.
	admitted              []enrolling      // Oldest first.
	weight                int              // Of those.
}

type enrolling struct {
	call   *requests.Call
	weight int
}

// over needs more than an answer. In a long queue calls get their turn just before they time out, and if that made room for
// others the whole queue would go into the log.
func (e enrolling) over() bool { return e.call.Answered() && !e.call.InDoubt }

// add reports whether the call is one that must wait its turn.
func (e *enrolment) add(c *requests.Call) bool {
	switch {
	case c.GetRegister() != nil, c.GetDeregister() != nil:
		e.registrations = append(e.registrations, c)
	case c.GetStand() != nil:
		e.stands = append(e.stands, c)
	default:
		return false
	}
	return true
}

// admit gives start the calls for which there is room.
func (e *enrolment) admit(office *lease.Office, usualCommit time.Duration, start func(*requests.Call)) {
	for len(e.admitted) > 0 && e.admitted[0].over() {
		e.weight -= queue.Shift(&e.admitted).weight
	}
	window := enrolmentWindow * (1 + int(usualCommit/windowPer))
	for _, waiting := range []*[]*requests.Call{&e.registrations, &e.stands} {
		for len(*waiting) > 0 && e.weight < window {
			c := queue.Shift(waiting)
			if !c.Answered() {
				start(c)
			}
			if !c.Answered() { // One that was refused at once must not hold up the rest.
				next := enrolling{c, weigh(office, c)}
				e.admitted = append(e.admitted, next)
				e.weight += next.weight
			}
		}
	}
}

// weigh counts the candidacies and leases of an incarnation that ends, at which its Kind can only guess.
func weigh(office *lease.Office, c *requests.Call) int {
	if c.GetStand() != nil {
		return c.Kind.Weight
	}
	name, _ := c.Actor()
	if n := office.NodeNamed(name); n != nil {
		return 1 + (len(n.Stands)+len(n.Held))/64
	}
	return 1
}
