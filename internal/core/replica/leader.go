package replica

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/placement"
	"tenure/internal/core/wire"
)

const (
	// With nothing to confirm, a round still begins this often, to keep the lease.Clock going.
	idleRoundEvery = 50 * time.Millisecond
	// A round waits for the one before, but on a slow network for no longer than this.
	roundOverlap = 2 * time.Millisecond
	// A round wakes several threads on every server. After one that has served a crowd, the next waits for
	// this long, and serves a larger crowd for the same price.
	crowd, crowdedRoundEvery = 8, 5 * time.Millisecond
	// The log is slow while an entry has waited this long to be applied.
	slowCommit = 250 * time.Millisecond

	// An entry ends after this much, by pb.Kind.Weight. It is applied in one go, and this is a few milliseconds' work.
	maxBatchKiB = 256
)

// leadership is what a leader has for one term. Nothing in it survives the term, which is why an expiry
// or a mark can reach the log only in the term that decided it.
//
// A call that changes the state goes in the log, and is answered when it is applied. Any other waits
// for a quorum round that begins after it arrived, and is answered from the state. No clock is trusted
// to say that we still lead.
type leadership struct {
	term uint64
	// Nil until an entry of this term is applied: before that, the state may lack what others committed.
	office  *lease.Office
	chooser *placement.Chooser
	routes  map[lease.NodeID]origin // Where each node's last heartbeat came from.

	waiting      map[*wire.Command]*call // Until the command is in an entry.
	proposed     []proposal              // Until the entry is applied.
	backlogBytes int                     // Of all that is proposed.

	nextRound     []*call
	rounds        []round // Begun and not confirmed.
	roundsBegun   uint64
	begunAt       mono.Instant
	crowded       bool // The last round to begin was.
	confirmedAt   mono.Instant
	confirmedAsOf mono.Instant // When the last round to be confirmed began.
	strain        strain
	reads         []round // Confirmed, and waiting for the state to reach their index.
	blocked       []*call // Confirmed, and waiting for a proposal.
	unblock       bool

	handover        *handover
	handoverAfter   mono.Instant
	failedHandovers int // Each gives the next more time, in case the links are slow.
	reshaping
}

type proposal struct {
	index uint64
	at    mono.Instant
	calls []*call // One for each command; nil where nobody waits.
	bytes int     // Of the commands.
}

type round struct {
	begunAt mono.Instant
	index   uint64
	calls   []*call
}

func newLeadership(term uint64) *leadership {
	return &leadership{
		term: term, routes: map[lease.NodeID]origin{}, waiting: map[*wire.Command]*call{},
		strain: strain{quickest: time.Hour}, reshaping: reshaping{keepingUp: map[uint64]mono.Instant{}},
	}
}

func (l *leadership) inOffice() bool { return l != nil && l.office != nil }

func (r *Replica) takeOffice() {
	l := r.lead
	r.clock.Served(r.now)
	l.office = r.state.Leases.TakeOffice(r.leaseTime())
	l.chooser = placement.New(r.leaseTime(), l.office, func(n lease.NodeID) bool { _, known := l.routes[n]; return known })
	l.confirmedAt, l.steppedAt, r.gossipNow = r.now, r.now, true
	r.note(slog.LevelInfo, "took office", "term", l.term)
	if err := l.office.RaiseRevision(r.opts.Wall.Add(r.now.Sub(r.bootedAt))); err != nil {
		r.note(slog.LevelError, "this restored cluster will register no node until a server with a right clock leads", "error", err)
	}
	r.trackProgress()
	r.reroute()
}

