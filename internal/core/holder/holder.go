// Package holder is everything that a database node's client decides: when to renew, how long it
// may act, which server to talk to, and what to send again. It has no clock, goroutine or socket.
// The caller reports events to a Node, calls Flush, and carries out the Effects; package client
// does so in a real process, and the simulator does so for many nodes in one thread.
//
// A Node only takes each event to the part that owns it, and runs the parts in order in Flush. Each part is a package below this one. It
// imports only those to its right, and never the Node:
//
//	heartbeats  when to renew                    ─▶ calls, leases
//	grants      acquire, accept and release      ─▶ calls, leases
//	failsafe    lead on through an outage        ─▶ calls, leases
//	candidacy   stand and bid                    ─▶ calls
//	routing     which server to use              ─▶ calls
//	calls       retry until there is an answer
//	leases      when may the node act?
//
// To see whether two nodes can hold one shard, read packages leases and failsafe. The rest is about being quick.
package holder

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/holder/candidacy"
	"tenure/internal/core/holder/failsafe"
	"tenure/internal/core/holder/grants"
	"tenure/internal/core/holder/heartbeats"
	"tenure/internal/core/holder/leases"
	"tenure/internal/core/holder/routing"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// ErrClosed ends a Node that was asked to stop, and whatever it still had open.
var ErrClosed = errors.New("the client is closed")

// ErrHistoryLost ends a Node that was told of history which the cluster has lost, once an operator has accepted that.
var ErrHistoryLost = errors.New("the cluster has lost history that the node was told of")

// A Node is one incarnation of a database node. Its methods only note what happened or what is
// wanted; nothing leaves before Flush.
type Node struct {
	leases     *leases.Book
	calls      *calls.Table
	routing    *routing.Router
	heartbeats *heartbeats.Sender
	grants     *grants.Broker
	candidacy  *candidacy.Candidate
	sponsor    *failsafe.Sponsor // This and the next are nil without the failsafe.
	sponsored  *failsafe.Holder

	rng          *rand.Rand
	longestWait  time.Duration
	registration *Op // The latest.
	state        state
	err          error // Why it has ended...
	dropped      int   // ...and how many leases it had then.

	alarm        mono.Alarm
	out, flushed Effects
}

type state int

const (
	running   state = iota
	withdrawn       // It takes no new shards.
	finishing       // It waits for its open calls.
	releasing       // It waits for its releases.
	leaving         // It waits for the end of its incarnation, if it has asked for that.
	ended
)

// New returns a Node that is about to find the cluster and register.
func New(now mono.Instant, cfg Config, rng *rand.Rand) (*Node, error) {
	longestWait := max(cfg.CallTimeout, timing.LastMoment) // Before the default, which is for Ops that nobody waits for.
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	lot := rng.Uint64()
	register := &pb.RegisterRequest{
		Node: cfg.Name, Address: cfg.Address, Zone: cfg.Zone, Generation: cfg.Generation, Berth: cfg.Berth, PeerAddress: cfg.PeerAddress,
		NameLock:          cfg.NameLock,
		RequestId:         lot | 1,
		HeartbeatInterval: durationpb.New(cfg.HeartbeatInterval),
	}
	if refusal := pb.CallOf(register).Validate(); refusal != nil {
		return nil, refusal
	}
	n := &Node{rng: rng, longestWait: longestWait}
	n.leases = leases.New(cfg.terms(), &n.out.Leases)
	n.calls = calls.New(cfg.calls(), &n.alarm, &n.out.Traffic)
	n.heartbeats = heartbeats.New(cfg.heartbeats(), &n.alarm, n.calls, n.leases)
	n.candidacy = candidacy.New(cfg.Positions, &n.alarm, n.calls, &n.out.Canvass)
	n.grants = grants.New(cfg.terms(), n.calls, n.leases, n.candidacy.Fit)
	n.candidacy.AcceptBy(n.grants)
	n.routing = routing.New(now, cfg.routing(lot), rng, &n.alarm, n.calls, n.heartbeats, &n.out.Orders)
	n.startFailsafe(now, cfg)
	n.register(now, register, 0)
	return n, nil
}

