package leader

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/balance"
	"tenure/internal/core/codec"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/orders"
	"tenure/internal/core/placement"
	"tenure/internal/core/registry"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/sponsors"
	"tenure/internal/core/wire"
)

// A dead node that still has leases costs a command no more often than this.
const remindEvery = 500 * time.Millisecond

// A dispatcher is where a leader in office decides calls.
type dispatcher struct {
	describer
	readIndex *readIndex
	proposals *proposals

	pauser *orders.Pauser
	routes map[lease.NodeID]route
	offers offers

	window     backpressure.Window[*requests.Call]
	blocked    []*requests.Call // Confirmed, and waiting for a proposal.
	unblock    bool
	contenders []contender
	remindedAt mono.Instant
	answer     codec.Room // Of renewAtOnce.
}

// A describer answers the questions that operators ask about leases, nodes and the cluster. It cannot reach the calls that wait, or the
// proposals that are made for them.
type describer struct {
	*Post
	reshape     *reshaper
	transfer    *transferrer
	followers   *followers
	leaderState *registry.LeaderState
	chooser     *placement.Chooser
	keeper      *keyspace.Keeper
	tally       tally
	balancer    *balance.Balancer
	room        room
	loggedTo    uint64 // The token up to which failovers have been logged.
}

func newDispatcher(t *Term) *dispatcher {
	d := &dispatcher{
		describer: describer{Post: t.Post, reshape: &t.reshape, transfer: &t.transfer, followers: &t.followers, room: newRoom(t.Post)},
		readIndex: &t.readIndex, proposals: &t.proposals,
		routes: map[lease.NodeID]route{}, offers: offers{byRequest: map[placement.Request]*heldOffer{}}, remindedAt: t.Env.Now.Add(-remindEvery),
	}
	d.leaderState = d.State.Leases.TakeOffice(d.now())
	d.chooser = placement.New(d.now(), d.leaderState, d.reachable)
	d.chooser.UseRosters(d.now(), d.Env.Rand.Uint64())
	d.loggedTo = d.leaderState.Revision()
	d.pauser = d.leaderState.NewPauser(d.leaderState.Propose)
	d.keeper = d.State.Keyspace.TakeOffice(d.now())
	d.admit()
	d.balancer = balance.New(d.now(), d.leaderState, d.chooser)
	return d
}

// now reads the clock by which leases run out.
func (d *describer) now() mono.Instant { return d.State.LeaseTime() }

func (d *dispatcher) tick(slowLog bool) {
	if d.Requests.Load().Credit != nil {
		d.leaderState.ForgiveLateness()
	}
	d.Requests.Holding(d.oldestHeld())
	d.leaderState.Behind(d.Requests.Behind())
	d.remind()
	d.settleContests()
	d.leaderState.Sweep(d.now(), slowLog)
	d.leaderState.Failsafe.Tick(d.now(), d.leaderState.Backlog().Weight > sponsors.SurveyedInTick, sessions{d})
	d.leaderState.LiftEmbargo(d.now())
	d.leaderState.SetParted(d.Peers.PartedSince(d.leaderState.LossAcceptedAt()))
	d.leaderState.EndOverdue(d.now())
	d.chooser.Tick(d.now())
	d.logFailovers()
	d.pauser.Tick(d.now(), slowLog)
	d.tally.tick(d.now(), d.leaderState)
	d.balancer.Tick(d.now(), slowLog || d.Requests.Behind() > tooBusyToRebalance)
	d.sweepKeyspace()
	d.room.tick()
	if d.Crowded {
		d.leaderState.EvictOldest(d.now(), d.Env.Rand.IntN(2) == 0)
	}
	d.unblock = true
}

// remind is for servers that have lost count of the leases that are running out, or may yet.
func (d *dispatcher) remind() {
	if d.Env.Since(d.remindedAt) >= remindEvery {
		d.leaderState.Remind(d.followers.returnedAt > d.remindedAt)
		d.remindedAt = d.Env.Now
	}
}

func (d *dispatcher) serve(c *requests.Call) {
	if refusal := refuseCertificate(d.State, c); refusal != nil {
		d.Requests.AnswerAsItIs(c, refusal.Answer()) // Ours must not take the place of a stamp that we have yet to check.
		return
	}
	if c.Kind.Is(pb.DrawsNotices) {
		d.noteRoute(c)
	}
	if c.GetBid() != nil {
		d.bid(c)
	}
	if c.GetAccept() == nil || !d.holdOffer(c) {
		d.startOrWait(c)
	}
}

