package leader

import (
	"cmp"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/timing"
)

// A registration for the name of a process that may be live is kept open, so that it goes to the log the moment that the name is free
// (lease/contest.go). If it cannot be kept, it is refused as OVERLOADED, which every client retries.

// A contender is a registration that is being kept open.
type contender struct {
	call    *requests.Call
	contest *lease.Contest
}

func (d *dispatcher) refuseRegister(r *pb.RegisterRequest) *pb.Refusal {
	return cmp.Or(d.leaderState.RefuseSpelling(r), d.leaderState.RefuseRegister(r))
}

func (d *dispatcher) mayRegister(r *pb.RegisterRequest) bool {
	return d.refuseRegister(r) == nil && !d.leaderState.Contested(d.now(), r)
}

func (d *dispatcher) register(c *requests.Call, r *pb.RegisterRequest) {
	switch refusal := d.refuseRegister(r); {
	case refusal != nil:
		d.Requests.Refuse(c, refusal)
	case d.leaderState.Contested(d.now(), r):
		d.contend(contender{c, d.leaderState.Contest(d.now(), r)})
	default:
		d.propose(c)
	}
}

func (d *dispatcher) contend(w contender) {
	switch left, refusal := d.leaderState.Settle(d.now(), w.contest); {
	case refusal != nil:
		d.Requests.Refuse(w.call, refusal)
	case left == 0:
		d.decide(w.call)
	case d.mayKeepOpen(w.call):
		d.contenders = append(d.contenders, w)
	default:
		d.putOff(w, left)
	}
}

// mayKeepOpen ends the wait before a relay would give the call up. It also leaves most of the room for open calls to the stands and
// grants of a fleet that restarts together.
func (d *dispatcher) mayKeepOpen(c *requests.Call) bool {
	inTime := d.Env.Since(c.Arrived) < timing.CallTimeout-timing.RetrySpread
	return inTime && len(d.contenders)*c.Kind.Weight < d.Requests.Policy.Open[pb.Grants]/8
}

// putOff has the caller come back when the name will be free, or sooner, since the old process may yet be proved dead.
func (d *dispatcher) putOff(w contender, left time.Duration) {
	hint := min(left, d.Requests.Policy.RetryHint())
	w.contest.Await(d.now().Add(hint))
	d.Requests.Refuse(w.call, pb.Refuse(pb.Reason_OVERLOADED, "the last process of node %s may still be running; "+
		"ask again, and the name is yours in %v if that one stays silent", w.call.GetRegister().Node, left.Round(time.Millisecond)).After(hint))
}

// settleContests looks at each contender again.
func (d *dispatcher) settleContests() {
	all := d.contenders
	d.contenders = all[:0] // Each adds at most itself.
	for _, w := range all {
		if !w.call.Answered() {
			d.contend(w)
		}
	}
	clear(all[len(d.contenders):])
}

func (d *dispatcher) contending() (calls []*requests.Call) {
	for _, w := range d.contenders {
		calls = append(calls, w.call)
	}
	return calls
}
