package leader

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/replica/requests"
)

// startOrWait keeps a call back if it is for the log, and its share of the window is full. The others are decided at once. Among
// those is the copy of a stand that has had its turn, which at the back of a long queue would time out again.
func (d *dispatcher) startOrWait(c *requests.Call) {
	work := backpressure.WorkOf(c.Call, c.Kind)
	if !c.Kind.Is(pb.Logged) || d.window.Open(work) || !d.mayPropose(c) {
		d.start(c)
		return
	}
	if refusal := d.Requests.Policy.AtLog(d.proposals.backlogBytes + d.window.Behind(work)<<10); refusal != nil {
		d.Requests.Refuse(c, refusal)
		return
	}
	node, _ := c.Actor()
	d.window.Wait(work, node, c, d.cost(c, work))
}

// admit starts the calls for which the log has room.
func (d *dispatcher) admit() {
	d.window.Stored(d.State.StoredIndex())
	d.window.Resize(d.Requests.Policy.LogPace, d.Requests.UnqueuedCommit())
	d.window.Admit(d.Requests.StillWanted, d.start)
}

// oldestHeld is for how long the oldest write has waited for room.
func (d *dispatcher) oldestHeld() (longest time.Duration) {
	for c := range d.window.Firsts(backpressure.Writing) {
		longest = max(longest, d.Env.Since(c.Arrived))
	}
	return longest
}

// charge takes a call that is about to be proposed.
func (d *dispatcher) charge(c *requests.Call) {
	work := backpressure.WorkOf(c.Call, c.Kind)
	d.window.Charge(work, d.cost(c, work))
}

// cost counts the candidacies and leases of an incarnation that ends, at which its Kind can only guess.
func (d *dispatcher) cost(c *requests.Call, work backpressure.Work) int {
	if work != backpressure.Registering {
		return c.Kind.Weight
	}
	name, _ := c.Actor()
	if n := d.leaderState.NodeNamed(name); n != nil {
		return 1 + (len(n.Stands)+len(n.Held))/64
	}
	return 1
}

// flushProposals gives Raft what has been queued for the log.
func (d *dispatcher) flushProposals() {
	d.proposals.flush(d.leaderState)
	if len(d.leaderState.Queued()) == 0 {
		d.window.Proposed(d.proposals.lastIndex())
	}
}
