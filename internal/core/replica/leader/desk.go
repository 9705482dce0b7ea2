package leader

import (
	"cmp"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/balance"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/overview"
	"tenure/internal/core/placement"
	"tenure/internal/core/replica/quota"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

// A desk is where a leader in office decides calls.
type desk struct {
	*Post
	readIndex *readIndex
	proposals *proposals
	reshape   *reshaper
	transfer  *transferrer
	followers *followers

	office   *lease.Office
	chooser  *placement.Chooser
	observer *overview.Observer
	balancer *balance.Balancer
	keeper   *keyspace.Keeper
	routes   map[lease.NodeID]route

	gate       gate
	enrolment  enrolment
	retirement retirement
	blocked    []*requests.Call // Confirmed, and waiting for a proposal; or puts that wait for room.
	unblock    bool
}

func newDesk(t *Term) *desk {
	d := &desk{
		Post: t.Post, readIndex: &t.readIndex, proposals: &t.proposals, reshape: &t.reshape, transfer: &t.transfer, followers: &t.followers,
		routes: map[lease.NodeID]route{},
	}
	d.gate = gate{state: t.State, build: t.Env.Build}
	d.office = d.State.Leases.TakeOffice(d.now())
	d.office.LastSeen = d.LastSeen.Latest
	d.chooser = placement.New(d.now(), d.office, d.reachable)
	d.observer = overview.New(d.Wall(), d.office, d.chooser)
	d.balancer = balance.New(d.office, d.chooser)
	d.keeper = d.State.Keyspace.TakeOffice(d.now())
	return d
}

// now reads the clock by which leases run out.
func (d *desk) now() mono.Instant { return d.State.LeaseTime() }

func (d *desk) tick(slowLog bool) {
	if d.Requests.Load().Credit != nil {
		d.office.ForgiveLateness()
	}
	d.office.Sweep(d.now(), slowLog)
	d.office.LiftEmbargo(d.now())
	d.office.ForgetDead(d.now(), d.ForgetAfter)
	d.sweepKeyspace()
	d.chooser.Tick(d.now())
	d.balancer.Tick(d.now(), slowLog || d.Requests.Load().Credit.GetWindow() != 0)
	d.unblock = true
}

func (d *desk) serve(c *requests.Call) {
	if refusal := cmp.Or(d.gate.refuse(c), d.refuseKeyspace(c)); refusal != nil {
		d.Requests.Refuse(c, refusal)
		return
	}
	if c.Kind.Is(pb.DrawsNotices) {
		d.noteRoute(c)
	}
	if c.GetBid() != nil {
		d.bid(c)
	}
	if c.Kind.Is(pb.Laborious) {
		d.retirement.waiting = append(d.retirement.waiting, c)
	} else if waits := d.enrolment.add(c); !waits {
		d.start(c)
	}
}

// enrol starts the registrations and stands for which the log has room, and the laborious calls for which the store has.
func (d *desk) enrol() {
	d.enrolment.admit(d.office, d.Disks.UsualCommit(), d.start)
	d.retirement.admit(d.State.Applied.Index, d.State.StoredIndex(), d.start)
}

// start sends a call to the log, or to wait for a ReadIndex batch.
func (d *desk) start(c *requests.Call) {
	if !d.seenAhead(c) && d.mayPropose(c) {
		d.propose(c)
	} else {
		d.readIndex.add(c)
	}
}

func (d *desk) seenAhead(c *requests.Call) bool { return c.SeenRevision > d.office.Revision() }

// mayPropose reports whether a call goes straight to the log, which will judge it. The others may be
// refused from the state, and so wait for a batch.
func (d *desk) mayPropose(c *requests.Call) bool {
	switch req := c.Request.(type) {
	case *pb.Call_Acquire:
		return d.mayGrant(req.Acquire)
	case *pb.Call_Accept, *pb.Call_Stand:
		return !d.office.Repeats(c.Call)
	case *pb.Call_Release: // Once proposed it holds up the lease's renewals, so it must come from the holder.
		return d.office.Fence(req.Release) == nil
	case *pb.Call_Move, *pb.Call_Revoke:
		return false
	}
	return c.Kind.Is(pb.Logged)
}

func (d *desk) mayGrant(a *pb.AcquireRequest) bool {
	return d.office.Grantable(d.now(), a) && d.permits(d.office.ShardNamed(a.Shard), d.office.NodeNamed(a.Node).ID)
}

func (d *desk) permits(shard lease.ShardID, node lease.NodeID) bool {
	return !d.office.Late(d.now(), d.office.Node(node)) && d.chooser.Permits(d.now(), shard, node)
}

// bid acts at once, since an invitation gives no rights. Only the answer waits for a batch.
func (d *desk) bid(c *requests.Call) {
	if n, refusal := d.office.Current(c.Actor()); refusal == nil {
		d.chooser.Bid(d.now(), n, c.GetBid().Bids)
		d.balancer.Bid(d.now(), n, c.GetBid().Bids)
	}
}

func (d *desk) propose(c *requests.Call) {
	if refusal := d.Requests.Policy.AtLog(d.proposals.backlogBytes); refusal != nil {
		d.Requests.Refuse(c, refusal)
		return
	}
	logged := &pb.Call{Request: c.Request}
	if accept := c.GetAccept(); accept != nil {
		logged.Request = &pb.Call_Accept{Accept: d.office.Narrow(d.now(), accept, d.permits)}
	}
	cmd := &wire.Command{Kind: &wire.Command_Call{Call: logged}}
	switch d.judgeRoom(c) {
	case quota.Wait:
		d.block(c)
		return
	case quota.Refuse: // We cannot simply answer so: another copy may have taken effect, or be on its way.
		dropValues(logged)
		cmd.OverQuota = true
	}
	d.proposals.add(d.office, c, cmd)
}

func (d *desk) judgeRoom(c *requests.Call) quota.Verdict {
	growth := state.Growth(c.Call)
	if growth == 0 {
		return quota.Accept
	}
	return d.Quota.Judge(c.Arrived, growth, d.proposals.growth)
}

// dropValues leaves a call that would have added to the state with only what tells its copies.
func dropValues(logged *pb.Call) {
	if r := logged.GetKeyspace(); r != nil {
		logged.Request = &pb.Call_Keyspace{Keyspace: &pb.KeyspaceRequest{Op: r.Op, Session: r.Session, Sequence: r.Sequence, SettledBelow: r.SettledBelow}}
		return
	}
	bare := proto.CloneOf(logged.GetPut())
	bare.Value = nil
	logged.Request = &pb.Call_Put{Put: bare}
}

// applied answers the calls behind an entry, and returns the writes among them.
func (d *desk) applied(calls []*requests.Call, answers []*pb.Answer) (writes []*requests.Call) {
	d.unblock = true
	for i, c := range calls {
		switch {
		case c == nil:
		case c.Kind.Is(pb.Write):
			writes = append(writes, c)
		case c.Answered():
		case answers[i] == nil: // An acquire of a lease that the node turns out to hold.
			c.InDoubt = false
			d.readIndex.add(c)
		case c.GetDrain() != nil && answers[i].GetRefusal() == nil:
			d.Requests.Answer(c, &pb.Answer{Response: &pb.Answer_Drain{Drain: d.drain(c.GetDrain().Node)}})
		default:
			d.Requests.Answer(c, answers[i])
		}
	}
	return writes
}

func (d *desk) drain(node string) *pb.DrainResponse {
	n := d.office.NodeNamed(node)
	if n == nil { // A later command of the same entry has forgotten it.
		return &pb.DrainResponse{}
	}
	return &pb.DrainResponse{Leases: uint32(len(n.Held)), Stranded: uint32(d.chooser.Drain(d.now(), n))}
}

// needNotCatchUp reports whether a confirmed call may be decided before the store has reached its batch's
// index. A caller that has seen a later revision must wait, or it would be taken for evidence of lost data.
func (d *desk) needNotCatchUp(c *requests.Call) bool {
	if r := c.GetKeyspace(); r != nil && !d.keeper.Knows(r) { // Its grant may be on the way to the store.
		return false
	}
	return c.Kind.Is(pb.Diskless) && !d.seenAhead(c)
}

// decide acts on a call, after a majority has confirmed that we led when it arrived.
func (d *desk) decide(c *requests.Call) {
	switch {
	case c.Answered():
	case d.seenAhead(c):
		d.refuseAhead(c)
	case c.GetKeyspace() != nil:
		d.decideKeyspace(c, c.GetKeyspace())
	case c.Kind.Is(pb.ReadOnly | pb.NeedsStore):
		d.Requests.Query(c)
	case c.Kind.Is(pb.AboutCluster):
		d.answerOrBlock(c, d.aboutCluster(c))
	default:
		d.decideForNode(c)
	}
}

func (d *desk) decideForNode(c *requests.Call) {
	switch req := c.Request.(type) {
	case *pb.Call_Heartbeat, *pb.Call_Renew:
		d.answerOrBlock(c, d.withMail(c, d.office.Renew(d.now(), c.Call)))
	case *pb.Call_Acquire:
		d.acquire(c, req.Acquire)
	case *pb.Call_Accept, *pb.Call_Stand:
		d.recallOrPropose(c)
	case *pb.Call_Bid:
		d.Requests.Answer(c, &pb.Answer{})
	case *pb.Call_Release:
		d.proposeUnless(c, d.office.Fence(req.Release))
	case *pb.Call_Move:
		d.proposeUnless(c, d.refuseMove(req.Move))
	case *pb.Call_Revoke:
		d.revoke(c, req.Revoke)
	case *pb.Call_GetLease:
		d.Requests.Answer(c, &pb.Answer{Response: &pb.Answer_Lease{Lease: d.lease(req.GetLease)}})
	case *pb.Call_Overview:
		d.Requests.Answer(c, &pb.Answer{Response: &pb.Answer_Overview{Overview: d.observer.Overview(d.now())}})
	case *pb.Call_PlanRebalance:
		plan := d.balancer.Plan(d.now(), req.PlanRebalance.GetMaxAge().AsDuration())
		d.Requests.Answer(c, &pb.Answer{Response: &pb.Answer_PlanRebalance{PlanRebalance: plan}})
	case *pb.Call_Check:
		d.check(c, req.Check)
	case *pb.Call_Bans:
		d.Requests.Answer(c, &pb.Answer{Response: &pb.Answer_Bans{Bans: &pb.BansResponse{Bans: d.State.Bans}}})
	case *pb.Call_ListNodes:
		d.Requests.Answer(c, d.listNodes(req.ListNodes))
	default:
		d.start(c) // It came this way only to have its revision checked.
	}
}

func (d *desk) proposeUnless(c *requests.Call, refusal *pb.Refusal) {
	if refusal != nil {
		d.Requests.Refuse(c, refusal)
	} else {
		d.propose(c)
	}
}

func (d *desk) revoke(c *requests.Call, req *pb.RevokeRequest) {
	answer := d.office.Revoke(req)
	c.InDoubt = c.InDoubt || answer == nil // The proposal goes on, whatever becomes of the call.
	d.answerOrBlock(c, answer)
}

func (d *desk) check(c *requests.Call, req *pb.CheckRequest) {
	if refusal := d.office.Check(req.Shard, lease.Token(req.Token)); refusal != nil {
		d.Requests.Refuse(c, refusal)
	} else {
		d.Requests.Answer(c, &pb.Answer{})
	}
}

func (d *desk) acquire(c *requests.Call, req *pb.AcquireRequest) {
	switch {
	case d.mayGrant(req), d.office.Unrecorded(req):
		d.propose(c)
	case d.office.Grantable(d.now(), req):
		d.Requests.Refuse(c, d.reserved(req))
	default:
		d.answerOrBlock(c, d.office.Acquire(d.now(), req))
	}
}

// reserved says why the node is not permitted a vacant shard.
func (d *desk) reserved(req *pb.AcquireRequest) *pb.Refusal {
	if d.office.Late(d.now(), d.office.NodeNamed(req.Node)) {
		return pb.Refuse(pb.Reason_RESERVED, "node %s says that its answers come too late to use", req.Node)
	}
	return pb.Refuse(pb.Reason_RESERVED, "shard %s has live candidates; stand for it and wait to be invited", req.Shard)
}

func (d *desk) recallOrPropose(c *requests.Call) {
	if d.office.Repeats(c.Call) {
		d.answerOrBlock(c, d.office.Recall(c.Call))
	} else {
		d.propose(c)
	}
}

func (d *desk) refuseMove(req *pb.MoveRequest) *pb.Refusal {
	if n := d.office.NodeNamed(req.Node); n != nil && !d.office.Live(d.now(), n) {
		return pb.Refuse(pb.Reason_INVALID, "node %s has fallen silent, or its answers come too late; choose a live candidate", req.Node)
	}
	return nil
}

// refuseAhead takes the nodes' evidence. A caller has seen a revision that a confirmed, caught-up leader has
// not reached, so either a majority has lost data or the caller is wrong. Its word quarantines no disk.
func (d *desk) refuseAhead(c *requests.Call) {
	d.ahead++
	if d.ahead&(d.ahead-1) == 0 {
		node, _ := c.Actor()
		d.Env.Note(slog.LevelError, "a caller has seen a revision that the cluster has not reached",
			"node", node, "seen", c.SeenRevision, "revision", d.office.Revision(), "times", d.ahead)
	}
	refusal := pb.Refuse(pb.Reason_NO_QUORUM, "the cluster is at revision %d, behind the %d that you have seen; it may have lost data",
		d.office.Revision(), c.SeenRevision)
	d.Requests.Refuse(c, refusal.After(time.Second+d.Requests.Policy.RetryHint()))
}

// answerOrBlock takes nil for an answer that must wait.
func (d *desk) answerOrBlock(c *requests.Call, a *pb.Answer) {
	switch {
	case a != nil:
		d.Requests.Answer(c, a)
	case c != d.reshape.call:
		d.block(c)
	}
}

func (d *desk) block(c *requests.Call) {
	if c != nil {
		d.blocked = append(d.blocked, c)
	}
}

// retryBlocked decides again what was waiting, if an entry has been applied or time has passed.
func (d *desk) retryBlocked() {
	if !d.unblock {
		return
	}
	blocked := d.blocked
	d.blocked = nil
	d.unblock = false
	for _, c := range blocked {
		d.decide(c)
	}
}
