// Package grants makes the calls that win shards and give them back: acquires for callers, accepts for
// invitations, and releases. It decides whether a grant is still wanted. Whether it may be used is for
// package leases to say.
package grants

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/holder/leases"
	"tenure/internal/core/mono"
)

var (
	errTooOld     = pb.Refuse(pb.Reason_TOO_OLD, "")
	errStaleToken = pb.Refuse(pb.Reason_STALE_TOKEN, "")
)

// A Broker gets shards for a node.
//
// Each acquisition has one unfinished call, and the Book is seeking its shard. Each Op in waiting is among
// the waiters of its acquisition.
type Broker struct {
	ttl   time.Duration
	calls *calls.Table
	book  *leases.Book

	acquiring   map[string]*acquisition
	waiting     map[*calls.Op]*acquisition
	releases    map[leases.Token]*calls.Op // The latest of each token that has been surrendered, and is not known to be dead.
	fit         func(shard string) bool
	releasing   releasing
	accepting   bool
	lastRequest uint64
	// strays means that the node may have been granted a shard that is not in the Book, or may yet be. Heartbeats find such leases, but
	// only for as long as the node runs.
	strays bool
}

// An acquisition is the wish for a shard. It may take several calls.
type acquisition struct {
	shard   string
	call    *calls.Op // An accept is shared with other shards.
	waiters []*calls.Op
	invited bool
	untaken leases.Token // Granted too late to use, and left for the next call to renew.
}

func (a *acquisition) wanted() bool { return a.invited || len(a.waiters) > 0 }

// doubt notes that a call for the shard may have taken effect, so that the waiters are told so if they fail.
func (a *acquisition) doubt() {
	for _, w := range a.waiters {
		w.Unaccounted = true
	}
}

// New returns a Broker that asks for leases on the given terms. It follows up invitations only while the node is fit for them.
func New(terms leases.Terms, table *calls.Table, book *leases.Book, fit func(shard string) bool) *Broker {
	return &Broker{
		ttl: terms.TTL, calls: table, book: book, fit: fit,
		acquiring: map[string]*acquisition{}, waiting: map[*calls.Op]*acquisition{}, releases: map[leases.Token]*calls.Op{},
	}
}

// Acquire finishes a caller's Op with the shard's token, at once if the node holds it already.
func (b *Broker) Acquire(now mono.Instant, op *calls.Op, shard string) {
	if refusal := pb.ValidName("shard", shard); refusal != nil {
		b.calls.Report(now, op, refusal)
		return
	}
	if token, held := b.book.Held(now, shard); held {
		op.Token = uint64(token)
		b.calls.Report(now, op, nil)
		return
	}
	a := b.acquiring[shard]
	if a == nil {
		a = b.seek(shard)
		b.ask(now, a)
	}
	a.waiters = append(a.waiters, op)
	b.waiting[op] = a
}

func (b *Broker) seek(shard string) *acquisition {
	b.book.Seek(shard)
	b.acquiring[shard] = &acquisition{shard: shard}
	return b.acquiring[shard]
}

func (b *Broker) ask(now mono.Instant, a *acquisition) {
	b.lastRequest++
	a.call = calls.NewOp(calls.ToAcquire, &pb.Call{Request: &pb.Call_Acquire{Acquire: &pb.AcquireRequest{
		Shard: a.shard, Node: b.calls.Node(), Incarnation: uint64(b.calls.Incarnation()),
		Ttl: durationpb.New(b.ttl), RequestId: b.lastRequest,
	}}})
	b.calls.Start(now, a.call)
}

// Accepting reports whether an accept is under way. Invitations gather meanwhile.
func (b *Broker) Accepting() bool { return b.accepting }

