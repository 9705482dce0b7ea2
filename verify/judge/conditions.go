package judge

import (
	"time"

	"tenure/verify/history"
)

// A condition follows one node or server through its changes, and collects the times at which it
// was in working order.
type condition struct {
	running, paused, stalled bool
	cuts                     int
	working                  spans
}

func (c *condition) works() bool { return c.running && !c.paused && !c.stalled && c.cuts == 0 }

func (c *condition) change(at history.Time, now history.Condition) {
	worked := c.works()
	switch now {
	case history.Started:
		c.running, c.paused = true, false
	case history.Stopping, history.Killed, history.Exited:
		c.running = false
	case history.Paused, history.Resumed:
		c.paused = now == history.Paused
	case history.Stalled, history.Freed:
		c.stalled = now == history.Stalled
	case history.Cut:
		c.cuts++
	case history.Mended:
		c.cuts = max(c.cuts-1, 0)
	}
	switch {
	case c.works() && !worked:
		c.working = append(c.working, span{at, history.Never})
	case worked && !c.works():
		c.working[len(c.working)-1].to = at
	}
}

// A node is when one node was up, healthy and killed, in the schema's terms.
type node struct {
	up, healthy     spans
	kills, restarts []history.Time
}

// neverStarted stands for a node of which the record has no note.
var neverStarted node

func (r *run) node(id int32) *node {
	if n := r.nodes[id]; n != nil {
		return n
	}
	return &neverStarted
}

func nodesOf(changes []history.NodeChange, ttl time.Duration) map[int32]*node {
	nodes, conditions := map[int32]*node{}, map[int32]*condition{}
	for _, c := range sortedBy(changes, func(c history.NodeChange) history.Time { return c.At }) {
		for _, id := range c.Nodes {
			if nodes[id] == nil {
				nodes[id], conditions[id] = new(node), new(condition)
			}
			conditions[id].change(c.At, c.Now)
			if c.Now == history.Started && len(nodes[id].kills) > 0 {
				nodes[id].restarts = append(nodes[id].restarts, c.At)
			}
			if c.Now == history.Killed {
				nodes[id].kills = append(nodes[id].kills, c.At)
			}
		}
	}
	for id, n := range nodes {
		n.up = conditions[id].working
		for i, s := range n.up {
			// The fleet stands for one that was there long before the run. Were its first start held
			// against it, the first ttl of the timed period would go unjudged.
			if i > 0 {
				s.from += ttl
			}
			if s.from < s.to {
				n.healthy = append(n.healthy, s)
			}
		}
	}
	return nodes
}

// killedAfter returns when the process that was running at t was killed.
func (n *node) killedAfter(t history.Time) history.Time {
	for _, at := range n.kills {
		if at >= t {
			return at
		}
	}
	return history.Never
}

// answering returns when each server was bound to answer probes. A cut does not affect them.
func (r *run) answering() map[string]spans {
	conditions, times := map[string]*condition{}, map[string]spans{}
	for _, c := range r.serverChanges() {
		if conditions[c.Server] == nil {
			conditions[c.Server] = new(condition)
		}
		if c.Now != history.Cut {
			conditions[c.Server].change(c.At, c.Now)
		}
		times[c.Server] = conditions[c.Server].working
	}
	return times
}

func (r *run) serverChanges() []history.ServerChange {
	return sortedBy(r.ServerChanges, func(c history.ServerChange) history.Time { return c.At })
}
