// Package requests has the calls that are open at this server. It admits each, gets it to the leader, here or
// elsewhere, and answers it exactly once. It decides nothing about leases or data.
package requests

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
	"tenure/internal/core/replica/applier"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/latency"
	"tenure/internal/core/replica/lifecycle"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
)

// A Request is a call and where it came from.
type Request struct {
	Session uint64 // Any number but noSession; it comes back in the Reply.
	Call    *pb.Call
	Arrived mono.Instant // When the host read it. Zero means now.
	// It has no session, so its node's notices must wait for a heartbeat to fetch them.
	Unary bool
	// A follower must name the leader, and neither look it up nor relay it.
	ForLeader bool
	// For a reshape: who asks, and what answered at each address.
	By        string
	Sightings []membership.Sighting
}

// A Call is open from its arrival until it is answered, which happens exactly once. It may linger in a
// queue after that, and is skipped there.
type Call struct {
	*pb.Call // Nil once answered.
	Kind     pb.Kind
	Arrived  mono.Instant
	Unary    bool
	Reshape  *Request // Only for a reshape.
	// A copy has been proposed or relayed, and might take effect without our hearing of it. Or it is a bid that has been counted.
	InDoubt bool
	// It came with a majority's word that we lead. See consensus.Node.ConfirmedByRelay.
	ConfirmedByRelay bool

	excused time.Duration // Of its age. See timedFrom.

	forLeader bool // See reads.go.
	inCrowd   bool // It came when its class was half full.

	from Origin
	id   uint64 // The relay's ticket, or the caller's own id.
	// An earlier copy is in doubt for good, so no refusal of a later one tells the whole story.
	resent bool
	ticket uint64 // While it is relayed.
	// The copies that have been relayed, and that no leader has answered.
	unanswered int

	// See overtime.go.
	unattended *fingerprint // Nil while a caller waits for the answer.
	attendedAt mono.Instant // When the last retry to take it up arrived.
	applied    bool         // Only its answer is left, which waits for the store or for a ReadIndex.
}

// An Origin is a session on this server or, with via, on one that relays.
type Origin struct {
	session uint64
	via     uint64
	boot    uint64
	itself  bool // The call is a question about reads.
}

func (c *Call) Answered() bool { return c.Call == nil }
func (c *Call) Origin() Origin { return c.from }

// Renews returns the incarnation whose leases the call may extend without the log, or zero.
func (c *Call) Renews() uint64 {
	if c.Answered() || c.Kind.Class != pb.Renewals && c.GetAcquire() == nil {
		return 0
	}
	_, incarnation := c.Actor()
	return incarnation
}

// timedFrom is when the call's time began to run. A session's heartbeat is excused its wait for our loop. To refuse it for that would cost
// as much as to serve it, and its node would join the same queue again, so a queue that once stood at the timeout would renew nothing.
func (c *Call) timedFrom() mono.Instant { return c.Arrived.Add(c.excused) }

// carriage is the time that a large value is allowed for each link between servers. It was in no queue meanwhile, so a leader excuses that too.
func (c *Call) carriage() time.Duration { return timing.Carriage(len(c.GetPut().GetValue())) }

// mayResend reports whether a relay may send another copy of a call that is in doubt. The caller sent only
// one, so it is not enough for the call to be idempotent.
func (c *Call) mayResend() bool { return c.Kind.Repeat == pb.AtMostOnce }

// anotherCopy notes that the call is about to be served or relayed afresh.
func (c *Call) anotherCopy() {
	c.resent = c.resent || c.InDoubt
	c.InDoubt = false
}

// A Leader is this server's own term as leader.
type Leader interface {
	Serve(*Call)
	// ServeRenewals reports false if each must be opened, and served as a call.
	ServeRenewals(Vector) bool
}

// A Table has every open call.
type Table struct {
	timeliness
	life   *lifecycle.Life
	state  *applier.Applier // Nil until a state is installed.
	name   string
	Policy backpressure.Policy
	MinTTL time.Duration

	role consensus.Role

	open   [pb.Classes]int
	crowd  backpressure.Buffer[claimant] // The second half of each class.
	byAge  []*Call                       // Every open call that is not in overtime, among some that have ended.
	parked []*Call                       // Waiting for a leader to be known, or to take office.

	tickets uint64
	queries map[uint64]*Call // With the store, by ticket.
	writes  [][]*Call        // Likewise, for each update on its way.
	relay   relay
	reads   reads

	overtime overtime
}

// timeliness knows how far behind this server and its peers are, how long a call may therefore wait, and whether the cluster's version
// has the call yet. It keeps no call, and answers none.
type timeliness struct {
	env     *effects.Env
	peers   *peers.Table
	disks   *latency.Gauge
	local   Leader // Nil unless this server leads.
	load    load
	hearing hearing
	encoded []byte // The gate's.
}