// register asks for an incarnation, on condition that the node's name has had no new one since the revision. So if this process gives up or
// dies, what it has sent cannot supersede the next process. A name that has been used before is refused at first, and the refusal gives the
// revision to ask with.
func (n *Node) register(now mono.Instant, r *pb.RegisterRequest, revision uint64) {
	r = proto.CloneOf(r)
	r.IfNoneSince = &revision
	call := &pb.Call{Request: &pb.Call_Register{Register: r}}
	if r.Berth != 0 { // A server of an earlier build would drop the berth, and the node would run without the failsafe.
		call.NeedsVersion = 10
	}
	n.registration = calls.NewOp(calls.ToRegister, call)
	n.calls.Start(now, n.registration)
}

// MayHaveRegistered reports whether a Node that has ended superseded the process before it, or may yet.
func (n *Node) MayHaveRegistered() bool { return n.Incarnation() != 0 || n.registration.Uncertain() }

// Unreleased counts the leases that the Node has not given back, and that are left to run out if it has ended.
func (n *Node) Unreleased() int { return n.dropped + n.grants.Unconfirmed() }

// Incarnation is zero until the node has registered. Shards cannot be asked for before that.
func (n *Node) Incarnation() Incarnation { return n.calls.Incarnation() }

// Stamp names the history that the node has been told of, for its next process. It may be empty, and must not be changed.
func (n *Node) Stamp() []byte { return n.calls.Stamp() }

// Revision is the newest that the node has been told of. A request gives it as its if_none_since.
func (n *Node) Revision() uint64 { return n.calls.Revision() }

// RenewsAt returns the address to which renewals go, which is empty if no session is sound.
func (n *Node) RenewsAt() string {
	carrier, _ := n.routing.Carriers()
	return carrier.Address
}

// Err is nil until the Node has ended. After that it does nothing more.
func (n *Node) Err() error { return n.err }

// Flush does what has fallen due, and returns everything to be done since the last Flush. The
// result is good until the next one.
func (n *Node) Flush(now mono.Instant) *Effects {
	n.alarm.Clear()
	n.windDown(now)
	if n.state != ended {
		n.alarm.Set(n.leases.Lapse(now))
		n.heartbeats.Tick(now)
		n.tickFailsafe(now)
		for op := n.calls.Expire(now); op != nil; op = n.calls.Expire(now) {
			n.finished(now, op)
		}
		if n.candidacy.HasInvitations() && !n.grants.Accepting() {
			n.grants.Accept(now, n.candidacy.TakeInvitations)
		}
		n.candidacy.AtVersion(now, n.routing.Version())
		n.candidacy.ReportAgain(now)
		n.candidacy.ReadAgain(now)
		n.candidacy.SendOffers(now)
		n.grants.HoldBack(n.candidacy.Telling())
		n.grants.SendReleases(now)
		n.candidacy.SendBids(now)
		n.routing.Route(now) // Last, so that whatever was started above leaves now.
	}
	n.out.Wake = n.alarm.At()
	spare := n.flushed.emptied()
	n.flushed = n.out
	n.out = spare
	return &n.flushed
}

// What the application asks for.

// Acquire asks for a shard. The Op finishes with the token, at once if the Node holds it already.
func (n *Node) Acquire(now mono.Instant, shard string) *Op {
	op := &Op{Due: now}
	if err := n.refusal(now, op, withdrawn); err != nil {
		n.calls.Reject(now, op, err)
	} else {
		n.grants.Acquire(now, op, shard)
	}
	return op
}

// Release stops acting on a token and then gives it back, however long that takes. The Op finishes
// when the token is dead, which a refusal as STALE_TOKEN also shows: at once, if that is known. While
// a release of the token is under way, the Op is that very one.
func (n *Node) Release(now mono.Instant, token Token) *Op {
	return n.ReleaseAs(now, token, pb.ReleaseRequest_WHY_UNSPECIFIED)
}

