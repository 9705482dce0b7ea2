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
	// Two that left together would be no better than one, so another goes after this part of the ttl in any case.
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
		if gapped { // There is no second chance before this one is answered, so it stands for those that others owe too.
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

// mayRenew lets no heartbeat wait out the server's gap. But a server that asks for one is late because of its queue, which has every
// node's renewals. A second from each would double the wait, and beyond timing.CallTimeout all of them are refused, and none served.
// Yet one that has been owed for half of the ttl may have been lost between servers, and a short lease cannot wait for its refusal.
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

// Renew puts on a stream at once, in one call, the unfinished renewals that others owe, and those that are new. It reports
// whether there was any. A heartbeat that is waiting for a stream goes on waiting: only its first answer counts, so a later copy would be wasted.
// Tokens do not, since they might next leave when this call had been answered, and their leases would have to outlast both.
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