func New(env *effects.Env, others *peers.Table, life *lifecycle.Life, disks *latency.Gauge, state *applier.Applier, name string, bounds *backpressure.Bounds) *Table {
	return &Table{
		timeliness: timeliness{env: env, peers: others, disks: disks},

		life: life, state: state, name: name,
		Policy:  backpressure.Policy{Bounds: bounds, Rand: env.Rand},
		queries: map[uint64]*Call{},
		relay:   relay{calls: map[uint64]*Call{}, served: map[ticketSource]*servedTickets{}},

		overtime: overtime{latest: map[subject]*Call{}, unattended: map[fingerprint]*Call{}, unclaimed: map[fingerprint]*pb.Answer{}},
	}
}

func (t *Table) Empty() bool { return t.open == [pb.Classes]int{} }

// Submit takes a call from one of this server's callers.
func (t *Table) Submit(req Request) {
	c := &Call{Call: req.Call, from: Origin{session: req.Session}, id: req.Call.Id, Unary: req.Unary, forLeader: req.ForLeader}
	if c.GetReshape() != nil {
		c.Reshape = new(req)
	}
	t.admit(c, cmp.Or(req.Arrived, t.env.Now))
}

func (t *Table) admit(c *Call, arrived mono.Instant) {
	c.Arrived = min(arrived, t.env.Now)
	if c.from.via == 0 && !c.Unary && c.GetHeartbeat() != nil {
		c.excused = t.env.Since(c.Arrived)
	}
	c.Kind = c.Call.Kind()
	if c.from.via != 0 {
		c.excused = min(t.env.Since(c.Arrived), c.carriage())
	}
	refusal := t.refuseEntry(c)
	t.open[c.Kind.Class] += c.Kind.Weight // Until it is answered, even with a refusal.
	if refusal != nil {
		t.Refuse(c, refusal)
		return
	}
	if t.resume(c) {
		return
	}
	t.byAge = append(t.byAge, c)
	if c.Kind.Class == pb.Renewals {
		t.hearing.open = append(t.hearing.open, c)
	}
	if putOff := t.stagger(c); !putOff {
		t.route(c)
	}
}

// refuseEntry gives the reasons for which a call is turned away whoever leads.
func (t *Table) refuseEntry(c *Call) *pb.Refusal {
	if c.from.via == 0 || c.Request == nil { // A relay has validated what it passes on, and a failover has millions of names.
		if refusal := c.ValidateDownTo(t.MinTTL); refusal != nil {
			return refusal
		}
		if refusal := t.gate(c); refusal != nil {
			return refusal
		}
	}
	switch {
	case !c.Unary && c.Kind.Is(pb.AboutCluster):
		return pb.Refuse(pb.Reason_INVALID, "calls about the cluster do not travel in sessions")
	case t.tooOld(c):
		t.load.Expired++
		t.took(c)
		return t.Policy.Overdue()
	}
	class := c.Kind.Class
	if refusal := t.Policy.AtReplica(class, t.open[class]); refusal != nil {
		return refusal
	}
	// Callers' shares add up to more than a class holds, above all at a leader, which has what each sends through every server.
	if free := t.Policy.Open[class] - t.open[class]; c.Certificate != nil && free <= t.open[class] {
		if c.inCrowd = t.crowd.Take(c.claimant(), c.Kind.Weight, free); !c.inCrowd {
			return t.Policy.OverShare()
		}
	}
	return nil
}

type claimant struct {
	role, name string
	class      pb.Class
}

func (c *Call) claimant() claimant {
	return claimant{c.Certificate.Role, c.Certificate.Name, c.Kind.Class}
}

// route sends a call on its way, at first and again whenever the leader changes under it.
func (t *Table) route(c *Call) {
	mayRelay := t.mayRelay(c)
	switch {
	case c.Answered():
	case c.InDoubt && c.GetTransfer() != nil && (t.local == nil || c.GetTransfer().Name == t.peers.Name(t.env.ID)):
		if t.role.Leader == raft.None {
			t.parked = append(t.parked, c)
		} else {
			t.Answer(c, t.WhoLeads())
		}
	case c.InDoubt && !(mayRelay && c.mayResend()):
		t.giveUp(c)
	case t.life.Applying() && t.awaitsUpgrade(c):
		t.parked = append(t.parked, c)
	case t.local != nil:
		c.anotherCopy()
		t.local.Serve(c)
	case t.mayLookUp(c):
		t.gather(c)
	case !mayRelay || !t.life.Applying():
		t.Refuse(c, t.notLeader())
	case t.role.Leader == raft.None:
		t.parked = append(t.parked, c)
	case t.wouldJam(c):
		c.anotherCopy()
		t.Refuse(c, t.notLeader())
	default:
		c.anotherCopy()
		t.forward(c)
	}
}

// Follow takes a change of leader or term, and the calls that this server had as leader.
func (t *Table) Follow(role consensus.Role, unserved []*Call) {
	t.role = role
	t.local = nil
	t.answerUnconfirmed()
	t.forgetConfirmations()
	for _, c := range unserved {
		if c != nil {
			t.route(c)
		}
	}
}