// ReleaseAs is Release with a reason. If it is planned and TellLast has not been called, the cluster is told that the position is unread.
func (n *Node) ReleaseAs(now mono.Instant, token Token, why pb.ReleaseRequest_Why) *Op {
	if l, ok := n.leases.Find(token); ok {
		if why == pb.ReleaseRequest_PLANNED {
			n.candidacy.HandsOver(l.Shard, uint64(token))
			n.grants.HoldBack(n.candidacy.Telling())
		}
		n.candidacy.Released(l.Shard)
		return n.grants.ReleaseAs(now, l, why)
	}
	if n.state != ended {
		if op := n.grants.ReleaseAgain(now, token); op != nil {
			return op
		}
	}
	op := &Op{Due: now}
	n.calls.Report(now, op, n.err)
	return op
}

// Stand changes the node's candidacies, at most pb.MaxShards of each kind at a time.
func (n *Node) Stand(now mono.Instant, candidacies []*pb.Candidacy, withdraw []string) *Op {
	op := n.candidacy.Change(candidacies, withdraw)
	if err := n.refusal(now, op, withdrawn); err != nil {
		n.calls.Reject(now, op, err)
	} else {
		n.candidacy.Stand(now, op)
	}
	return op
}

// Restarted reports that the replicas of at most pb.MaxShards shards may have lost data. They are declined until the cluster has heard.
// Safety rests on the report, so only a Node that has ended refuses it.
func (n *Node) Restarted(now mono.Instant, shards []string) *Op {
	if n.state == ended {
		op := &Op{Due: now}
		n.calls.Report(now, op, n.err)
		return op
	}
	n.grants.Uninvite(shards)
	return n.candidacy.Restarted(now, shards)
}

// A Reading is what the application has found out about a replica.
type Reading = candidacy.Reading

// ForVacancy reports whether a shard of the latest Effects.Canvass is vacant.
func (n *Node) ForVacancy(shard string) bool { return n.candidacy.ForVacancy(shard) }

// Answer answers Effects.Canvass for one shard.
func (n *Node) Answer(shard string, r Reading) { n.candidacy.Answer(shard, r) }

// Hung takes the place of an Answer that has taken too long. The shard is read again, and its replica counts as down until that is answered.
func (n *Node) Hung(shard string) { n.candidacy.Hung(shard) }

// TellLast gives the position at which the application has stopped acting on a token that it is about to release, and reports whether
// that counts. Releases wait for the answer, or a laggard could be chosen first. No call of Restarted may have come since the reading began.
func (n *Node) TellLast(token Token, r Reading) (counts bool) {
	if l, ok := n.leases.Find(token); ok {
		counts = n.candidacy.TellLast(l.Shard, uint64(token), r)
		n.grants.HoldBack(n.candidacy.Telling())
	}
	return counts
}

// Submit starts a call whose answer means nothing to the Node: a read, a write, or anything else
// that the caller wants sent as it is. A write is given its request id.
func (n *Node) Submit(now mono.Instant, op *Op) {
	if err := n.refusal(now, op, finishing); err != nil {
		n.calls.Reject(now, op, err)
	} else {
		n.calls.Start(now, op)
	}
}

// refusal says why a caller's Op is not taken up: the Node has reached the given state of closing, or the Op is invalid, or too many are
// open.
func (n *Node) refusal(now mono.Instant, op *Op, before state) error {
	if n.state >= before {
		return cmp.Or(n.err, ErrClosed)
	}
	if _, renewing := n.leases.Find(Token(op.Call.GetRelease().GetToken())); renewing {
		return pb.Refuse(pb.Reason_INVALID, "the node is acting on that token; release it through its lease")
	}
	if n.bypassesBook(op.Call) {
		return pb.Refuse(pb.Reason_INVALID, "the node must know of every lease that it has; use Acquire, Stand or Close")
	}
	if refusal := n.calls.Refusal(now, op); refusal != nil {
		return refusal
	}
	return nil
}

// bypassesBook reports whether a call would win or end this node's leases without the knowledge of its leases.Book. A lease that it won
// would be released as an orphan, and those that it ended would still be acted on.
func (n *Node) bypassesBook(call *pb.Call) bool {
	if call.GetAcquire() == nil && call.GetAccept() == nil && call.GetDeregister() == nil && call.GetReleaseMany() == nil {
		return false
	}
	name, incarnation := call.Actor()
	return name == n.calls.Node() && Incarnation(incarnation) == n.calls.Incarnation()
}

