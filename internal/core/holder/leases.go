package holder

import (
	"container/heap"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// deadline is when a holder must have stopped, given when it sent the copy of an acquire or renewal
// that succeeded, or the first copy of an accept. The leader counts a longer time from a later moment.
func deadline(sent mono.Instant, ttl time.Duration) mono.Instant {
	return sent.Add(mono.AtMost(ttl))
}

// A Change is something that happens to a lease. The application may act from Granted or Resumed
// until Lapsed, Released, Lost or Dropped, and never past the last Deadline that it was given.
type Change uint8

const (
	Granted  Change = iota + 1
	Renewed         // The deadline has moved on.
	Yield           // The coordinator wants it released.
	Lapsed          // Only the margin is left. Renewals go on.
	Resumed         // A renewal succeeded after all, so nobody else has held the shard meanwhile.
	Released        // A release is about to be sent.
	Lost            // The cluster says that the token is dead.
	Dropped         // The Node has ended.
)

func (c Change) String() string {
	return [...]string{"", "granted", "renewed", "yield", "lapsed", "resumed", "released", "lost", "dropped"}[c]
}

// A LeaseEvent tells of a Change.
type LeaseEvent struct {
	Change   Change
	Shard    string
	Token    uint64
	At       mono.Instant
	Deadline mono.Instant
	// Awaited means that an Acquire finishes with this lease in the same Effects.
	Awaited bool
}

// A lease is a token that the Node renews.
type lease struct {
	shard    string
	token    uint64
	deadline mono.Instant // Never moves backwards.
	lapsed   bool
	yielding bool

	renewAt mono.Instant
	index   int // In the schedule.
	renewal *Op // The latest in which it came first.
}

// An acquisition is the wish for a shard. It may take several calls.
type acquisition struct {
	shard   string
	call    *Op // An accept is shared with other shards.
	waiters []*Op
	invited bool
	// No token up to this one may be acted on, whatever the answer says.
	spent uint64
}

func (a *acquisition) wanted() bool { return a.invited || len(a.waiters) > 0 }

type leases struct {
	byToken   map[uint64]*lease
	byShard   map[string]*lease
	acquiring map[string]*acquisition
	// The highest token of each shard that is spent and may still be live. Once it is known to be
	// dead, only an acquire that is already under way can return it, and that has its own note.
	spent       map[string]uint64
	lastAcquire uint64
	nextLapse   mono.Instant // No lease lapses before this.
}

func newLeases() leases {
	return leases{
		byToken: map[uint64]*lease{}, byShard: map[string]*lease{},
		acquiring: map[string]*acquisition{}, spent: map[string]uint64{},
	}
}

func (n *Node) tell(now mono.Instant, l *lease, c Change) {
	n.out.Leases = append(n.out.Leases, LeaseEvent{Change: c, Shard: l.shard, Token: l.token, At: now, Deadline: l.deadline})
}

// begin lets the application act on a lease, and hands it to whoever waits for its shard.
func (n *Node) begin(now mono.Instant, l *lease, c Change) {
	l.lapsed = false
	n.nextLapse = min(n.nextLapse, n.stopAt(l.deadline))
	n.tell(now, l, c)
	if a := n.acquiring[l.shard]; a != nil {
		n.out.Leases[len(n.out.Leases)-1].Awaited = len(a.waiters) > 0
		for _, w := range a.waiters {
			w.Token = l.token
			n.report(now, w, nil)
		}
		a.waiters, a.invited = nil, false
	}
}

// stopAt is when the application is told to stop, so that it has done so by the deadline.
func (n *Node) stopAt(deadline mono.Instant) mono.Instant { return deadline.Add(-n.cfg.Margin) }

// Acquire asks for a shard. The Op finishes with the token, at once if the Node holds it already.
func (n *Node) Acquire(now mono.Instant, shard string) *Op {
	op := &Op{Due: now}
	if !n.admit(now, op, withdrawn) {
		return op
	}
	if refusal := pb.ValidName("shard", shard); refusal != nil {
		n.report(now, op, refusal)
	} else if l := n.held(now, shard); l != nil {
		op.Token = l.token
		n.report(now, op, nil)
	} else {
		if op.awaits = n.acquiring[shard]; op.awaits == nil {
			op.awaits = n.seek(shard)
			n.ask(now, op.awaits)
		}
		op.awaits.waiters = append(op.awaits.waiters, op)
	}
	return op
}

func (n *Node) held(now mono.Instant, shard string) *lease {
	if l := n.byShard[shard]; l != nil && now < n.stopAt(l.deadline) {
		return l
	}
	return nil
}

func (n *Node) seek(shard string) *acquisition {
	n.acquiring[shard] = &acquisition{shard: shard, spent: n.spent[shard]}
	return n.acquiring[shard]
}

// accept takes up the invitations that have gathered, in one call.
func (n *Node) accept(now mono.Instant) {
	if n.accepting || len(n.invitations) == 0 {
		return
	}
	request := &pb.AcceptRequest{Node: n.cfg.Name, Incarnation: n.incarnation, Ttl: durationpb.New(n.cfg.TTL)}
	call := &Op{purpose: toAccept, Call: &pb.Call{Request: &pb.Call_Accept{Accept: request}}}
	for _, shard := range slices.Sorted(maps.Keys(n.invitations)) {
		if len(request.Shards) == pb.MaxShards {
			break
		}
		if delete(n.invitations, shard); !n.fit[shard] || n.held(now, shard) != nil {
			continue
		}
		if n.acquiring[shard] == nil {
			n.seek(shard).call, request.Shards = call, append(request.Shards, shard)
		}
		n.acquiring[shard].invited = true
	}
	if len(request.Shards) > 0 {
		n.lastAcquire++
		n.accepting, request.RequestId = true, n.lastAcquire
		n.start(now, call)
	}
}

func (n *Node) ask(now mono.Instant, a *acquisition) {
	n.lastAcquire++
	a.call = &Op{purpose: toAcquire, Call: &pb.Call{Request: &pb.Call_Acquire{Acquire: &pb.AcquireRequest{
		Shard: a.shard, Node: n.cfg.Name, Incarnation: n.incarnation,
		Ttl: durationpb.New(n.cfg.TTL), RequestId: n.lastAcquire,
	}}}}
	n.start(now, a.call)
}

func (n *Node) stopWaiting(now mono.Instant, op *Op, why error) {
	a := op.awaits
	if len(a.waiters) == 1 && !a.invited && a.call.purpose == toAcquire {
		n.finish(now, a.call, a.call.explain(why))
		return
	}
	a.waiters = slices.DeleteFunc(a.waiters, func(w *Op) bool { return w == op })
	op.Unaccounted = true // The call goes on for the others.
	n.report(now, op, why)
}

var (
	errTooOld     = pb.Refuse(pb.Reason_TOO_OLD, "")
	errStaleToken = pb.Refuse(pb.Reason_STALE_TOKEN, "")
)

// Won yields each shard that an acquire or an accept asks for, and its token in the answer, or zero.
func Won(call *pb.Call, answer *pb.Answer) iter.Seq2[string, uint64] {
	shards, tokens := call.GetAccept().GetShards(), answer.GetAccept().GetTokens()
	if acquire := call.GetAcquire(); acquire != nil {
		shards, tokens = []string{acquire.Shard}, []uint64{answer.GetAcquire().GetToken()}
	}
	if len(tokens) != len(shards) {
		tokens = make([]uint64, len(shards))
	}
	return func(yield func(string, uint64) bool) {
		for i := 0; i < len(shards) && yield(shards[i], tokens[i]); i++ {
		}
	}
}

func (n *Node) acquired(now mono.Instant, call *Op) {
	if call.purpose == toAccept && call.Answer != nil {
		call.Sent = call.FirstSent // Any copy may be the one that was granted.
	}
	for shard, token := range Won(call.Call, call.Answer) {
		n.settle(now, n.acquiring[shard], call, token)
	}
}

// settle acts on what a call has won for one shard, and asks again if that is not yet what is wanted.
func (n *Node) settle(now mono.Instant, a *acquisition, call *Op, token uint64) {
	switch until := deadline(call.Sent, n.cfg.TTL); {
	case errors.Is(call.Err, errTooOld), call.Err == nil && token == 0:
	case call.Err != nil:
		for _, w := range a.waiters {
			w.Unaccounted = call.Unaccounted
			n.report(now, w, call.Err)
		}
		a.waiters, a.invited = nil, false
	case token <= a.spent:
		n.sendRelease(now, a.shard, token)
	case now >= n.stopAt(until): // The process was frozen, and the answer is too old to act on.
	case call.purpose == toAccept && a.wanted() && now.Sub(call.Sent) > n.cfg.RenewInterval: // It could lapse before its turn.
	case a.wanted() || n.byToken[token] != nil:
		n.take(now, a.shard, token, until)
	default:
		n.sendRelease(now, a.shard, token)
	}
	if a.wanted() {
		n.ask(now, a)
	} else {
		delete(n.acquiring, a.shard)
	}
}

func (n *Node) take(now mono.Instant, shard string, token uint64, until mono.Instant) {
	if old := n.byShard[shard]; old != nil && old.token == token {
		n.extend(now, old, until)
		return
	} else if old != nil {
		n.forget(now, old, Lost)
	}
	l := &lease{shard: shard, token: token, deadline: until, renewAt: n.firstRenewal(now, shard, until)}
	n.byToken[token], n.byShard[shard] = l, l
	heap.Push(&n.schedule, l)
	n.begin(now, l, Granted)
}

// grantedLate gives back a grant that came after its call had ended. If the shard is being sought
// again, the new call will find it.
func (n *Node) grantedLate(now mono.Instant, shard string, token uint64) {
	if token != 0 && n.byToken[token] == nil && n.acquiring[shard] == nil {
		n.sendRelease(now, shard, token)
	}
}

func (n *Node) extend(now mono.Instant, l *lease, until mono.Instant) {
	n.lapseIfDue(now, l)
	if until <= l.deadline || now >= n.stopAt(until) {
		return
	}
	l.deadline = until
	if !l.lapsed {
		n.tell(now, l, Renewed)
		return
	}
	n.begin(now, l, Resumed)
	if l.yielding {
		n.tell(now, l, Yield)
	}
}

// lapse looks through the leases only when one may have lapsed: in good health, about once a ttl.
func (n *Node) lapse(now mono.Instant) {
	if !n.due(now, n.nextLapse) {
		return
	}
	n.nextLapse = mono.Never
	for _, l := range n.schedule {
		if n.lapseIfDue(now, l); !l.lapsed {
			n.nextLapse = min(n.nextLapse, n.stopAt(l.deadline))
		}
	}
	n.wakeAt(n.nextLapse)
}

func (n *Node) lapseIfDue(now mono.Instant, l *lease) {
	if !l.lapsed && now >= n.stopAt(l.deadline) {
		l.lapsed = true
		n.tell(now, l, Lapsed)
	}
}

// Release stops acting on a token and then gives it back, however long that takes. The Op finishes
// when the token is dead, which a refusal as STALE_TOKEN also shows. For a token that the Node no
// longer renews, it finishes at once.
func (n *Node) Release(now mono.Instant, token uint64) *Op {
	l := n.byToken[token]
	if l == nil {
		op := &Op{Due: now}
		n.report(now, op, n.err)
		return op
	}
	n.forget(now, l, Released)
	return n.sendRelease(now, l.shard, token)
}

func (n *Node) sendRelease(now mono.Instant, shard string, token uint64) *Op {
	n.spend(shard, token)
	op := &Op{purpose: toRelease, Call: &pb.Call{Request: &pb.Call_Release{Release: &pb.ReleaseRequest{
		Shard: shard, Token: token, Node: n.cfg.Name, Incarnation: n.incarnation,
	}}}}
	n.start(now, op)
	return op
}

// spend makes sure that a token is never acted on again. A copy of its release can arrive at any
// time from now on, even just after an acquire has returned that token as live.
func (n *Node) spend(shard string, token uint64) {
	n.spent[shard] = max(n.spent[shard], token)
	if a := n.acquiring[shard]; a != nil {
		a.spent = max(a.spent, token)
	}
}

func (n *Node) released(op *Op) {
	r := op.Call.GetRelease()
	if dead := op.Err == nil || errors.Is(op.Err, errStaleToken); dead && n.spent[r.Shard] == r.Token {
		delete(n.spent, r.Shard)
	}
}

func (n *Node) forget(now mono.Instant, l *lease, why Change) {
	n.lapseIfDue(now, l)
	delete(n.byToken, l.token)
	delete(n.byShard, l.shard)
	heap.Remove(&n.schedule, l.index)
	n.tell(now, l, why)
}