// start sends a call to the log, or to wait for a ReadIndex batch.
func (d *dispatcher) start(c *requests.Call) {
	if !d.estranged(c) && d.mayPropose(c) {
		d.propose(c)
	} else {
		d.readIndex.add(c)
	}
}

// mayPropose reports whether a call goes straight to the log, which will judge it. The others may be
// refused from the state, and so wait for a batch.
func (d *dispatcher) mayPropose(c *requests.Call) bool {
	switch req := c.Request.(type) {
	case *pb.Call_Acquire:
		return d.mayGrant(req.Acquire)
	case *pb.Call_Accept, *pb.Call_Stand:
		return !d.leaderState.Repeats(c.Call)
	case *pb.Call_Release: // Once proposed it holds up the lease's renewals, so it must come from the holder.
		return d.leaderState.Fence(req.Release) == nil
	case *pb.Call_Register: // Likewise.
		return d.mayRegister(req.Register)
	case *pb.Call_Retire:
		return c.Kind.Is(pb.Logged) && d.leaderState.RefuseDeletion(c.Call) == nil && !d.leaderState.Keeping(req.Retire)
	case *pb.Call_Forget:
		return d.leaderState.RefuseDeletion(c.Call) == nil
	case *pb.Call_Rebuilt:
		return d.refuseRebuilt(req.Rebuilt) == nil
	case *pb.Call_Move, *pb.Call_Revoke, *pb.Call_Quorum:
		return false
	}
	return c.Kind.Is(pb.Logged)
}

func (d *dispatcher) mayGrant(a *pb.AcquireRequest) bool {
	permitted, _ := d.permitsAcquire(a)
	return permitted
}

func (d *dispatcher) permitsAcquire(a *pb.AcquireRequest) (bool, []*wire.Choice) {
	if !d.leaderState.Grantable(d.now(), a) {
		return false, nil
	}
	verdicts, choices := d.permits([]lease.ShardID{d.leaderState.ShardNamed(a.Shard)}, d.leaderState.NodeNamed(a.Node).ID)
	return verdicts[0], choices
}

func (d *dispatcher) permits(shards []lease.ShardID, node lease.NodeID) ([]bool, []*wire.Choice) {
	if d.leaderState.Late(d.now(), d.leaderState.Node(node)) {
		return make([]bool, len(shards)), nil
	}
	return d.chooser.Permits(d.now(), shards, node)
}

// bid acts at once, since an invitation gives no rights. Only the answer waits for a batch, and no refusal may then say that it had no effect.
func (d *dispatcher) bid(c *requests.Call) {
	if n, refusal := d.leaderState.Current(c.Actor()); refusal == nil && !d.estranged(c) {
		d.balancer.Bid(d.now(), n, c.GetBid().Bids)
		d.chooser.Bid(d.now(), n, c.GetBid().Bids)
		c.InDoubt = true
	}
}

func (d *dispatcher) propose(c *requests.Call) {
	if refusal := d.Requests.Policy.AtLog(d.proposals.backlogBytes); refusal != nil {
		d.Requests.Refuse(c, refusal)
		return
	}
	if !d.leaderState.Afford(d.now(), c.Call) {
		d.Requests.Refuse(c, d.Requests.Policy.Costly())
		return
	}
	if refusal := refuseDeregister(d.State.Leases, c.Call); refusal != nil {
		d.Requests.Refuse(c, refusal)
		return
	}
	if d.room.overdrawn && d.leaderState.Hoards(c.Call) {
		d.Requests.Refuse(c, d.Requests.Policy.DisksFilling())
		return
	}
	d.charge(c)
	if c.GetPut() != nil {
		d.proposePut(c)
		return
	}
	if c.GetKeyspace() != nil {
		d.proposeKeyspace(c)
		return
	}
	d.proposals.add(d.leaderState, c, d.commandFor(c.Call))
}