// WaitsInVain reports whether a caller that has waited for an Op since an instant should be told to come back later. The
// servers' own refusals do not say so: a node that is cut off holds its calls back, and a minority's word is no reason to give up.
// Only a node with a longer CallTimeout waits beyond the promise, and only while it reaches a leader.
func (n *Node) WaitsInVain(now, since mono.Instant) bool {
	waited := now.Sub(since)
	return waited >= n.longestWait || waited >= timing.LastMoment && n.routing.CutOff(now.Add(-timing.CallTimeout))
}

// Abandon finishes an Op whose caller no longer waits. A release or a change of candidacies goes
// on regardless, and is not finished.
func (n *Node) Abandon(now mono.Instant, op *Op, why error) {
	if n.grants.Awaits(op) {
		n.grants.StopWaiting(now, op, why)
		return
	}
	abandoned := n.calls.Abandon(now, op, why)
	if abandoned {
		n.finished(now, op)
	}
}

// What the network reports.

// Discovered answers Effects.Discover.
func (n *Node) Discovered(now mono.Instant, addresses []string) { n.routing.Discovered(now, addresses) }

// Reached reports that the address of a Dial has accepted the connection.
func (n *Node) Reached(now mono.Instant, id SessionID) { n.routing.Reached(now, id) }

// Broke reports that a session has ended, or could not be opened.
func (n *Node) Broke(now mono.Instant, id SessionID, why error) { n.routing.Broke(now, id, why) }

// Receiving reports that more of a large message has come from a session, though not yet all.
func (n *Node) Receiving(now mono.Instant, id SessionID) { n.routing.Receiving(now, id) }

// Delivered reports a message from a session.
func (n *Node) Delivered(now mono.Instant, id SessionID, d *pb.Delivery) {
	usable := n.routing.Delivered(now, id, d)
	if !usable {
		return
	}
	for _, answer := range d.Answers {
		n.answered(now, id, answer)
		if n.state == ended {
			return
		}
	}
	holds := func(shard string) bool {
		_, held := n.leases.Held(now, shard)
		return held
	}
	for _, notice := range d.Notices {
		n.candidacy.Canvassed(notice, holds)
		n.candidacy.Listed(notice, holds)
		n.candidacy.Invited(notice.Invite, notice.Revision)
		n.noticeFailsafe(now, notice)
		for _, token := range notice.Yield {
			n.leases.Yield(now, Token(token))
		}
	}
}

func (n *Node) answered(now mono.Instant, id SessionID, answer *pb.Answer) {
	// A renewal counts only if it succeeds. So if its outcome is unknown, all that matters is the cause of that.
	if r := answer.GetRefusal(); r.GetCause() != pb.Reason_REASON_UNSPECIFIED {
		answer = proto.CloneOf(answer)
		answer.GetRefusal().Reason = r.Cause
	}
	c, owed := n.routing.Match(now, id, answer)
	if !owed {
		return
	}
	if r := answer.GetRefusal(); r.GetHistoryLost() {
		n.out.Troubles = append(n.out.Troubles, r)
		n.stopPromising()
	}
	for op := range c.Ops {
		switch n.calls.Answer(now, c, op, answer) {
		case calls.Late:
			n.grants.AnsweredLate(now, op.Call, answer)
		case calls.Final:
			n.finished(now, op)
			if n.superseded(op) {
				// Registering again would take the name back, and the two processes would fight for ever.
				n.end(now, n.whySuperseded(op))
			}
		}
	}
}

func (n *Node) superseded(op *Op) bool {
	if op.Answer.GetRefusal().GetReason() != pb.Reason_STALE_INCARNATION || n.state == leaving {
		return false
	}
	name, incarnation := op.Call.Actor()
	return name == n.calls.Node() && Incarnation(incarnation) == n.calls.Incarnation()
}

func (n *Node) whySuperseded(op *Op) error {
	if op.Answer.GetRefusal().HistoryLost {
		return fmt.Errorf("%w: %w", ErrHistoryLost, op.Err)
	}
	return fmt.Errorf("another process has registered as %s: %w", n.calls.Node(), op.Err)
}

