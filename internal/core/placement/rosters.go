package placement

import (
	"slices"
	"strings"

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
}

// UseRosters lets plain vacancies be auctions. The number must be random.
func (c *Chooser) UseRosters(now mono.Instant, random uint64) {
	c.rosters = rosters{true, random, now}
	for _, n := range c.office.Nodes() {
		c.noteStanding(now, n)
	}
}

// A lot is one candidate's part in an auction.
type lot struct {
	auction  *auction
	end      int32 // Of its shard's name, and of the space after that, among the names of its list.
	rank     rank
	answered bool
}

// A lotList keeps its shards' names in one place, so that neither a roster nor an accept has to fetch them one by one.
type lotList struct {
	all   []lot
	names []byte
}

func (l *lotList) add(next lot, name string) {
	if len(l.all) == cap(l.all) { // A holder that is suspected again and again must not make it grow for ever.
		l.take(0)
		more := max(len(l.all), 32)
		l.all, l.names = slices.Grow(l.all, more), slices.Grow(l.names, more*(len(name)+2))
	}
	l.names = append(append(l.names, name...), ' ')
	next.end = int32(len(l.names))
	l.all = append(l.all, next)
}

// take removes up to so many lots whose auctions are open, and all whose auctions are over. It reports whether it has left any that is open.
func (l *lotList) take(most int) (taken roster, more bool) {
	count := 0
	for _, each := range l.all { // This also fetches them, many at a time.
		count += int(each.auction.stage / open)
	}
	var names strings.Builder
	if count = min(count, most); count > 0 {
		taken.lots = make([]lot, 0, count)
		names.Grow(len(l.names) * count / len(l.all) * 9 / 8)
	}
	kept, begin := lotList{l.all[:0], l.names[:0]}, int32(0)
	for _, each := range l.all {
		name := l.names[begin:each.end]
		switch begin = each.end; {
		case each.auction.stage == over:
		case each.auction.stage == open && len(taken.lots) < most:
			names.Write(name)
			each.auction.asked, each.end = true, int32(names.Len())
			taken.lots = append(taken.lots, each)
		default:
			more = more || each.auction.stage == open
			kept.names = append(kept.names, name...)
			each.end = int32(len(kept.names))
			kept.all = append(kept.all, each)
		}
	}
	if *l = kept; len(l.all) == 0 {
		*l = lotList{}
	}
	taken.names, taken.unanswered = names.String(), len(taken.lots)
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
		c.awaitRoster(now, n.id)
	}
}

// takesRosters gives a new leader time to hear from each node, or an election would have every vacancy canvassed by name.
func (c *Chooser) takesRosters(now mono.Instant, n *node) bool {
	return !n.byName && (n.routed || now.Sub(c.rosters.since) < timing.Promise)
}

// watchLots looks for what no event announces about a node's lots.
func (c *Chooser) watchLots(now mono.Instant, n *node, record *lease.Node) {
	if len(c.lots[n.id].all)+len(n.rosters) > 0 && (c.auctions.count == 0 || !c.takesRosters(now, n) || !c.office.Live(now, record)) {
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
		if !each.answered && each.auction.stage != over {
			c.reconsider(now, each.auction)
		}
	}
}

func (c *Chooser) awaitRoster(now mono.Instant, id lease.NodeID) {
	if column := c.column(id); !column.rosterDue {
		column.rosterDue = true
		c.awaitTurn(now, c.node(id))
	}
}

// addRoster gives a node's notice its next roster, if it has one. The notice may be nil, and so may the result.
func (c *Chooser) addRoster(now mono.Instant, n *node, message *pb.Notice) *pb.Notice {
	if !c.columns[n.id].rosterDue || !c.reachable(n.id) {
		c.columns[n.id].rosterDue = false
		return message
	}
	if message != nil { // A notice has one date, and a roster that is sent again keeps its own.
		return message
	}
	r := c.nextRoster(n)
	if r == nil {
		return nil
	}
	message = &pb.Notice{Revision: r.revision, Roster: &pb.Roster{Id: r.id, Shards: r.names}}
	r.due = false
	r.notice = &notice{id: c.window.nextID(), node: n.id, since: now, roster: r, open: 1, weight: weigh(message)}
	n.asked = r.notice.id
	c.window.add(r.notice)
	return message
}

func (c *Chooser) nextRoster(n *node) *roster {
	if i := slices.IndexFunc(n.rosters, func(r *roster) bool { return r.due }); i >= 0 {
		return n.rosters[i]
	}
	r, more := c.lots[n.id].take(maxNamed)
	if c.columns[n.id].rosterDue = more; len(r.lots) == 0 {
		return nil
	}
	r.id, r.revision, r.incarnation = c.rosters.firstID+uint64(c.window.nextID()), c.office.Revision(), n.standing.incarnation
	n.rosters = append(n.rosters, &r)
	return &r
}

func (n *node) dropRoster(r *roster) {
	r.notice.open = 0
	n.rosters = slices.DeleteFunc(n.rosters, func(each *roster) bool { return each == r })
}

// repeatRoster takes one that is overdue. Its last time, each shard is asked for by name, which may then do without the node.
func (c *Chooser) repeatRoster(now mono.Instant, sent *notice) {
	n, r := c.node(sent.node), sent.roster
	wanted := func(each lot) bool { return !each.answered && each.auction.stage == open }
	if r.notice != sent || r.due {
		return
	}
	if r.lost++; r.lost < timesTold-1 && slices.ContainsFunc(r.lots, wanted) {
		c.sendAgain(now, n, r)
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

func (c *Chooser) sendAgain(now mono.Instant, n *node, r *roster) {
	r.due, r.notice.open = true, 0
	c.awaitRoster(now, n.id)
}

// retellRosters is retell for the rosters of a node.
func (c *Chooser) retellRosters(now mono.Instant, n *node) {
	for _, r := range n.rosters {
		if !r.due && r.notice.id <= n.strayed && r.unanswered == len(r.lots) && r.retold < timesTold {
			r.retold++
			c.sendAgain(now, n, r)
		}
	}
}
