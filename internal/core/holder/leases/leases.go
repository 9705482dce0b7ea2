// Package leases says when a node may act as a shard's holder. It is all of the holder's safety, and
// imports no other part of the holder: it cannot see a session, a retry or a candidacy.
//
// The application acts on a token only as the Book's events allow. They keep four rules:
//
//  1. A lease has a [deadline], counted from a moment no later than the leader's own count began. The
//     leader counts for longer, and grants the shard to nobody else meanwhile, unless it is released.
//  2. A token that may be released is spent ([Book.Surrender]). The application is told to stop first,
//     and no later answer brings the token back.
//  3. A heartbeat that keeps all leases counts only for those that have not lapsed ([Book.share]). One that
//     has may have expired, and resumes only when a request that names it succeeds.
//  4. No answer counts for a token that it withholds: not if the request named it ([Book.Renewed]), not by way of
//     the shared deadline ([Book.keep]), and not if its grant is still on its way ([Book.deadlineOfGrant]).
//
// Package failsafe may extend a lease too ([Book.Promised]), and its comment says why that is safe.
//
// A heartbeat can renew in two ways. It may name tokens, or it may ask to keep all of the node's leases and name none. The leases that such
// heartbeats keep are shared: they have one deadline, so an answer costs the same however many they are. An answer withholds a token if it
// renews others but not that one, as when that lease is being revoked.
//
// The Book relies on the rest of the holder for two facts: that it is given each answer with its own call,
// and times no later than that call's copies left; and that the node's leases are released only by the
// requests that Surrender returns. Anything else that the rest gets wrong costs time, and nothing more.
package leases