// stepDown sends every open call to whoever leads next.
func (r *Replica) stepDown() {
	l := r.lead
	r.lead = nil
	open := slices.Concat(l.nextRound, l.blocked, r.parked, []*call{l.stepCall})
	r.parked = nil
	for _, round := range slices.Concat(l.rounds, l.reads) {
		open = append(open, round.calls...)
	}
	for _, p := range l.proposed {
		open = append(open, p.calls...)
	}
	if l.office != nil {
		for _, cmd := range l.office.TakeProposals() {
			open = append(open, l.waiting[cmd])
		}
		l.office.Leave()
	}
	for _, c := range open {
		if c != nil {
			r.route(c)
		}
	}
	r.note(slog.LevelInfo, "left office", "term", l.term)
}

// serve starts on a call, as the leader in office.
func (r *Replica) serve(c *call) {
	l := r.lead
	if c.kind.Is(pb.DrawsNotices) {
		r.noteRoute(c)
	}
	switch {
	case c.GetBid() != nil:
		r.bid(c)
		l.nextRound = append(l.nextRound, c)
	case c.SeenRevision > l.office.Revision():
		l.nextRound = append(l.nextRound, c) // See decide.
	case r.mayPropose(c):
		r.propose(c)
	default:
		l.nextRound = append(l.nextRound, c)
	}
}

// mayPropose reports whether a call goes straight to the log, which will judge it. The others may be
// refused from the state, and so wait for a round.
func (r *Replica) mayPropose(c *call) bool {
	switch req := c.Request.(type) {
	case *pb.Call_Acquire:
		return r.mayGrant(req.Acquire)
	case *pb.Call_Release: // Once proposed it holds up the lease's renewals, so it must come from the holder.
		return r.lead.office.Fence(req.Release) == nil
	case *pb.Call_Move:
		return false
	}
	return c.kind.Is(pb.Logged)
}

func (r *Replica) mayGrant(a *pb.AcquireRequest) bool {
	office := r.lead.office
	return office.Grantable(r.leaseTime(), a) && r.permits(office.ShardNamed(a.Shard), office.NodeNamed(a.Node).ID)
}

func (r *Replica) permits(shard lease.ShardID, node lease.NodeID) bool {
	return r.lead.chooser.Permits(r.leaseTime(), shard, node)
}

// bid acts at once, since an invitation gives no rights. Only the answer waits for a round.
func (r *Replica) bid(c *call) {
	if n, refusal := r.lead.office.Current(c.Actor()); refusal == nil {
		r.lead.chooser.Bid(r.leaseTime(), n, c.GetBid().Bids)
	}
}

func (r *Replica) propose(c *call) {
	if refusal := r.policy().AtLog(r.lead.backlogBytes); refusal != nil {
		r.refuse(c, refusal)
		return
	}
	logged := &pb.Call{Request: c.Request}
	if accept := c.GetAccept(); accept != nil {
		logged.Request = &pb.Call_Accept{Accept: r.lead.office.Narrow(r.leaseTime(), accept, r.permits)}
	}
	cmd := &wire.Command{Kind: &wire.Command_Call{Call: logged}}
	r.lead.waiting[cmd] = c
	r.lead.office.Propose(cmd)
}

// withdrawRefused drops what a step or a handover has kept out of the log until its call was refused.
// The refusal said that the call had no effect.
func (l *leadership) withdrawRefused() {
	if l.stepCall != nil && l.stepCall.answered() && !l.stepping {
		l.step, l.stepCall, l.stepAnswer = nil, nil, nil
	}
	l.office.Withdraw(func(cmd *wire.Command) bool {
		refused := l.waiting[cmd] != nil && l.waiting[cmd].answered()
		if refused {
			delete(l.waiting, cmd)
		}
		return refused
	})
}

func (r *Replica) tickLeader() {
	r.raft.Tick()
	if r.followLeader(); r.lead == nil {
		return
	}
	l := r.lead
	r.trackProgress()
	if r.ailing() {
		r.startHandover(r.successor(raft.None), "it is stopping, or its disk is much slower than the others'")
	}
	if l.handover != nil {
		r.advanceHandover()
	}
	if !l.inOffice() {
		return
	}
	l.office.Sweep(r.leaseTime(), r.slowLog())
	l.office.LiftEmbargo(r.leaseTime())
	l.chooser.Tick(r.leaseTime())
	l.unblock, l.reconsider = true, true
}