// commandFor returns a call as it should be logged, with all that only the leader knows.
func (d *dispatcher) commandFor(c *pb.Call) *wire.Command {
	logged := &pb.Call{Request: c.Request, Certificate: c.Certificate}
	var choices []*wire.Choice
	switch r := c.Request.(type) {
	case *pb.Call_Acquire:
		_, choices = d.permitsAcquire(r.Acquire)
	case *pb.Call_Accept:
		narrowed := &pb.Call_Accept{}
		narrowed.Accept, choices = d.narrow(r.Accept)
		logged.Request = narrowed
	case *pb.Call_ReleaseMany:
		logged.Request = &pb.Call_ReleaseMany{ReleaseMany: d.explainMany(d.leaderState.NarrowRelease(r.ReleaseMany))}
	case *pb.Call_Release:
		logged.Request = &pb.Call_Release{Release: d.explain(r.Release)}
	case *pb.Call_Move:
		logged.Request = &pb.Call_Move{Move: acceptingOnlyIfSaid(r.Move)}
	case *pb.Call_AcceptShardLoss:
		logged.Request = &pb.Call_AcceptShardLoss{AcceptShardLoss: d.withForcedSuccessors(r.AcceptShardLoss)}
	}
	cmd := commandOf(logged)
	if len(choices) > 0 {
		cmd.Choices = choices
	}
	return cmd
}

// narrow returns an accept with a blank for each shard that it may not win.
func (d *dispatcher) narrow(r *pb.AcceptRequest) (narrowed *pb.AcceptRequest, choices []*wire.Choice) {
	if r.Offer != nil {
		return d.award(r)
	}
	narrowed = d.leaderState.Narrow(d.now(), r, func(shards []lease.ShardID, n lease.NodeID) (verdicts []bool) {
		verdicts, choices = d.permits(shards, n)
		return verdicts
	})
	return narrowed, choices
}

// commandOf leaves out what only carried the call here. It makes one object.
func commandOf(c *pb.Call) *wire.Command {
	whole := new(struct {
		command wire.Command
		kind    wire.Command_Call
		call    pb.Call
	})
	whole.command.Kind, whole.kind.Call = &whole.kind, &whole.call
	whole.call.Request, whole.call.Certificate = c.Request, loggedCertificate(c)
	return &whole.command
}

// proposePut leaves even the refusal for want of room to the log. The put may be a copy of one that has taken effect, and its
// caller would be told that it had not. Or an earlier copy may be on its way, and find room.
func (d *dispatcher) proposePut(c *requests.Call) {
	switch {
	case c.GetPut().IsIntent() && d.room.spendOnIntent(c.GetPut().Node, c.GetPut().SizeVT()): // From the reserve, or full disks would stop failovers.
		d.proposals.add(d.leaderState, c, commandOf(&pb.Call{Request: c.Request}))
	case d.room.full:
		put := proto.CloneOf(c.GetPut())
		put.Value = nil
		cmd := commandOf(&pb.Call{Request: &pb.Call_Put{Put: put}})
		cmd.NoRoom = true
		d.proposals.add(d.leaderState, c, cmd)
	case d.room.spend(c.GetPut().SizeVT()):
		d.proposals.add(d.leaderState, c, commandOf(&pb.Call{Request: c.Request}))
	default:
		d.Requests.Refuse(c, d.Requests.Policy.DisksFilling())
	}
}

// applied answers the calls behind an entry, and returns the writes among them, in the same memory.
func (d *dispatcher) applied(commands []*wire.Command, calls []*requests.Call, answers []*pb.Answer) (writes []*requests.Call) {
	d.unblock = true
	writes = calls[:0]
	for i, c := range calls {
		switch {
		case c == nil:
		case c.Kind.Is(pb.Write):
			writes = append(writes, c)
		case !d.concludeOffer(commands[i], c, answers[i]):
			d.conclude(c, answers[i])
		}
	}
	return writes
}

// conclude takes what the log has made of a call that is not a write.
func (d *dispatcher) conclude(c *requests.Call, a *pb.Answer) {
	c.InDoubt = false
	switch {
	case c.Answered():
	case a == nil: // An acquire of a lease that the node turns out to hold.
		d.readIndex.add(c)
	case d.leaderState.MakeRoom(d.now(), c.Call, a.GetRefusal()):
		d.readIndex.add(c)
	case c.GetDrain().GetZone() != "" && a.GetRefusal() == nil:
		d.Requests.Answer(c, d.drainedZone(c.GetDrain()))
	case c.GetDrain() != nil && a.GetRefusal() == nil:
		d.Requests.Answer(c, d.drained(c.GetDrain()))
	default:
		d.Requests.Answer(c, a)
	}
}

func (d *dispatcher) drained(req *pb.DrainRequest) *pb.Answer {
	drain := &pb.DrainResponse{}
	if n := d.leaderState.NodeNamed(req.Node); n != nil { // The same entry may have forgotten it.
		drain.Leases = uint32(len(n.Held))
		drain.Stranded = uint32(d.chooser.Drain(d.now(), n))
		if drain.Leases-drain.Stranded <= placement.NearlyDrained {
			unled, promoting := d.chooser.Unsettled(d.now(), n)
			drain.Vacant, drain.Promoting = uint32(unled), uint32(promoting)
		}
	}
	return &pb.Answer{Response: &pb.Answer_Drain{Drain: drain}}
}