// Accept takes up as many invitations as fit in one call.
func (b *Broker) Accept(now mono.Instant, invitations iter.Seq[string]) {
	if b.accepting {
		panic("a second accept is begun")
	}
	var shards []string
	for shard := range invitations {
		if _, held := b.book.Held(now, shard); held {
			continue
		}
		if sought := b.acquiring[shard]; sought != nil {
			sought.invited = true
		} else if shards = append(shards, shard); len(shards) == pb.MaxShards {
			break
		}
	}
	if len(shards) > 0 {
		b.accepting = true
		b.startAccept(now, calls.NewOp(calls.ToAccept, &pb.Call{Request: &pb.Call_Accept{Accept: b.nextAccept(shards)}}))
	}
}

// Offer starts an accept of the shards that an offer has. None of them may be Sought.
func (b *Broker) Offer(now mono.Instant, shards []string, offer *pb.Offer) {
	b.startAccept(now, calls.NewOffer(b.nextAccept(shards), offer))
}

// Sought reports whether a call that may win the shard is under way, and whether that is an offer.
func (b *Broker) Sought(shard string) (sought, offered bool) {
	a := b.acquiring[shard]
	return a != nil, a != nil && calls.PurposeOf(a.call) == calls.ToOffer
}

func (b *Broker) nextAccept(shards []string) *pb.AcceptRequest {
	b.lastRequest++
	return &pb.AcceptRequest{Shards: shards, Node: b.calls.Node(), Incarnation: uint64(b.calls.Incarnation()), Ttl: durationpb.New(b.ttl), RequestId: b.lastRequest}
}

func (b *Broker) startAccept(now mono.Instant, call *calls.Op) {
	shards := call.Call.GetAccept().Shards
	all := make([]acquisition, len(shards))
	for i, shard := range shards {
		b.book.Seek(shard)
		all[i] = acquisition{shard: shard, call: call, invited: true}
		b.acquiring[shard] = &all[i]
	}
	b.calls.Start(now, call)
}

// Uninvite gives up the invitations to some shards that have been taken up. What they win is released unused.
func (b *Broker) Uninvite(shards []string) {
	for _, shard := range shards {
		if sought := b.acquiring[shard]; sought != nil {
			sought.invited = false
		}
	}
}

// Awaits reports whether op is an Acquire that has yet to finish.
func (b *Broker) Awaits(op *calls.Op) bool { return b.waiting[op] != nil }

// StopWaiting finishes such an Op, and its call too unless somebody else wants the shard.
func (b *Broker) StopWaiting(now mono.Instant, op *calls.Op, why error) {
	a := b.waiting[op]
	if len(a.waiters) == 1 && !a.invited && calls.PurposeOf(a.call) == calls.ToAcquire {
		b.calls.Abandon(now, a.call, why)
		b.Acquired(now, a.call)
		return
	}
	a.waiters = slices.DeleteFunc(a.waiters, func(w *calls.Op) bool { return w == op })
	delete(b.waiting, op)
	op.Unaccounted = true // The call goes on for the others.
	b.calls.Report(now, op, why)
}

// Won yields each shard that an acquire or an accept asks for, and its token in the answer, or zero.
func Won(call *pb.Call, answer *pb.Answer) iter.Seq2[string, uint64] {
	shards := call.GetAccept().GetShards()
	tokens := answer.GetAccept().GetTokens()
	if acquire := call.GetAcquire(); acquire != nil {
		shards = []string{acquire.Shard}
		tokens = []uint64{answer.GetAcquire().GetToken()}
	}
	if len(tokens) != len(shards) {
		tokens = make([]uint64, len(shards))
	}
	return func(yield func(string, uint64) bool) {
		for i, shard := range shards {
			if !yield(shard, tokens[i]) {
				return
			}
		}
	}
}