func (r *Replica) slowLog() bool {
	proposed := r.lead.proposed
	return len(proposed) > 0 && r.now.Sub(proposed[0].at) > slowCommit || r.usualCommit() > slowCommit
}

func (r *Replica) flushLeader() {
	if r.followLeader(); r.lead == nil { // Raft must not be asked for anything in a term that has ended.
		return
	}
	l := r.lead
	if !l.inOffice() {
		return
	}
	for len(l.reads) > 0 && l.reads[0].index <= r.stored {
		r.decideAll(l.reads[0].calls, true)
		l.reads[0], l.reads = round{}, l.reads[1:]
	}
	if blocked := l.blocked; l.unblock {
		l.blocked, l.unblock = nil, false
		r.decideAll(blocked, true)
	}
	// Nothing follows a configuration entry until it is applied, so that each entry commits under the
	// configuration in force at its place in the log.
	if l.handover == nil && !l.stepping {
		r.proposeBatches()
		r.advanceReshape()
	}
	if l.handover != nil {
		r.advanceHandover()
	}
	r.beginRound()
	l.chooser.TakeNotices(r.leaseTime(), func(n lease.NodeID, notice *pb.Notice) {
		if to, known := l.routes[n]; known {
			r.notify(to, notice)
		}
	})
}

func (r *Replica) proposeBatches() {
	l := r.lead
	for commands := l.office.TakeProposals(); len(commands) > 0; {
		var calls []*call
		for kib := 0; len(calls) < len(commands) && kib < maxBatchKiB; kib++ {
			cmd := commands[len(calls)]
			c := l.waiting[cmd]
			if calls = append(calls, c); c != nil {
				delete(l.waiting, cmd)
				c.inDoubt = true
				kib += c.kind.Weight - 1
			}
		}
		batch := wire.Encode(&wire.Batch{Commands: commands[:len(calls)], Proposer: r.boot})
		r.proposeEntry(r.raft.Propose(batch), calls)
		l.proposed[len(l.proposed)-1].bytes = len(batch)
		l.backlogBytes += len(batch)
		commands = commands[len(calls):]
	}
}

// proposeEntry records the entry that Raft has just been given.
func (r *Replica) proposeEntry(err error, calls []*call) {
	l := r.lead
	if err != nil { // It drops proposals only during a handover, or from a server that does not lead.
		panic(fmt.Sprintf("the leader of term %d cannot propose: %v", l.term, err))
	}
	index := r.state.Applied.Index + 1
	if n := len(l.proposed); n > 0 {
		index = l.proposed[n-1].index + 1
	}
	l.proposed = append(l.proposed, proposal{index: index, at: r.now, calls: calls})
}

// proposedAt returns the calls behind an entry that is about to be applied, if we proposed it.
func (l *leadership) proposedAt(e *raftpb.Entry) []*call {
	if !l.inOffice() {
		return nil
	}
	if len(l.proposed) == 0 || l.proposed[0].index != e.GetIndex() || e.GetTerm() != l.term {
		panic(fmt.Sprintf("the leader of term %d did not propose entry %d of term %d", l.term, e.GetIndex(), e.GetTerm()))
	}
	calls := l.proposed[0].calls
	l.backlogBytes -= l.proposed[0].bytes
	l.proposed[0], l.proposed = proposal{}, l.proposed[1:]
	return calls
}