// needNotCatchUp reports whether a confirmed call may be decided before the store has reached its batch's
// index. A caller that has been told of a later entry must wait, or it would be taken for evidence of lost data.
func (d *dispatcher) needNotCatchUp(c *requests.Call) bool {
	return (c.Kind.Is(pb.Diskless) || c.GetConfirm() != nil) && !d.estranged(c)
}

func (d *dispatcher) decideRetire(c *requests.Call) {
	switch refusal := d.leaderState.RefuseDeletion(c.Call); {
	case refusal != nil:
		d.Requests.Refuse(c, refusal)
	case c.GetRetire().DryRun:
		d.Requests.Query(c)
	case d.leaderState.Keeping(c.GetRetire()):
		d.block(c)
	default:
		d.propose(c)
	}
}

// decide acts on a call, after a majority has confirmed that we led when it arrived.
func (d *dispatcher) decide(c *requests.Call) {
	switch {
	case c.Answered():
	case d.estranged(c):
		d.refuseEstranged(c)
	case c.GetAcceptLoss() != nil:
		d.acceptLoss(c)
	case c.GetRetire() != nil:
		d.decideRetire(c)
	case c.Kind.Is(pb.ReadOnly | pb.NeedsStore):
		d.Requests.Query(c)
	case c.Kind.Is(pb.AboutCluster):
		d.answerOrBlock(c, d.aboutCluster(c))
	default:
		d.decideForNode(c)
	}
}

func (d *dispatcher) decideForNode(c *requests.Call) {
	switch req := c.Request.(type) {
	case *pb.Call_Heartbeat, *pb.Call_Renew:
		d.renew(c)
	case *pb.Call_Acquire:
		d.acquire(c, req.Acquire)
	case *pb.Call_Accept:
		if !d.holdOffer(c) {
			d.recallOrPropose(c)
		}
	case *pb.Call_Stand:
		d.recallOrPropose(c)
	case *pb.Call_Bid:
		if !c.InDoubt { // Its stamp had to be checked first.
			d.bid(c)
		}
		if d.leaderState.ReportingAny(req.Bid.Bids) {
			d.block(c)
		} else {
			d.Requests.Answer(c, &pb.Answer{})
		}
	case *pb.Call_Release:
		d.proposeUnless(c, d.leaderState.Fence(req.Release))
	case *pb.Call_Register:
		d.register(c, req.Register)
	case *pb.Call_Forget:
		d.proposeUnless(c, d.leaderState.RefuseDeletion(c.Call))
	case *pb.Call_Rebuilt:
		d.proposeUnless(c, d.refuseRebuilt(req.Rebuilt))
	case *pb.Call_Move:
		d.proposeUnless(c, d.refuseMove(req.Move))
	case *pb.Call_Quorum:
		d.setQuorums(c, req.Quorum)
	case *pb.Call_Rebalance:
		d.rebalance(c, req.Rebalance)
	case *pb.Call_Retract:
		d.Requests.Answer(c, d.leaderState.Failsafe.Retract(d.now(), req.Retract))
	case *pb.Call_Leave:
		d.Requests.Answer(c, d.leave(req.Leave))
	case *pb.Call_Revoke:
		d.revoke(c, req.Revoke)
	case *pb.Call_GetLease:
		d.Requests.Answer(c, d.getLease(req.GetLease))
	case *pb.Call_Check:
		d.Requests.Answer(c, d.State.LookUp(c.Call))
	case *pb.Call_Confirm: // Nobody has seen what we have yet to apply, so no reader need wait for our disk.
		d.Requests.AnswerAsItIs(c, &pb.Answer{ReadIndex: d.State.Applied.Index, Stamp: d.State.Stamp()})
	case *pb.Call_ListNodes:
		d.Requests.Answer(c, d.listNodes(c.Call))
	case *pb.Call_FindLeases:
		d.Requests.Answer(c, d.findLeases(c.Call))
	case *pb.Call_Failovers:
		d.Requests.Answer(c, d.failovers(req.Failovers))
	case *pb.Call_Keyspace:
		d.decideKeyspace(c, req.Keyspace)
	case *pb.Call_Bans:
		d.Requests.Answer(c, &pb.Answer{Response: &pb.Answer_Bans{Bans: &pb.BansResponse{Bans: d.State.Bans.GetBans()}}})
	default:
		d.start(c) // It came this way only to have its stamp checked.
	}
}