// Acquired takes an acquire or an accept that has finished, and asks again for what is still wanted.
func (b *Broker) Acquired(now mono.Instant, call *calls.Op) {
	if calls.PurposeOf(call) == calls.ToAccept {
		b.accepting = false
	}
	if call.Answer != nil {
		call.Sent = leases.CountedFrom(call.Call, call.FirstSent, call.Sent)
	}
	for shard, token := range Won(call.Call, call.Answer) {
		a := b.acquiring[shard]
		switch {
		case a == nil || a.call != call:
			panic(fmt.Sprintf("%v has finished, but is not the call for shard %s", call.Call, shard))
		case errors.Is(call.Err, errTooOld):
		case call.Err != nil:
			b.fail(now, a, call)
			b.giveBackUntaken(now, a, call.Err)
		case token != 0:
			b.granted(now, a, leases.Grant{Lease: leases.Lease{Shard: shard, Token: leases.Token(token)}, From: call.Sent})
		default:
			// The invitation is out of date, and the leader will send another if it wants to. To ask for each
			// shard by itself would turn one call into a thousand, just when the leader is behind.
			a.invited = false
		}
		if token != 0 {
			a.doubt() // Whoever still waits was not given the grant, which has taken effect all the same.
		}
		if a.invited && !b.fit(shard) {
			b.turnDown(now, a)
		}
		b.strays = b.strays || token == 0 && call.Unaccounted || a.untaken != 0 && !a.wanted()
		if a.wanted() {
			b.ask(now, a)
		} else {
			delete(b.acquiring, shard)
			b.book.StopSeeking(shard)
		}
	}
}

func (b *Broker) fail(now mono.Instant, a *acquisition, call *calls.Op) {
	if call.Unaccounted {
		a.doubt()
	}
	b.finishWaiters(now, a, call.Err)
}

// giveBackUntaken is for a grant whose renewal has had no answer. Its shard would otherwise be unled for a ttl after the cluster is back.
func (b *Broker) giveBackUntaken(now mono.Instant, a *acquisition, why error) {
	if _, renewing := b.book.Find(a.untaken); a.untaken != 0 && !renewing && errors.Is(why, calls.ErrNoAnswer) {
		b.Release(now, leases.Lease{Shard: a.shard, Token: a.untaken})
	}
}

// turnDown ends an invitation that the node is no longer fit for. To ask again could win a new lease.
func (b *Broker) turnDown(now mono.Instant, a *acquisition) {
	a.invited = false
	if _, renewing := b.book.Find(a.untaken); a.untaken != 0 && !renewing && !a.wanted() {
		b.Release(now, leases.Lease{Shard: a.shard, Token: a.untaken})
	}
}

func (b *Broker) finishWaiters(now mono.Instant, a *acquisition, err error) {
	for _, w := range a.waiters {
		delete(b.waiting, w)
		b.calls.Report(now, w, err)
	}
	a.waiters = nil
	a.invited = false
}

// granted takes a grant, gives it back, or leaves it for another call to renew.
func (b *Broker) granted(now mono.Instant, a *acquisition, g leases.Grant) {
	_, renewing := b.book.Find(g.Token)
	overdue := a.call.Call.GetAccept() != nil && b.book.Overdue(now, g)
	switch verdict := b.book.Judge(now, g); {
	case verdict == leases.AlreadySpent:
		b.Release(now, g.Lease)
	case verdict == leases.TooLate, a.wanted() && overdue: // Or it could lapse before its turn.
		a.untaken = g.Token
	case a.wanted() || renewing:
		a.untaken = 0
		began := b.book.Take(now, g)
		if began {
			b.GiveToWaiters(now, g.Lease)
		}
	default:
		b.Release(now, g.Lease)
	}
}

// GiveToWaiters gives a lease that has just begun or resumed to whoever waits for its shard.
func (b *Broker) GiveToWaiters(now mono.Instant, l leases.Lease) {
	a := b.acquiring[l.Shard]
	if a == nil {
		return
	}
	if len(a.waiters) > 0 {
		b.book.MarkAwaited(l.Token)
	}
	for _, w := range a.waiters {
		w.Token = uint64(l.Token)
	}
	b.finishWaiters(now, a, nil)
}