// applied answers the calls behind an entry, and adds to writes those that the store will answer.
func (r *Replica) applied(e *raftpb.Entry, calls []*call, answers []*pb.Answer, writes []*call) []*call {
	l := r.lead
	if !l.inOffice() {
		if e.GetTerm() == l.term {
			r.takeOffice()
		}
		return writes
	}
	l.unblock = true
	if l.stepping && len(l.proposed) == 0 {
		r.stepped()
	}
	for i, c := range calls {
		switch {
		case c == nil:
		case c.kind.Is(pb.Write):
			writes = append(writes, c)
		case c.answered():
		case answers[i] == nil: // An acquire of a lease that the node turns out to hold.
			c.inDoubt, l.nextRound = false, append(l.nextRound, c)
		case c.GetDrain() != nil && answers[i].GetRefusal() == nil:
			n := l.office.NodeNamed(c.GetDrain().Node)
			drain := &pb.DrainResponse{Leases: uint32(len(n.Held)), Stranded: uint32(l.chooser.Drain(r.leaseTime(), n))}
			r.answer(c, &pb.Answer{Response: &pb.Answer_Drain{Drain: drain}})
		default:
			r.answer(c, answers[i])
		}
	}
	return writes
}

func (r *Replica) beginRound() {
	l := r.lead
	since := r.now.Sub(l.begunAt)
	if len(l.nextRound) == 0 && since < idleRoundEvery || len(l.rounds) > 0 && since < roundOverlap || l.crowded && since < crowdedRoundEvery {
		return
	}
	l.crowded = len(l.nextRound) >= crowd
	l.rounds, l.nextRound = append(l.rounds, round{begunAt: r.now, calls: l.nextRound}), nil
	l.roundsBegun, l.begunAt = l.roundsBegun+1, r.now
	r.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.term), l.roundsBegun))
}

func (r *Replica) confirmRounds(confirmed []raft.ReadState) {
	l := r.lead
	for _, s := range confirmed {
		if binary.BigEndian.Uint64(s.RequestCtx) != l.term {
			continue
		}
		r.clock.Served(r.now)
		r.timeRound(l.rounds[0]) // Raft confirms them in order.
		calls := l.rounds[0].calls
		l.confirmedAsOf = l.rounds[0].begunAt
		l.rounds[0], l.rounds, l.confirmedAt = round{}, l.rounds[1:], r.now
		if reads := r.decideAll(calls, s.Index <= r.stored); len(reads) > 0 {
			l.reads = append(l.reads, round{index: s.Index, calls: reads})
		}
	}
}

// decideAll decides confirmed calls. Unless the state has caught up with their round, it returns those
// that need it to: the reads.
func (r *Replica) decideAll(calls []*call, caughtUp bool) (reads []*call) {
	for _, c := range calls {
		switch {
		case c.answered():
		case caughtUp, r.lead.needNotCatchUp(c):
			r.decide(c)
		default:
			reads = append(reads, c)
		}
	}
	return reads
}

// needNotCatchUp reports whether a confirmed call may be decided before the state has reached its round's
// index. A caller that has seen a later revision must wait, or it would be taken for evidence of lost data.
func (l *leadership) needNotCatchUp(c *call) bool {
	return c.kind.Is(pb.Diskless) && c.SeenRevision <= l.office.Revision()
}

// decide acts on a call after a round has confirmed that we led when it arrived.
func (r *Replica) decide(c *call) {
	l := r.lead
	if c.SeenRevision > l.office.Revision() {
		r.refuseAhead(c)
		return
	}
	if c.kind.Is(pb.ReadOnly | pb.NeedsStore) {
		r.query(c)
		return
	}
	switch req := c.Request.(type) {
	case *pb.Call_Heartbeat, *pb.Call_Renew:
		r.answerOrBlock(c, l.office.Renew(r.leaseTime(), c.Call))
	case *pb.Call_Acquire:
		r.acquire(c, req.Acquire)
	case *pb.Call_Bid:
		r.answer(c, &pb.Answer{})
	case *pb.Call_Release:
		if refusal := l.office.Fence(req.Release); refusal != nil {
			r.refuse(c, refusal)
		} else {
			r.propose(c)
		}
	case *pb.Call_GetLease:
		r.answer(c, &pb.Answer{Response: &pb.Answer_Lease{Lease: l.office.Lease(req.GetLease.Shard)}})
	case *pb.Call_Check:
		if refusal := l.office.Check(req.Check.Shard, lease.Token(req.Check.Token)); refusal != nil {
			r.refuse(c, refusal)
		} else {
			r.answer(c, &pb.Answer{})
		}
	case *pb.Call_Move:
		r.move(c, req.Move)
	case *pb.Call_ListNodes:
		r.answer(c, r.listNodes(req.ListNodes))
	case *pb.Call_Status:
		r.answer(c, &pb.Answer{Response: &pb.Answer_Status{Status: r.clusterStatus()}})
	case *pb.Call_History:
		history := &pb.HistoryResponse{Changes: r.state.Members.Changes, Configurations: r.state.Members.Configurations}
		r.answer(c, &pb.Answer{Response: &pb.Answer_History{History: history}})
	case *pb.Call_Reshape:
		r.reshape(c)
	case *pb.Call_Cancel:
		r.cancel(c)
	case *pb.Call_Transfer:
		r.transfer(c)
	default:
		r.serve(c) // It came this way only to have its revision checked.
	}
}