// Lead notes that this server has won a term.
func (t *Table) Lead(local Leader) {
	t.local = local
	t.load.governor.Inherit(t.load.Credit.GetWindow())
	t.load.leaders = nil
	t.load.ledAt = t.env.Now
	t.relay.ledTerm = t.role.Term
	clear(t.relay.served)
}

// Park keeps a call until the next Reroute.
func (t *Table) Park(c *Call) { t.parked = append(t.parked, c) }

// TakeParked returns the calls that are waiting for a leader.
func (t *Table) TakeParked() []*Call {
	parked := t.parked
	t.parked = nil
	return parked
}

// Reroute tries again all that was waiting for a leader, or was with the last one.
func (t *Table) Reroute() {
	for _, c := range append(t.recall(), t.TakeParked()...) {
		t.hurry(c)
		t.route(c)
	}
}

// Timeout is how long a call may stay open. It stretches only when disks, links or servers are usually too slow for the promise. Refusing each write just
// before it commits would then let none ever be confirmed. Its caller does not wait for all of it (overtime.go).
func (t *timeliness) Timeout() time.Duration {
	// A commit is taken to miss up to three slices of a server that is throttled. Those are allowed for once, and not for each commit.
	commit, paused := t.UnqueuedCommit(), 3*t.disks.LongestPause()
	return max(timing.CallTimeout, min(3*commit, timing.CallTimeout+paused+3*max(0, commit-paused)))
}

// tooOld reports whether a call has spent so long on its way that serving it would be wasted. A read or a write must have a third
// of its time left, or a queue that stood at about the timeout would have every one carried out, and none answered. The wait for
// our election was no such queue, and a refusal would only cost its caller a hint and another round trip.
func (t *timeliness) tooOld(c *Call) bool {
	waited := t.env.Since(c.timedFrom())
	if c.Kind.Class == pb.Metadata {
		waited += min(waited, t.env.Since(t.load.ledAt)) / 2
	}
	return t.overdue(waited)
}

func (t *timeliness) overdue(waited time.Duration) bool {
	return waited >= timing.CallTimeout && waited >= t.Timeout()
}

// outOfTime allows for the links that a call has to cross once we have relayed it: to the leader, and from that to its followers.
func (t *timeliness) outOfTime(c *Call) bool {
	waited := t.env.Since(c.timedFrom())
	if c.InDoubt && t.local == nil {
		waited -= 2 * c.carriage()
	}
	return t.overdue(waited)
}

// Tick refuses the calls that have waited for too long.
func (t *Table) Tick() {
	t.expireOverdue(&t.byAge)
	t.tickOvertime()
	for len(t.parked) > 0 && t.parked[0].Answered() {
		queue.Shift(&t.parked)
	}
	t.tickRelay()
	t.tickJam()
	t.tickReads()
	t.tickLoad()
}

func (t *Table) expireOverdue(byAge *[]*Call) {
	overdue := func(c *Call) bool { return !c.retried() && t.outOfTime(c) }
	for len(*byAge) > 0 && ((*byAge)[0].Answered() || overdue((*byAge)[0])) {
		if c := queue.Shift(byAge); !c.Answered() {
			t.expire(c)
		}
	}
}

func (t *Table) expire(c *Call) {
	t.load.Expired++
	t.took(c)
	t.giveUp(c)
}

// RefuseAll is for a server that will not serve again.
func (t *Table) RefuseAll() {
	for _, c := range slices.Concat(t.overtime.byAge, t.byAge) {
		if !c.Answered() && !c.InDoubt {
			t.Refuse(c, t.notLeader())
		}
		t.giveUp(c)
	}
	t.byAge, t.overtime.byAge = nil, nil
	t.parked = nil
	t.local = nil
	if !t.Empty() {
		panic(fmt.Sprintf("calls weighing %v are open, and none is known", t.open))
	}
}

// Query passes a read to the store.
func (t *Table) Query(c *Call) {
	if c.GetKeyspace() != nil {
		t.queryKeyspace(c)
		return
	}
	t.tickets++
	t.queries[t.tickets] = c
	q := effects.Query{Ticket: t.tickets, Call: c.Call, Via: c.from.via}
	if c.Unary {
		q.Unary = c.from.session
	}
	t.state.Query(q)
}

func (t *Table) Queried(ticket uint64, a *pb.Answer) {
	t.Answer(t.queries[ticket], a)
	delete(t.queries, ticket)
}

// Storing takes the writes of an update, which the store will answer.
func (t *Table) Storing(writes []*Call) {
	for _, c := range writes {
		c.applied = true
	}
	t.writes = append(t.writes, writes)
}

// Stored takes the answers to the writes of the oldest update.
func (t *Table) Stored(answers []*pb.Answer) {
	for i, c := range queue.Shift(&t.writes) {
		t.Answer(c, answers[i])
	}
}
