package failsafe

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/holder/leases"
	"tenure/internal/core/mono"
)

// A Holder has the sponsors of a node's leases. It first learns of a lease when the leader says that the lease's list of sponsors is out of
// date.
type Holder struct {
	cfg   Config
	alarm *mono.Alarm
	calls *calls.Table
	book  *leases.Book
	own   *Sponsor
	out   *Asking

	leases   []*lease // Some may have left the Book.
	byToken  map[leases.Token]*lease
	sponsors []*sponsor // Of those leases.
	byBerth  map[berth]*sponsor
	outdated bool // Some lease's list may be out of date.
	calling  bool

	asks   []ask // The recent ones, oldest first.
	number uint64
	lookAt mono.Instant
}

type lease struct {
	leases.Lease
	sponsors []*sponsor
	listedAt uint64
	outdated bool // We are to ask for a new list, again and again until one comes.
	changing bool // We have asked, so the log may have another list than this. No promise counts meanwhile.

	revision uint64 // The highest at which the log is known to have let it be renewed.
	withheld bool   // The last answer did not renew it.
	// What its time is counted from, by renewals and by promises.
	renewedFrom, promisedFrom mono.Instant
}

// leans reports whether the lease has time that rests on its present sponsors' promises. Its list must not change then, since with other
// sponsors the cluster could end it sooner.
func (l *lease) leans() bool { return l.promisedFrom > l.renewedFrom }

// A berth identifies a sponsor, across restarts of its process.
type berth struct {
	node   string
	number uint64
}

type sponsor struct {
	berth
	address string
	leases  []*lease
	granted ask    // The last ask that it answered.
	askedIn uint64 // The number of the last that it was sent.
}

// NewHolder returns a Holder that notes in out whom to ask. The node's own Sponsor is one of those of each lease.
func NewHolder(cfg Config, alarm *mono.Alarm, table *calls.Table, book *leases.Book, own *Sponsor, out *Asking) *Holder {
	return &Holder{
		cfg: cfg, alarm: alarm, calls: table, book: book, own: own, out: out,
		byToken: map[leases.Token]*lease{}, byBerth: map[berth]*sponsor{}, lookAt: mono.Never,
	}
}

// Peers returns the sponsors of the node's leases, other than itself.
func (h *Holder) Peers() (peers []Peer) {
	for _, s := range h.sponsors {
		if s.node != h.calls.Node() {
			peers = append(peers, Peer{s.node, s.address})
		}
	}
	return peers
}

// Sponsors returns the names of those on whose promises a lease can last. It has none while its list is being changed.
func (h *Holder) Sponsors(token leases.Token) (nodes []string) {
	if l := h.byToken[token]; l != nil && !l.changing {
		for _, s := range l.sponsors {
			nodes = append(nodes, s.node)
		}
	}
	return nodes
}

// Outdated takes the leader's notice of lists that are out of date, which may be nil. New lists are asked for after the next renewal, which
// shows that the cluster is serving.
func (h *Holder) Outdated(now mono.Instant, notice *pb.Outdated) {
	for _, token := range notice.GetTokens() {
		held, found := h.book.Find(leases.Token(token))
		l := h.byToken[held.Token]
		if !found || l != nil && l.listedAt > notice.AsOf {
			continue
		}
		if l == nil {
			l = &lease{Lease: held, renewedFrom: mono.LongAgo, promisedFrom: mono.LongAgo}
			h.leases, h.byToken[l.Token] = append(h.leases, l), l
		}
		l.outdated, h.outdated = true, true
		h.lookAt = min(h.lookAt, now.Add(h.patience()))
	}
}