// refuseAhead is the nodes' witness. A caller has seen a revision that a confirmed, caught-up leader has
// not reached, so either a majority has lost data or the caller is wrong. Its word condemns no disk.
func (r *Replica) refuseAhead(c *call) {
	if r.counts.Ahead++; r.counts.Ahead&(r.counts.Ahead-1) == 0 {
		node, _ := c.Actor()
		r.note(slog.LevelError, "a caller has seen a revision that the cluster has not reached",
			"node", node, "seen", c.SeenRevision, "revision", r.lead.office.Revision(), "times", r.counts.Ahead)
	}
	r.refuse(c, pb.Refuse(pb.Reason_NO_QUORUM, "the cluster is at revision %d, behind the %d that you have seen; it may have lost data",
		r.lead.office.Revision(), c.SeenRevision).After(time.Second+r.retryHint()))
}

// noteRoute remembers where a node's notices should go.
func (r *Replica) noteRoute(c *call) {
	l, route := r.lead, c.origin
	route.id = 0
	if n, refusal := l.office.Current(c.Actor()); refusal == nil && !c.plain && l.routes[n.ID] != route {
		l.routes[n.ID] = route
		l.chooser.Rerouted(n.ID)
	}
}

func (r *Replica) acquire(c *call, req *pb.AcquireRequest) {
	switch l := r.lead; {
	case r.mayGrant(req), l.office.Unrecorded(req):
		r.propose(c)
	case l.office.Grantable(r.leaseTime(), req):
		r.refuse(c, pb.Refuse(pb.Reason_RESERVED, "shard %s has live candidates; stand for it and wait to be invited", req.Shard))
	default:
		r.answerOrBlock(c, l.office.Acquire(r.leaseTime(), req))
	}
}

func (r *Replica) answerOrBlock(c *call, a *pb.Answer) {
	if a == nil {
		r.lead.blocked = append(r.lead.blocked, c)
	} else {
		r.answer(c, a)
	}
}

func (r *Replica) move(c *call, req *pb.MoveRequest) {
	if n := r.lead.office.NodeNamed(req.Node); n != nil && !r.lead.office.Live(r.leaseTime(), n) {
		r.refuse(c, pb.Refuse(pb.Reason_INVALID, "node %s has fallen silent; choose a live candidate", req.Node))
	} else {
		r.propose(c)
	}
}

// query passes a read to the store.
func (r *Replica) query(c *call) {
	if len(r.queries) == 0 {
		r.queriedAt = r.now
	}
	r.tickets++
	r.queries[r.tickets] = c
	r.out.Queries = append(r.out.Queries, Query{r.tickets, c.Call})
}

// Queried takes the store's answer to a Query.
func (r *Replica) Queried(now mono.Instant, ticket uint64, a *pb.Answer) {
	r.now, r.queriedAt = now, now
	r.answer(r.queries[ticket], a)
	delete(r.queries, ticket)
}