func (d *dispatcher) renew(c *requests.Call) {
	if d.leaderState.Afford(d.now(), c.Call) {
		d.answerOrBlock(c, d.withMail(c, d.leaderState.Renew(d.now(), c.Call)))
	} else {
		d.Requests.Refuse(c, d.Requests.Policy.Costly())
	}
}

// renewAtOnce is serve and decide together, for a renewal that has been confirmed without being opened. It leaves
// to those any that they might refuse or keep waiting.
func (d *dispatcher) renewAtOnce(c *requests.Call) *pb.Answer {
	if refuseCertificate(d.State, c) != nil || d.estranged(c) || !d.leaderState.Afford(d.now(), c.Call) {
		return nil
	}
	d.noteRoute(c)
	return d.leaderState.RenewIn(&d.answer, d.now(), c.Call)
}

func (d *dispatcher) proposeUnless(c *requests.Call, refusal *pb.Refusal) {
	if refusal != nil {
		d.Requests.Refuse(c, refusal)
	} else {
		d.propose(c)
	}
}

func (d *dispatcher) revoke(c *requests.Call, req *pb.RevokeRequest) {
	if refusal := d.leaderState.Failsafe.RefuseWord(d.now(), req); refusal != nil && !c.InDoubt {
		d.Requests.Refuse(c, refusal)
		return
	}
	answer := d.leaderState.Revoke(req)
	c.InDoubt = c.InDoubt || answer == nil // The proposal goes on, whatever becomes of the call.
	d.answerOrBlock(c, answer)
}

func (d *dispatcher) acquire(c *requests.Call, req *pb.AcquireRequest) {
	switch n := d.leaderState.NodeNamed(req.Node); {
	case d.mayGrant(req), d.leaderState.MayRecord(req):
		d.propose(c)
	case !d.leaderState.Grantable(d.now(), req):
		d.answerOrMakeRoom(c, d.leaderState.Acquire(d.now(), req))
	case d.leaderState.Draining(n) && !n.Drained: // That drain may never commit, so it is no reason yet.
		d.block(c)
	default:
		d.Requests.Refuse(c, d.reserved(req))
	}
}

func (d *dispatcher) answerOrMakeRoom(c *requests.Call, a *pb.Answer) {
	if d.leaderState.MakeRoom(d.now(), c.Call, a.GetRefusal()) {
		d.block(c)
	} else {
		d.answerOrBlock(c, a)
	}
}

// reserved says why the node is not permitted a vacant shard.
func (d *dispatcher) reserved(req *pb.AcquireRequest) *pb.Refusal {
	if d.leaderState.Late(d.now(), d.leaderState.NodeNamed(req.Node)) {
		return pb.Refuse(pb.Reason_RESERVED, "node %s says that its answers come too late to use", req.Node)
	}
	if s := d.leaderState.Shard(d.leaderState.ShardNamed(req.Shard)); d.leaderState.PinnedElsewhere(s, d.leaderState.NodeNamed(req.Node).ID) {
		return d.leaderState.RefusalForPause(s)
	}
	if d.leaderState.Draining(d.leaderState.NodeNamed(req.Node)) {
		return pb.Refuse(pb.Reason_RESERVED, "node %s is drained", req.Node)
	}
	return pb.Refuse(pb.Reason_RESERVED, "shard %s %s", req.Shard, d.chooser.Explainer().WhyReserved(d.now(), d.leaderState.ShardNamed(req.Shard), d.leaderState.NodeNamed(req.Node).ID))
}

func (d *dispatcher) recallOrPropose(c *requests.Call) {
	if d.leaderState.Repeats(c.Call) {
		d.answerOrBlock(c, d.leaderState.Recall(c.Call))
	} else {
		d.propose(c)
	}
}

// answerOrBlock takes nil for an answer that must wait.
func (d *dispatcher) answerOrBlock(c *requests.Call, a *pb.Answer) {
	switch {
	case a != nil:
		d.Requests.Answer(c, a)
	case c != d.reshape.call:
		d.block(c)
	}
}

func (d *dispatcher) block(c *requests.Call) {
	if c != nil {
		d.blocked = append(d.blocked, c)
	}
}

// retryBlocked decides again what was waiting, if an entry has been applied or time has passed.
func (d *dispatcher) retryBlocked() {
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
