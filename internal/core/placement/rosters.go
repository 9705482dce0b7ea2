package placement

import (
	"slices"
	"unsafe"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// In its turn a node is sent one roster, of all the open auctions that it has not been asked about. Its answer gives each shard by
// its place in that roster, so the leader looks up no name.

type rosters struct {
	enabled bool
	firstID uint64 // Ids are counted from a random one, since an offer may reach another leader than the one that asked.
	since   mono.Instant
	line    queue[*node] // The nodes that have one coming. Questions by name do not wait behind these.
}

// UseRosters lets plain vacancies be auctions. The number must be random.
func (c *Chooser) UseRosters(now mono.Instant, random uint64) {
	c.rosters = rosters{enabled: true, firstID: random, since: now}
	for _, n := range c.leaderState.Nodes() {
		c.noteStanding(now, n)
	}
}

// A lot is one candidate's part in an auction. It has all that its grant needs, since a node's lots lie together and auctions do not.
type lot struct {
	auction *auction
	shard   lease.ShardID
	end     int32 // Of its shard's name, and of the space after that, among the names of its list.
	rank    rank
	state   lotState
	final   bool // As in its plan.
}

type lotState uint8

const (
	unanswered lotState = iota
	answered
	winning      // Its auction is won, and the grant calls for nothing more.
	winningNoted // Its auction is won, and has to be read at the grant.
)

// A lotList keeps its shards' names in one place, so that neither a roster nor an accept has to fetch them one by one.
type lotList struct {
	all   []lot
	names []byte
}

func (c *Chooser) addLot(n lease.NodeID, next lot, s *lease.Shard) {
	l := &c.lots[n]
	c.columns[n].hadLots = true
	if len(l.all) == cap(l.all) {
		if c.columns[n].staleLots { // A holder that is suspected again and again must not make the list grow for ever.
			c.takeLots(n, 0)
		}
		more := max(3*len(l.all), 2)
		if len(l.all) == 0 && c.dormant.dozing.count+c.auctions.count > sliceSize { // Many of its shards will follow.
			more = min(len(c.leaderState.Node(n).Stands), maxNamed)/4 + 1
		}
		l.all, l.names = slices.Grow(l.all, more), slices.Grow(l.names, more*(len(s.Name)+2))
	}
	l.names = append(append(l.names, s.Name...), ' ')
	next.end = int32(len(l.names))
	l.all = append(l.all, next)
}

// noteStaleLots takes a shard whose auction is ending before all of its lots may have been in a roster.
func (c *Chooser) noteStaleLots(id lease.ShardID) {
	s := c.leaderState.Shard(id)
	for _, some := range [...][]lease.Candidate{s.Candidates, s.Kept()} {
		for _, candidate := range some {
			c.column(candidate.Node).staleLots = true
		}
	}
}

// takeLots removes up to so many of a node's lots whose auctions are open, and all whose auctions are over. It reports whether it has left any that is open.
func (c *Chooser) takeLots(n lease.NodeID, most int) (taken lotList, more bool) {
	l := &c.lots[n]
	if c.auctions.vacant == c.auctions.count && !c.columns[n].staleLots && len(l.all) <= most { // All are open, so none need be read.
		taken, *l = *l, lotList{}
		return taken, false
	}
	c.columns[n].staleLots = false
	count := 0
	for _, each := range l.all { // This also fetches them, many at a time.
		count += int(each.auction.stage / open)
	}
	if count = min(count, most); count > 0 {
		taken = lotList{make([]lot, 0, count), make([]byte, 0, len(l.names)*count/len(l.all)*9/8)}
	}
	kept, begin := lotList{l.all[:0], l.names[:0]}, int32(0)
	for _, each := range l.all {
		name, into := l.names[begin:each.end], &kept
		switch begin = each.end; {
		case each.auction.stage == over:
			continue
		case each.auction.stage == open && len(taken.all) < most:
			into = &taken
		case each.auction.stage == open:
			more = true
		}
		into.names = append(into.names, name...)
		each.end = int32(len(into.names))
		into.all = append(into.all, each)
	}
	if *l = kept; len(l.all) == 0 {
		*l = lotList{}
	}
	return taken, more
}

// A roster has been sent, and is kept until all of it has been answered or given up.
type roster struct {
	id, revision uint64
	incarnation  uint64
	lots         []lot
	names        string
	unanswered   int

	notice       *notice // The last that carried it.
	due          bool    // It is to be sent again.
	lost, retold uint8   // As in a question.
}

func (r *roster) name(place int) string {
	begin := int32(0)
	if place > 0 {
		begin = r.lots[place-1].end
	}
	return r.names[begin : r.lots[place].end-1]
}

// TakesRosters says whether the way by which a node now gets its notices is good for rosters. Call it before Rerouted.
func (c *Chooser) TakesRosters(now mono.Instant, id lease.NodeID, takes bool) {
	n := c.node(id)
	n.routed, n.byName = true, !takes
	c.classify(now, n)
	if !takes {
		c.giveUpLots(now, n)
	} else if len(c.lots[n.id].all) > 0 {
		c.awaitRoster(n.id)
	}
}

// takesRosters gives a new leader time to hear from each node, or an election would have every vacancy canvassed by name.
func (c *Chooser) takesRosters(now mono.Instant, n *node) bool {
	return !n.byName && (n.routed || now.Sub(c.rosters.since) < timing.Promise)
}

// watchLots looks for what no event announces about a node's lots.
func (c *Chooser) watchLots(now mono.Instant, n *node, record *lease.Node) {
	if len(c.lots[n.id].all)+len(n.rosters) > 0 && (c.auctions.count == 0 || !c.takesRosters(now, n) || !c.leaderState.Live(now, record)) {
		c.giveUpLots(now, n)
	}
}

// giveUpLots takes a node from which no offer can be expected.
func (c *Chooser) giveUpLots(now mono.Instant, n *node) {
	lots := c.lots[n.id].all
	for _, r := range n.rosters {
		lots, r.notice.open = append(lots, r.lots...), 0
	}
	c.lots[n.id], n.rosters = lotList{}, nil
	c.classify(now, n)
	for _, each := range lots {
		if each.state == unanswered && c.auctions.at(each.shard) == each.auction {
			c.reconsider(now, each.auction)
		}
	}
}

func (c *Chooser) awaitRoster(id lease.NodeID) {
	column, line := c.column(id), &c.rosters.line
	if column.rosterDue {
		return
	}
	if column.class == justBack && c.tooEarly() {
		line = &c.dormant.early
	}
	column.rosterDue = true
	line.push(c.node(id))
}

func (c *Chooser) giveRosters(now mono.Instant, send func(lease.NodeID, *pb.Notice)) {
	for budget := 2 * sliceSize; budget > 0 && c.rosters.line.len() > 0 && c.pace.allows(now) && c.window.hasRoom(c.backlog()); {
		n := c.rosters.line.pop()
		budget -= 1 + min(len(c.lots[n.id].all), maxNamed)/4
		c.columns[n.id].rosterDue = false
		if message := c.takeRoster(now, n); message != nil {
			c.spendPace(now, message)
			send(n.id, message)
		}
	}
}

// takeRoster returns a notice with the node's next roster, or nil. That has nothing else: a notice has one date, and a roster that is sent again keeps its own.
func (c *Chooser) takeRoster(now mono.Instant, n *node) *pb.Notice {
	if !c.reachable(n.id) {
		return nil
	}
	r := c.nextRoster(n)
	if r == nil {
		return nil
	}
	message := &pb.Notice{Revision: r.revision, Roster: &pb.Roster{Id: r.id, Shards: r.names}}
	for place, each := range r.lots {
		if each.final {
			message.Roster.Receiving = append(message.Roster.Receiving, uint32(place))
		}
	}
	r.due = false
	r.notice = &notice{id: c.window.nextID(), node: n.id, since: now, roster: r, open: 1, weight: weigh(message)}
	n.asked = r.notice.id
	c.window.add(r.notice)
	return message
}

func (c *Chooser) nextRoster(n *node) *roster {
	if i := slices.IndexFunc(n.rosters, func(r *roster) bool { return r.due }); i >= 0 {
		c.awaitRoster(n.id) // It may have others.
		return n.rosters[i]
	}
	taken, more := c.takeLots(n.id, maxNamed)
	if more {
		c.awaitRoster(n.id)
	}
	if len(taken.all) == 0 {
		return nil
	}
	r := &roster{
		id: c.rosters.firstID + uint64(c.window.nextID()), revision: c.leaderState.Revision(), incarnation: n.standing.incarnation,
		lots: taken.all, names: unsafe.String(&taken.names[0], len(taken.names)), unanswered: len(taken.all),
	}
	n.rosters = append(n.rosters, r)
	return r
}

func (n *node) dropRoster(r *roster) {
	r.notice.open = 0
	n.rosters = slices.DeleteFunc(n.rosters, func(each *roster) bool { return each == r })
}

// repeatRoster takes one that is overdue. Its last time, each shard is asked for by name, which may then do without the node.
func (c *Chooser) repeatRoster(now mono.Instant, sent *notice) {
	n, r := c.node(sent.node), sent.roster
	wanted := func(each lot) bool { return each.state == unanswered && each.auction.stage == open }
	if r.notice != sent || r.due {
		return
	}
	if r.lost++; r.lost < timesTold-1 && slices.ContainsFunc(r.lots, wanted) {
		c.sendAgain(n, r)
		return
	}
	n.dropRoster(r)
	for _, each := range r.lots {
		if wanted(each) {
			c.dissolve(now, each.auction)
			if b := c.vacancies.at(each.auction.shard).bid(n.id); b != nil {
				b.lost = r.lost
			}
		}
	}
}

func (c *Chooser) sendAgain(n *node, r *roster) {
	r.due, r.notice.open = true, 0
	c.awaitRoster(n.id)
}

// retellRosters is retell for the rosters of a node. In a mass failover nodes change sessions because all are slow, and have lost nothing.
func (c *Chooser) retellRosters(now mono.Instant, n *node) {
	for _, r := range n.rosters {
		if !c.flooded(now) && !r.due && r.notice.id <= n.strayed && r.unanswered == len(r.lots) && r.retold < timesTold {
			r.retold++
			c.sendAgain(n, r)
		}
	}
}