// Renewed takes a heartbeat that has succeeded.
func (h *Holder) Renewed(now mono.Instant, op *calls.Op) {
	beat, response := op.Call.GetHeartbeat(), op.Answer.GetHeartbeat()
	refused := map[*lease]bool{}
	for _, token := range slices.Concat(response.GetWithheld(), response.GetStale()) {
		if l := h.byToken[leases.Token(token)]; l != nil {
			refused[l], l.withheld = true, true
		}
	}
	renew := func(l *lease) {
		if l != nil && !refused[l] { // A leader that is not in office gives no revision, which is why the highest is kept.
			l.revision, l.renewedFrom, l.withheld = max(l.revision, op.Answer.Revision), max(l.renewedFrom, op.Sent), false
		}
	}
	for _, token := range beat.Tokens {
		renew(h.byToken[leases.Token(token)])
	}
	if beat.KeepAll && response.GetKept() {
		for _, l := range h.leases {
			renew(l)
		}
	}
	if h.outdated && !h.calling {
		h.call(now)
	}
}

// call asks the cluster for new lists of sponsors, for the leases whose lists are out of date. It leaves out any that leans on promises.
func (h *Holder) call(now mono.Instant) {
	h.dropEnded()
	h.outdated = false
	r := &pb.SponsorRequest{Node: h.calls.Node(), Incarnation: uint64(h.calls.Incarnation())}
	for _, l := range h.leases {
		h.outdated = h.outdated || l.outdated
		if l.outdated && !l.leans() && len(r.Tokens) < pb.MaxShards {
			l.changing = true
			r.Tokens, r.ListedAt = append(r.Tokens, uint64(l.Token)), append(r.ListedAt, l.listedAt)
		}
	}
	if h.calling = len(r.Tokens) > 0; h.calling {
		h.calls.Start(now, calls.NewOp(calls.ToSponsor, &pb.Call{Request: &pb.Call_Sponsor{Sponsor: r}}))
	}
}

// Listed takes a call for sponsors that has finished. A lease that has no later list is named again, since a copy of the call may yet take effect.
func (h *Holder) Listed(now mono.Instant, op *calls.Op) {
	h.calling = false
	lists := op.Answer.GetSponsor().GetLists()
	if len(lists.GetTokens()) == 0 || !lists.Whole() {
		return
	}
	for i, members := range lists.Each() {
		l := h.byToken[leases.Token(lists.Tokens[i])]
		if l == nil || lists.ListedAt[i] <= l.listedAt {
			continue
		}
		l.listedAt, l.sponsors, l.changing, l.outdated = lists.ListedAt[i], nil, false, false
		l.revision = max(l.revision, l.listedAt) // The log sets a list only for a lease that can be renewed.
		for _, place := range members {
			l.sponsors = append(l.sponsors, h.sponsorFor(lists.Sponsors[place]))
		}
	}
	h.index()
	h.lookAt = now
}

func (h *Holder) sponsorFor(listed *pb.Sponsor) *sponsor {
	b := berth{listed.Node, listed.Berth}
	s := h.byBerth[b]
	if s == nil {
		s = &sponsor{berth: b, granted: ask{at: mono.LongAgo}}
		h.sponsors, h.byBerth[b] = append(h.sponsors, s), s
	}
	s.address = listed.Address
	return s
}

// dropEnded forgets the leases that have left the Book.
func (h *Holder) dropEnded() {
	before := len(h.leases)
	h.leases = slices.DeleteFunc(h.leases, func(l *lease) bool {
		_, found := h.book.Find(l.Token)
		if !found {
			delete(h.byToken, l.Token)
		}
		return !found
	})
	if len(h.leases) < before {
		h.index()
	}
}

// index gives each sponsor its leases, and forgets those that have none.
func (h *Holder) index() {
	for _, s := range h.sponsors {
		s.leases = nil
	}
	for _, l := range h.leases {
		for _, s := range l.sponsors {
			s.leases = append(s.leases, l)
		}
	}
	h.sponsors = slices.DeleteFunc(h.sponsors, func(s *sponsor) bool {
		if s.leases == nil {
			delete(h.byBerth, s.berth)
		}
		return s.leases == nil
	})
	h.out.PeersChanged = true
}
