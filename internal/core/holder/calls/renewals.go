package calls

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// A renewal is state, and not a message in a queue: a later one does all that an earlier one would have. So while
// answers are prompt each leaves as it falls due, and when they are not, those that fall due wait here and then share
// one call. Slower answers thus mean fewer calls, and what waits at the servers is bounded by the number of nodes.
const (
	// A stream is behind once it has owed a renewal for this long, which is a few times what that usually takes.
	prompt = 25 * time.Millisecond
	// Only a heartbeat is then added to it, and only while it owes fewer renewals than this. With one, a lease would
	// have to outlast two round trips.
	maxLateRenewals = 2
	// Two renewals that left together would be no better than one. So another is sent in any case once this fraction of the ttl has passed.
	lateRenewalsPerTTL = 4
)

// sendRenewals sends those that wait, if the stream can take them now.
func (t *Table) sendRenewals(now mono.Instant, s *Stream, p *parcel) {
	q := &t.ready[Renewing]
	q.deleteFunc(func(op *Op) bool {
		op.queued = !op.done && op.on&s.bit == 0
		return !op.queued
	})
	if q.len() == 0 || !t.mayRenew(now, s) {
		return
	}
	t.renewedAt = now
	oldest := q.first()
	gapped := s.credit.Gap() > 0
	waited := gapped || oldest.Started < now || now.Sub(oldest.Due) > prompt
	if waited {
		ops := q.all()
		if gapped { // Nothing more is sent until this call is answered, so it also carries the renewals that other streams owe.
			ops = t.renewalsFor(s, func(*Op) bool { return true })
		}
		t.sendMerged(now, s, p, ops)
	}
	for q.len() > 0 {
		op := q.pop()
		op.queued = false
		if !waited {
			t.pack(p, s, t.copyFor(now, s, op))
		}
	}
}

// mayRenew reports whether the renewals that wait may be sent on a stream now. A heartbeat never waits for the server's gap.
//
// If the stream is late with a renewal, a second usually follows it. But a server that asks for a gap is late because of its queue, which
// has every node's renewals. A second from each would double the wait, and beyond timing.CallTimeout all would be refused. So such a server
// is sent a second only after half of the ttl, since the first may have been lost between servers, and a short lease cannot wait for its
// refusal.
func (t *Table) mayRenew(now mono.Instant, s *Stream) bool {
	heartbeatWaits := slices.ContainsFunc(t.ready[Renewing].all(), func(op *Op) bool { return len(op.tokens()) == 0 })
	if since, owes := s.OwesPing(Leases); owes && now.Sub(since) > prompt {
		owed := s.pings[Leases]
		if s.credit.Gap() > 0 {
			return heartbeatWaits && len(owed) < maxLateRenewals && t.alarm.Due(now, since.Add(t.cfg.Timeout/2))
		}
		return heartbeatWaits && (len(owed) < maxLateRenewals || t.alarm.Due(now, owed[len(owed)-1].Add(t.cfg.Timeout/lateRenewalsPerTTL)))
	}
	return heartbeatWaits || t.alarm.Due(now, t.renewedAt.Add(s.credit.Gap()))
}

// Renew puts on a stream at once, in one call, the unfinished renewals that other streams owe, and those that are new. It reports whether
// there was any. A heartbeat that is waiting for a stream goes on waiting: only its first answer counts, so a later copy would be wasted.
// Waiting renewals that name tokens are sent. Otherwise they might leave only when this call had been answered, and their leases would have
// to outlast both round trips.
func (t *Table) Renew(now mono.Instant, s *Stream) (sent bool) {
	ops := t.renewalsFor(s, func(op *Op) bool { return op.on != 0 || op.Started == now || op.Copies == 0 && len(op.tokens()) > 0 })
	t.sendMerged(now, s, &parcel{}, ops)
	return len(ops) > 0
}

// renewalsFor returns the wanted ones among the unfinished renewals that a stream does not owe.
func (t *Table) renewalsFor(s *Stream, wanted func(*Op) bool) (ops []*Op) {
	for _, op := range t.mortal.all() {
		if op.class == Renewing && !op.done && op.on&s.bit == 0 && wanted(op) {
			ops = append(ops, op)
		}
	}
	return ops
}

// sendMerged sends renewals in as few calls as can name all their tokens, which is one for any ordinary node.
func (t *Table) sendMerged(now mono.Instant, s *Stream, p *parcel, ops []*Op) {
	for len(ops) > 0 {
		n := 1
		for tokens := len(ops[0].tokens()); n < len(ops) && tokens+len(ops[n].tokens()) <= pb.MaxRenewals; n++ {
			tokens += len(ops[n].tokens())
		}
		t.pack(p, s, t.copyFor(now, s, ops[0], ops[1:n]...))
		ops = ops[n:]
	}
}

// merge returns a call that does all that each of a copy's renewals would. They differ only in their tokens and their news.
func merge(c Copy) *pb.Call {
	like := c.Op.Call.GetHeartbeat()
	r := &pb.HeartbeatRequest{Node: like.Node, Incarnation: like.Incarnation, KeepAll: like.KeepAll, InPart: like.InPart}
	newest := c.Op.Started
	for op := range c.Ops {
		op.Merged = true
		r.Tokens = append(r.Tokens, op.tokens()...)
		if op.Started >= newest {
			newest = op.Started
			r.Late = op.Call.GetHeartbeat().Late
		}
		r.UsedPercent = max(r.UsedPercent, op.Call.GetHeartbeat().UsedPercent)
	}
	slices.Sort(r.Tokens)
	r.Tokens = slices.Compact(r.Tokens)
	return &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: r}}
}

func (op *Op) tokens() []uint64 { return op.Call.GetHeartbeat().GetTokens() }