import (
	"fmt"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// deadline is when a holder must have stopped, given when it sent the call that won or renewed its
// lease. The leader counts a longer time from a later moment.
func deadline(from mono.Instant, ttl time.Duration) mono.Instant {
	return from.Add(mono.AtMost(ttl))
}

// CountedFrom returns the instant from which the leases in a call's answer are counted. firstSent is
// when the call's first copy was sent, and sent is when the copy that was answered was sent.
func CountedFrom(call *pb.Call, firstSent, sent mono.Instant) mono.Instant {
	if call.GetAccept() != nil {
		return firstSent // Any copy may be the one that was granted, and a repeat renews nothing.
	}
	return sent
}

// Terms are the settings that all of a node's leases share.
type Terms struct {
	// The application is told to stop a Margin before the deadline.
	TTL, Margin time.Duration
	// These two say only when a lease is due to be renewed by name. If RenewPhase is nil, heartbeats keep every lease, and none is ever due.
	RenewInterval time.Duration
	RenewPhase    func(shard string) time.Duration
}

// A Book is a node's account of its leases. It has the tokens that the node renews, and those that it must never use again.
//
// byToken, byShard and schedule have the same leases. None of them has a token that was surrendered.
// Each of those leases either is shared, which means that it has the Book's deadline, or is in alone and has its own.
type Book struct {
	terms  Terms
	events *[]Event

	byToken  map[Token]*lease
	byShard  map[string]*lease
	schedule schedule
	tokenSum uint64

	kept      mono.Instant // The deadline of the shared leases. It never moves backwards.
	keptSince mono.Instant // The shared deadline has not run out at any time since this instant.
	partialAt mono.Instant // When an answer last kept leases and withheld some token.
	shared    int          // How many leases are shared.
	alone     []*lease     // The leases that are not, and some that have been forgotten.
	nextLapse mono.Instant // None of those lapses before this.
	used      uint32       // See TakeUsed.
	lateness  lateness

	// The highest token of each shard that is spent and may still be live.
	spent map[string]Token
	// Once a token is known to be dead, only a call that is already under way can return it. So each
	// shard that is sought has the highest token that was spent at any time during the search.
	sought map[string]Token
	// How many releases of each token are under way.
	releasing map[Token]int
}

// A Token fences off earlier holders of a shard. Each grant raises it; a renewal keeps it. It is a plain
// number on the wire, and in what applications are shown.
type Token uint64

// A Lease names a token and its shard.
type Lease struct {
	Shard string
	Token Token
}

type lease struct {
	Lease
	deadline mono.Instant // Never moves backwards. A shared lease has the Book's instead.
	shared   bool
	lapsed   bool
	withheld bool // The answer that last moved the shared deadline on withheld this lease.
	yielding bool

	renewAt mono.Instant
	index   int // Its place in the schedule.
}

// New returns an empty Book, which appends to events what the application must be told.
func New(terms Terms, events *[]Event) *Book {
	return &Book{
		terms: terms, events: events, kept: mono.LongAgo, partialAt: mono.LongAgo,
		byToken: map[Token]*lease{}, byShard: map[string]*lease{},
		spent: map[string]Token{}, sought: map[string]Token{}, releasing: map[Token]int{},
	}
}

// stopAt is when the application is told to stop, so that it has done so by the deadline.
func (b *Book) stopAt(deadline mono.Instant) mono.Instant { return deadline.Add(-b.terms.Margin) }

func (b *Book) deadlineOf(l *lease) mono.Instant {
	if l.shared {
		return b.kept
	}
	return l.deadline
}

// Held returns the token under which the node may act on a shard now, if there is one.
func (b *Book) Held(now mono.Instant, shard string) (token Token, ok bool) {
	if l := b.byShard[shard]; l != nil && now < b.stopAt(b.deadlineOf(l)) {
		return l.Token, true
	}
	return 0, false
}

// Find returns the lease that has the token, even if it has lapsed.
func (b *Book) Find(token Token) (Lease, bool) {
	if l := b.byToken[token]; l != nil {
		return l.Lease, true
	}
	return Lease{}, false
}

// Seek notes that the node is trying to win a shard. Only a call that is made between Seek and StopSeeking may win it.
func (b *Book) Seek(shard string) {
	if _, sought := b.sought[shard]; sought {
		panic(fmt.Sprintf("shard %s is sought twice at once", shard))
	}
	b.sought[shard] = b.spent[shard]
}

// StopSeeking ends the search.
func (b *Book) StopSeeking(shard string) { delete(b.sought, shard) }

// A Grant is a lease in the answer to an acquire or an accept.
type Grant struct {
	Lease
	From mono.Instant // See CountedFrom.
}

// deadlineOfGrant returns the deadline of a lease that has just been granted. Heartbeats that were answered while the grant was on
// its way count for it, as if the node had known of the lease all along (see share). So a live node can use a grant however slow
// the log is. But if one of those answers withheld a token, none of them counts, since that token may have been this grant's.
func (b *Book) deadlineOfGrant(g Grant) mono.Instant {
	own := deadline(g.From, b.terms.TTL)
	if b.partialAt >= g.From {
		return own
	}
	if b.keptSince < b.stopAt(own) {
		return max(own, b.kept)
	}
	return own
}

// A Verdict says what may be done with a Grant.
type Verdict uint8

const (
	Usable       Verdict = iota + 1
	AlreadySpent         // The node has surrendered the token, so a release may end the lease at any moment.
	TooLate              // The process was frozen, and the answer is too old to act on.
)

// Judge says whether a grant of a shard that is sought may be taken.
func (b *Book) Judge(now mono.Instant, g Grant) Verdict {
	spent, sought := b.sought[g.Shard]
	switch {
	case !sought:
		panic(fmt.Sprintf("token %d came for shard %s, which is not sought", g.Token, g.Shard))
	case g.Token <= spent:
		return AlreadySpent
	case now >= b.stopAt(b.deadlineOfGrant(g)):
		return TooLate
	}
	return Usable
}

// Take lets the application act on a Usable grant. It reports whether that is news: the lease may be
// one that the application is acting on already.
func (b *Book) Take(now mono.Instant, g Grant) (began bool) {
	if verdict := b.Judge(now, g); verdict != Usable {
		panic(fmt.Sprintf("%+v is taken at %d, with verdict %d", g, now, verdict))
	}
	until := b.deadlineOfGrant(g)
	old := b.byShard[g.Shard]
	if old != nil && old.Token == g.Token {
		return b.extend(now, old, until)
	}
	if old != nil {
		b.forget(now, old, Lost)
	}
	l := &lease{Lease: g.Lease, deadline: until, renewAt: b.firstRenewal(now, g)}
	b.byToken[l.Token] = l
	b.byShard[l.Shard] = l
	b.schedule.add(l)
	b.tokenSum += uint64(l.Token)
	if until == b.kept { // If the shared deadline is later, it comes from a heartbeat that deadlineOfGrant has not counted.
		b.share(now, l)
	}
	if !l.shared {
		b.alone = append(b.alone, l)
	}
	b.begin(now, l, Granted)
	return true
}

// Renewed applies the response to a heartbeat. The leader has renewed every token that the heartbeat named, except the stale and
// the withheld ones, and may have kept all the other leases too. Renewed returns the leases that had lapsed, and have now resumed.
func (b *Book) Renewed(now, sent mono.Instant, beat *pb.HeartbeatRequest, response *pb.HeartbeatResponse) (resumed []Lease) {
	for _, token := range response.GetStale() {
		if l := b.byToken[Token(token)]; l != nil {
			b.forget(now, l, Lost)
		}
	}
	until := deadline(sent, b.terms.TTL)
	b.lateness.answered(now, sent, b.stopAt(until))
	withheld := map[Token]bool{}
	for _, token := range response.GetWithheld() {
		withheld[Token(token)] = true
	}
	for _, token := range beat.Tokens {
		l := b.byToken[Token(token)]
		if l == nil || withheld[l.Token] {
			continue
		}
		began := b.extend(now, l, until)
		if began {
			resumed = append(resumed, l.Lease)
		}
	}
	if beat.KeepAll && response.GetKept() {
		b.withhold(now, response.GetWithheld())
		b.keep(now, until, withheld)
	}
	return resumed
}

// withhold gives each withheld lease a deadline of its own, so that it gains nothing when the shared deadline is moved on.
func (b *Book) withhold(now mono.Instant, tokens []uint64) {
	for _, token := range tokens {
		b.partialAt = now
		b.lapseSharedIfDue(now)
		if l := b.byToken[Token(token)]; l != nil && l.shared {
			b.setApart(l)
			b.tell(now, l, Renewed)
		}
	}
}

// keep moves the shared deadline on, and then gives it to the leases that have been granted or resumed since keep was last called.
func (b *Book) keep(now, until mono.Instant, withheld map[Token]bool) {
	b.lapseSharedIfDue(now)
	if until <= b.kept || now >= b.stopAt(until) {
		return
	}
	b.noteUsed(now, b.kept)
	if now >= b.stopAt(b.kept) {
		b.keptSince = now
	}
	b.kept = until
	if b.shared > 0 {
		*b.events = append(*b.events, Event{Change: Kept, At: now, Deadline: until, Shared: true})
	}
	b.alone = slices.DeleteFunc(b.alone, func(l *lease) bool {
		if b.forgotten(l) {
			return true
		}
		b.lapseIfDue(now, l)
		l.withheld = withheld[l.Token]
		if l.withheld {
			return false
		}
		b.share(now, l)
		if l.shared {
			b.tell(now, l, Renewed)
		}
		return l.shared
	})
}

// share gives a lease the shared deadline, if that is no earlier than its own and the lease still has time. This is safe because no leader
// can have begun to expire such a lease. So each heartbeat that has been answered did one of three things. It found the lease live and kept
// it. Or it came before the grant, from which the leader counts anyway. Or it withheld the lease, which the callers of share check.
func (b *Book) share(now mono.Instant, l *lease) {
	if now < b.stopAt(l.deadline) && l.deadline <= b.kept {
		l.shared = true
		b.shared++
	}
}

func (b *Book) unshare(l *lease) {
	l.deadline = b.kept
	l.shared = false
	b.shared--
}

// setApart gives a shared lease a deadline of its own. The lease must not have lapsed.
func (b *Book) setApart(l *lease) {
	b.unshare(l)
	b.alone = append(b.alone, l)
	b.nextLapse = min(b.nextLapse, b.stopAt(l.deadline))
}

func (b *Book) forgotten(l *lease) bool { return b.byToken[l.Token] != l }

func (b *Book) extend(now mono.Instant, l *lease, until mono.Instant) (resumed bool) {
	b.lapseIfDue(now, l)
	if until <= b.deadlineOf(l) || now >= b.stopAt(until) {
		return false
	}
	if l.shared { // The other shared leases may not have been renewed: a heartbeat may keep nothing while one lease is revoked.
		b.setApart(l)
	}
	b.noteUsed(now, l.deadline)
	l.deadline = until
	if !l.lapsed {
		b.tell(now, l, Renewed)
		return false
	}
	b.begin(now, l, Resumed)
	if l.yielding {
		b.tell(now, l, Yield)
	}
	return true
}

func (b *Book) begin(now mono.Instant, l *lease, c Change) {
	l.lapsed = false
	if !l.shared {
		b.nextLapse = min(b.nextLapse, b.stopAt(l.deadline))
	}
	b.tell(now, l, c)
}

// Lapse stops the leases whose time is up, and returns when the next may be.
func (b *Book) Lapse(now mono.Instant) (next mono.Instant) {
	b.lapseSharedIfDue(now)
	if now >= b.nextLapse {
		b.lapseAlone(now)
	}
	if b.shared > 0 {
		return min(b.nextLapse, b.stopAt(b.kept))
	}
	return b.nextLapse
}

func (b *Book) lapseAlone(now mono.Instant) {
	b.nextLapse = mono.Never
	b.alone = slices.DeleteFunc(b.alone, b.forgotten)
	for _, l := range b.alone {
		b.lapseIfDue(now, l)
		if !l.lapsed {
			b.nextLapse = min(b.nextLapse, b.stopAt(l.deadline))
		}
	}
}

func (b *Book) lapseSharedIfDue(now mono.Instant) {
	if b.shared == 0 || now < b.stopAt(b.kept) {
		return
	}
	for _, l := range b.schedule {
		if l.shared {
			b.unshare(l)
			b.alone = append(b.alone, l)
			b.lapseIfDue(now, l)
		}
	}
}

func (b *Book) lapseIfDue(now mono.Instant, l *lease) {
	switch {
	case l.shared:
		b.lapseSharedIfDue(now)
	case !l.lapsed && now >= b.stopAt(l.deadline):
		l.lapsed = true
		b.tell(now, l, Lapsed)
	}
}

// Surrender stops the application from acting on a token, if it was, and spends the token. It returns the
// release, which lacks only the node's name and incarnation.
func (b *Book) Surrender(now mono.Instant, given Lease) *pb.ReleaseRequest {
	if l := b.byToken[given.Token]; l != nil {
		b.forget(now, l, Released)
	}
	b.spend(given)
	b.releasing[given.Token]++
	return &pb.ReleaseRequest{Shard: given.Shard, Token: uint64(given.Token)}
}

// spend makes sure that a token is never acted on again. A copy of its release can arrive at any
// time from now on, even just after an acquire has returned that token as live.
func (b *Book) spend(l Lease) {
	b.spent[l.Shard] = max(b.spent[l.Shard], l.Token)
	if spent, sought := b.sought[l.Shard]; sought {
		b.sought[l.Shard] = max(spent, l.Token)
	}
}

// ReleaseEnded is called when a release that Surrender returned is over. If the cluster has said that the token is dead, no call
// made from now on can return it. Otherwise the token stays spent, and its lease is an orphan, which the node will release again.
func (b *Book) ReleaseEnded(l Lease, dead bool) {
	b.releasing[l.Token]--
	if b.releasing[l.Token] == 0 {
		delete(b.releasing, l.Token)
	}
	if dead && b.spent[l.Shard] == l.Token {
		delete(b.spent, l.Shard)
	}
}

// Yield passes on that the leader wants a token released. It takes nothing away.
func (b *Book) Yield(now mono.Instant, token Token) {
	if l := b.byToken[token]; l != nil && !l.yielding {
		l.yielding = true
		b.tell(now, l, Yield)
	}
}

// DropAll stops the application from acting on any lease, and returns how many there were. Nothing is released.
func (b *Book) DropAll(now mono.Instant) (dropped int) {
	for ; len(b.schedule) > 0; dropped++ {
		b.forget(now, b.schedule[0], Dropped)
	}
	return dropped
}

func (b *Book) forget(now mono.Instant, l *lease, why Change) {
	b.lapseIfDue(now, l)
	if l.shared {
		b.unshare(l)
	}
	b.tokenSum -= uint64(l.Token)
	delete(b.byToken, l.Token)
	delete(b.byShard, l.Shard)
	b.schedule.remove(l)
	b.tell(now, l, why)
}

// tell is the only way by which the application learns that it may act on a lease.
func (b *Book) tell(now mono.Instant, l *lease, c Change) {
	until := b.deadlineOf(l)
	if c.permits() && (l.lapsed || now >= b.stopAt(until) || until > deadline(now, b.terms.TTL)) {
		panic(fmt.Sprintf("%+v is %v at %d", *l, c, now))
	}
	*b.events = append(*b.events, Event{Change: c, Shard: l.Shard, Token: uint64(l.Token), At: now, Deadline: until, Shared: l.shared})
}

// MarkAwaited notes, on the event with which a lease has just begun, that a caller is being given it.
func (b *Book) MarkAwaited(token Token) {
	for i, e := range slices.Backward(*b.events) {
		if Token(e.Token) == token && (e.Change == Granted || e.Change == Resumed) {
			(*b.events)[i].Awaited = true
			return
		}
	}
	panic(fmt.Sprintf("token %d is handed to a caller, but has not just begun", token))
}