// AnsweredLate gives back what was granted to a call that had ended. If the shard is being acquired again,
// the new call will find its grant. A new accept would not, since it is told only of what its own copies have won.
func (b *Broker) AnsweredLate(now mono.Instant, call *pb.Call, answer *pb.Answer) {
	for shard, token := range Won(call, answer) {
		l := leases.Lease{Shard: shard, Token: leases.Token(token)}
		if _, renewing := b.book.Find(l.Token); l.Token != 0 && !renewing && !b.asking(shard) {
			b.Release(now, l)
		}
	}
}

func (b *Broker) asking(shard string) bool {
	a := b.acquiring[shard]
	return a != nil && calls.PurposeOf(a.call) == calls.ToAcquire
}

// Release gives back a token for a reason of the node's own, which is no failure of its replica's.
func (b *Broker) Release(now mono.Instant, l leases.Lease) *calls.Op {
	return b.ReleaseAs(now, l, pb.ReleaseRequest_PLANNED)
}

// ReleaseAs gives a token back, however long that takes. If it is refused, heartbeats find the lease as an orphan.
func (b *Broker) ReleaseAs(now mono.Instant, l leases.Lease, why pb.ReleaseRequest_Why) *calls.Op {
	release := b.book.Surrender(now, l)
	release.Why = why
	release.Node = b.calls.Node()
	release.Incarnation = uint64(b.calls.Incarnation())
	op := calls.NewOp(calls.ToRelease, &pb.Call{Request: &pb.Call_Release{Release: release}})
	b.releases[l.Token] = op
	b.startRelease(now, op)
	return op
}

// ReleaseAgain returns the release of a token that is under way, or begins another if the last was refused. It returns nil
// if the token is known to be dead.
func (b *Broker) ReleaseAgain(now mono.Instant, token leases.Token) *calls.Op {
	last := b.releases[token]
	if last == nil || !last.Done() {
		return last
	}
	return b.ReleaseAs(now, leases.Lease{Shard: last.Call.GetRelease().Shard, Token: token}, last.Call.GetRelease().Why)
}

// Unconfirmed counts the tokens that have been surrendered, and are not known to be dead. Any strays count as one.
func (b *Broker) Unconfirmed() int {
	if b.strays {
		return len(b.releases) + 1
	}
	return len(b.releases)
}

// ReleaseStrays deregisters a closing node that may have leases of which it does not know. Only the end of its incarnation keeps an acquire
// that is still on its way from being granted. That releases revoked leases too, so nobody may be acting under one.
func (b *Broker) ReleaseStrays(now mono.Instant) {
	if b.strays {
		b.calls.Start(now, calls.NewOp(calls.ToDeregister, pb.CallOf(&pb.DeregisterRequest{
			Node: b.calls.Node(), Incarnation: uint64(b.calls.Incarnation()), Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true},
		})))
	}
}

// Deregistered takes that call, which has finished.
func (b *Broker) Deregistered(op *calls.Op) {
	if op.Err == nil {
		b.strays = false
		clear(b.releases)
	}
}

// ReleaseAll releases every lease in the Book, and those whose release was refused.
func (b *Broker) ReleaseAll(now mono.Instant) {
	for _, token := range slices.Sorted(maps.Keys(b.releases)) {
		b.ReleaseAgain(now, token)
	}
	for l, _, ok := b.book.Next(); ok; l, _, ok = b.book.Next() {
		b.Release(now, l)
	}
}

// released takes a release that has finished.
func (b *Broker) released(op *calls.Op) {
	r := op.Call.GetRelease()
	dead := op.Err == nil || errors.Is(op.Err, errStaleToken)
	if dead {
		delete(b.releases, leases.Token(r.Token))
	}
	b.book.ReleaseEnded(leases.Lease{Shard: r.Shard, Token: leases.Token(r.Token)}, dead)
}
