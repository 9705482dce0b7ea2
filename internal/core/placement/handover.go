package placement

import (
	"slices"
	"time"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// A shard that has been yielded is unled until it is granted, and one that has yet to be asked for loses nothing by waiting.
// So planned work queues at its holders. By Little's law a handover takes the number that are open divided by the rate at which they
// end. The leader therefore keeps as many open as it has lately filled in the time that one should take, however many there are to do.

const (
	handoverTime = 100 * time.Millisecond
	// So many may be open however few have been filled: handoverTime's work where each handover takes four calls of its own.
	// Where the round trips alone exceed handoverTime, this bounds the rate.
	leastOpen = 2048
	// A holder may take any time to finish its work, and keeps a place only for this long, and again once it has stopped.
	// Since that is less than handoverTime, the number that may be open grows until the leader is the limit.
	holderPatience = handoverTime / 2
	// A shard that nobody takes keeps its place for as long as a canvass can last.
	vacancyPatience = timesTold * repeatEvery
	// A node that is short of CPU looks just like one whose holders are finishing their work. So it may have only this many handovers
	// open, or such a part of its leases if that is more.
	shedTogether, shedRounds = 256, 8
	// A drain stops sounding candidates out while so many questions wait, which is under a second's work.
	maxSounding = 64 * sliceSize
)

// handovers paces the requests to yield that come by the thousand.
type handovers struct {
	open   []handover
	places int // How many of those take one.
	limit  int // Of the places, by the last measurement. The present one counts as soon as it is higher.
	// When the present measurement began, and how many vacancies had been filled by then.
	measuredAt   mono.Instant
	filledBefore uint64

	shedders map[lease.NodeID]*shedder
	line     queue[*shedder]
	targets  map[lease.ShardID]plannedMove
}

// A bequest is a lease that has been asked for, for one node's sake.
type plannedMove struct {
	token  lease.Token
	target lease.NodeID
}

// A handover is open from the request to yield until the next grant.
type handover struct {
	shard   lease.ShardID
	token   lease.Token
	askedAt mono.Instant
	from    *shedder // Nil if it is for rebalancing.
}

// A shedder is a node that is drained or leaving. A pass goes through its leases from the last to the first, because when one
// is removed the last takes its place.
type shedder struct {
	node       lease.NodeID
	leaving    uint64 // The incarnation that has said so, if any has.
	left       int    // The leases that this pass has yet to look at. It is in the line just if there are any.
	open, room int    // Its handovers, and how many this pass allows.
	// What this pass and the last have asked for. To ask again opens no handover, or a holder that will not yield would slow the rest.
	asked, askedBefore map[lease.Token]bool
	yielded            map[string]bool // What its drain has asked for, until another is known to lead that.
}

// Leave takes a node's word that it is about to stop, and reports whether it has been asked for all that others can take.
func (c *Chooser) Leave(n *lease.Node) (done bool) {
	s := c.shedder(n.ID)
	if s.leaving != n.Incarnation {
		s.leaving = n.Incarnation
		c.beginPass(n)
	}
	return s.left == 0
}

func (c *Chooser) shedder(id lease.NodeID) *shedder {
	h := &c.handovers
	if h.shedders == nil {
		h.shedders = map[lease.NodeID]*shedder{}
	}
	if h.shedders[id] == nil {
		h.shedders[id] = &shedder{node: id}
	}
	return h.shedders[id]
}

// beginPass has a node asked for its leases, unless that is under way.
func (c *Chooser) beginPass(n *lease.Node) {
	s := c.shedder(n.ID)
	if s.left > 0 {
		return
	}
	s.askedBefore, s.asked = s.asked, nil
	if s.left = len(n.Held); s.left > 0 {
		s.asked, s.room = map[lease.Token]bool{}, max(shedTogether, s.left/shedRounds)
		c.handovers.line.push(s)
	}
}

// MayHandOver reports whether a shard that was yielded now would be granted at once. Failovers go first.
func (c *Chooser) MayHandOver(now mono.Instant) bool {
	h := &c.handovers
	return h.places < max(leastOpen, h.limit, int(c.meter.filled-h.filledBefore)) && c.Progress(now).Saturated < handoverTime/4
}

// shed gives the nodes that are in the line their turns.
func (c *Chooser) shed(now mono.Instant) {
	h := &c.handovers
	for budget, turns := sliceSize, h.line.len(); budget > 0 && turns > 0 && c.probes.queued < maxSounding && c.MayHandOver(now); turns-- {
		s := h.line.pop()
		if budget--; s.open <= s.room/2 { // One call releases many.
			budget -= c.shedSome(now, s)
		}
		if s.left > 0 {
			h.line.push(s)
		} else if s.leaving != 0 && !c.leaderState.Node(s.node).Drained {
			s.asked, s.askedBefore = nil, nil // It gets no second pass.
		}
	}
}

func (c *Chooser) shedSome(now mono.Instant, s *shedder) (looked int) {
	n := c.leaderState.Node(s.node)
	if !n.Drained && s.leaving != n.Incarnation {
		s.left = 0
	}
	for s.left = min(s.left, len(n.Held)); s.left > 0 && looked < maxNamed && s.open < s.room; looked++ {
		s.left--
		id := n.Held[s.left]
		switch token := c.leaderState.Shard(id).Token; {
		case s.asked[token], !c.mayPassOn(now, id):
		case s.askedBefore[token]:
			s.asked[token] = true
			c.askToYield(now, c.leaderState.Shard(id))
		case s.leaving != n.Incarnation && !c.soundOut(now, id):
		default:
			s.asked[token] = true
			s.noteYield(n, c.leaderState.Shard(id))
			s.open++
			c.openHandover(now, id, s)
		}
	}
	return looked
}

func (s *shedder) noteYield(n *lease.Node, shard *lease.Shard) {
	if !n.Drained {
		return
	}
	if s.yielded == nil {
		s.yielded = map[string]bool{}
	}
	s.yielded[shard.Name] = true
}

func (c *Chooser) openHandover(now mono.Instant, id lease.ShardID, from *shedder) {
	s := c.leaderState.Shard(id)
	c.handovers.open = append(c.handovers.open, handover{id, s.Token, now, from})
	c.handovers.places++
	c.askToYield(now, s)
}

// followHandovers closes those that are over, and measures how many may be open.
func (c *Chooser) followHandovers(now mono.Instant) {
	h := &c.handovers
	h.places = 0
	h.open = slices.DeleteFunc(h.open, func(o handover) bool {
		if c.isOver(now, o) {
			if o.from != nil {
				o.from.open--
			}
			return true
		}
		if c.takesPlace(now, o) {
			h.places++
		}
		return false
	})
	if took := now.Sub(h.measuredAt); took >= handoverTime {
		h.limit = int(time.Duration(c.meter.filled-h.filledBefore) * handoverTime / took)
		h.measuredAt, h.filledBefore = now, c.meter.filled
	}
}

// isOver also gives up on a holder that has yet to stop when the request would be repeated, and on a shard that nobody takes.
func (c *Chooser) isOver(now mono.Instant, o handover) bool {
	switch token := c.leaderState.Shard(o.shard).Token; {
	case token == o.token && now.Sub(o.askedAt) >= repeatEvery && !c.reports.at(o.shard).stopped:
		return true
	case token == o.token, token == 0:
		return now.Sub(o.askedAt) >= vacancyPatience
	}
	return true
}

// takesPlace reports whether a handover is work for the cluster at present. It is none while a holder finishes its own work, or a standby lags.
func (c *Chooser) takesPlace(now mono.Instant, o handover) bool {
	if c.leaderState.Shard(o.shard).Token == o.token {
		return now.Sub(o.askedAt) < holderPatience || c.reports.at(o.shard).stopped
	}
	v := c.vacancies.at(o.shard)
	return v == nil || !v.lingers || v.has(invited)
}

// HandOver asks a shard's holder to yield, and favours a target until DropTarget. The vacancy is canvassed all the same, so the target
// wins only among those that are furthest once the holder has stopped writing.
func (c *Chooser) HandOver(now mono.Instant, id lease.ShardID, target lease.NodeID) {
	h := &c.handovers
	b := plannedMove{c.leaderState.Shard(id).Token, target}
	if h.targets[id] == b {
		c.askToYield(now, c.leaderState.Shard(id))
		return
	}
	if h.targets == nil {
		h.targets = map[lease.ShardID]plannedMove{}
	}
	h.targets[id] = b
	if t := c.trouble(id); t != nil { // The caller has forgiven the target's failures, which would send the shard back.
		t.failures = t.without(target)
	}
	c.openHandover(now, id, nil)
}

// favour puts the target first, and then the last holder, so that a move which fails leaves the loads as they were.
func (c *Chooser) favour(id lease.ShardID, n lease.NodeID) int {
	switch target := c.handovers.targets[id].target; {
	case target == n:
		return 2
	case target != 0 && c.leaderState.Shard(id).LastHolder == n:
		return 1
	}
	return 0
}

// HasFailed reports whether a candidate has failed to lead a shard lately, and since an instant.
func (c *Chooser) HasFailed(id lease.ShardID, n lease.NodeID, since mono.Instant) bool {
	f := c.trouble(id).by(n)
	return f.count > 0 && f.last >= since
}

// DropTarget ends what HandOver began. A request to yield cannot be taken back.
func (c *Chooser) DropTarget(id lease.ShardID) { delete(c.handovers.targets, id) }

// AskPosition canvasses one node once. The answer is for the caller to look for.
func (c *Chooser) AskPosition(now mono.Instant, id lease.NodeID, shard string) {
	n := c.node(id)
	c.queueProbe(n, shard)
	c.awaitTurn(now, n)
}