// finished takes an Op that has just finished to the part that started it.
func (n *Node) finished(now mono.Instant, op *Op) {
	switch calls.PurposeOf(op) {
	case calls.ToRegister:
		n.registered(now, op)
	case calls.ToRenew, calls.ToList:
		n.renewed(now, op)
	case calls.ToAcquire, calls.ToAccept, calls.ToOffer:
		n.grants.Acquired(now, op)
	case calls.ToRelease:
		n.grants.Released(now, op)
	case calls.ToDeregister:
		n.grants.Deregistered(op)
	case calls.ToSponsor:
		n.sponsored.Listed(now, op)
	case calls.ToStand:
		n.candidacy.Stood(op)
	case calls.ToBid, calls.ToTellLast:
		n.candidacy.BidsFinished(op)
	}
}

func (n *Node) registered(now mono.Instant, op *Op) {
	if op.Answer.GetRefusal().GetReason() == pb.Reason_TOO_OLD { // And so is every other copy.
		n.register(now, op.Call.GetRegister(), op.Answer.Revision)
		return
	}
	if r := op.Call.GetRegister(); op.Answer.GetRefusal().GetReason() == pb.Reason_UNSUPPORTED && r.NameLock != 0 { // The cluster is at version 10.
		r = proto.CloneOf(r)
		r.NameLock = 0
		n.register(now, r, r.GetIfNoneSince())
		return
	}
	if op.Err != nil {
		n.end(now, fmt.Errorf("register %s: %w", n.calls.Node(), op.Err))
		return
	}
	n.calls.Registered(Incarnation(op.Answer.GetRegister().GetIncarnation()))
	n.calls.Kept(int(op.Answer.GetRegister().GetKept()))
	n.heartbeats.Start(now, n.rng)
}

func (n *Node) renewed(now mono.Instant, op *Op) {
	if op.Answer != nil && op.Err != nil && n.state != leaving {
		n.out.Troubles = append(n.out.Troubles, fmt.Errorf("a heartbeat was refused: %w", op.Err))
	}
	resumed, orphans := n.heartbeats.Finished(now, op)
	n.renewedFailsafe(now, op)
	for _, l := range resumed {
		n.grants.GiveToWaiters(now, l)
	}
	for _, l := range orphans {
		n.grants.Release(now, l)
	}
}

// The end.

// WithdrawAll ends every candidacy for good. The Node keeps the leases that it has, and takes no more.
func (n *Node) WithdrawAll(now mono.Instant) {
	if n.state == running {
		n.candidacy.WithdrawAll(now)
		n.state = withdrawn
	}
}

// Close ends the Node in good order: it withdraws, lets its open calls finish, releases its leases,
// and ends with ErrClosed. The application must have stopped acting on them, and on those that it has lost. It gives
// their last words first, since a lease that was granted meanwhile is released with none.
func (n *Node) Close(now mono.Instant) {
	n.WithdrawAll(now)
	n.state = max(n.state, finishing)
}

func (n *Node) windDown(now mono.Instant) {
	if n.state == finishing && n.calls.Idle() {
		n.state = releasing
		n.grants.ReleaseAll(now)
	}
	if n.state == releasing && n.calls.Idle() && !n.grants.Gathering() {
		n.state = leaving
		n.grants.ReleaseStrays(now)
	}
	if n.state == leaving && n.calls.Idle() {
		n.end(now, ErrClosed)
	}
}

// Drop ends the Node at once and sends nothing, as a crash would. Its leases run out.
func (n *Node) Drop(now mono.Instant) { n.end(now, ErrClosed) }

// DropFor is Drop, for another reason.
func (n *Node) DropFor(now mono.Instant, why error) { n.end(now, why) }

func (n *Node) end(now mono.Instant, err error) {
	if n.state == ended {
		return
	}
	n.state = ended
	n.err = err
	n.stopPromising()
	n.dropped = n.leases.DropAll(now)
	n.routing.HangUpAll()
	for op := range n.calls.FailAll(now, err) {
		n.finished(now, op)
	}
	n.grants.FailGathered(now, err)
}
