package holder

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// Heartbeats and renewals fall due on a fixed schedule, whether or not earlier ones have been
// answered. Each is a heartbeat call with some tokens or none. By default a renewal leaves on the
// last heartbeat before it is due; with Config.RenewPhase it leaves by itself, on time.
type renewals struct {
	schedule schedule
	nextBeat mono.Instant
	lastBeat *Op // The latest without tokens.
}

// startBeating sends a heartbeat at once, which gives notices a way to the node. The next comes at
// a random phase, so that a fleet that starts together does not beat together.
func (n *Node) startBeating(now mono.Instant) {
	n.beat(now, now, nil)
	n.nextBeat = now.Add(n.between(1, n.cfg.HeartbeatInterval))
}

func (n *Node) firstRenewal(now mono.Instant, shard string, until mono.Instant) mono.Instant {
	every := n.cfg.RenewInterval
	if n.cfg.RenewPhase == nil {
		return until.Add(every - mono.AtMost(n.cfg.TTL))
	}
	sincePhase := (time.Duration(now) - n.cfg.RenewPhase(shard)%every + every) % every
	return now.Add(every - sincePhase)
}

func (n *Node) renew(now mono.Instant) {
	riding := n.cfg.RenewPhase == nil
	for n.due(now, n.nextBeat) {
		at := n.nextBeat
		n.nextBeat = n.following(now, at, n.cfg.HeartbeatInterval)
		if !riding || !n.renewBefore(now, at, at.Add(n.cfg.HeartbeatInterval)) {
			n.beat(now, at, nil)
		}
	}
	for !riding && len(n.schedule) > 0 && n.due(now, n.schedule[0].renewAt) {
		at := n.schedule[0].renewAt
		n.renewBefore(now, at, at+1)
	}
}

// following returns the turn after last. Those that a long freeze has left more than a ttl behind
// are skipped, since they would have been given up by now.
func (n *Node) following(now, last mono.Instant, every time.Duration) mono.Instant {
	skipped := max(0, now.Sub(last)-n.cfg.TTL) / every
	return last.Add((skipped + 1) * every)
}

// renewBefore renews, as of at, the leases that are due before limit, and reports if there are any.
func (n *Node) renewBefore(now, at, limit mono.Instant) bool {
	var tokens []uint64
	for len(n.schedule) > 0 && n.schedule[0].renewAt < limit {
		l := n.schedule[0]
		tokens = append(tokens, l.token)
		l.renewAt = n.following(now, at, n.cfg.RenewInterval)
		heap.Fix(&n.schedule, 0)
	}
	for batch := range slices.Chunk(tokens, min(cmp.Or(n.cfg.RenewBatch, pb.MaxRenewals), pb.MaxRenewals)) {
		n.beat(now, at, batch)
	}
	return len(tokens) > 0
}

// beat starts a heartbeat. If the last one with the same tokens is still open, this one overtakes
// it and will answer for both, so an outage leaves a backlog of one renewal a lease however long
// it lasts.
func (n *Node) beat(now, due mono.Instant, tokens []uint64) {
	op := &Op{purpose: toRenew, Due: due, Call: &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: &pb.HeartbeatRequest{
		Node: n.cfg.Name, Incarnation: n.incarnation, Tokens: tokens,
	}}}}
	last := &n.lastBeat
	if len(tokens) > 0 {
		last = &n.byToken[tokens[0]].renewal
	}
	if old := *last; old != nil && !old.done && slices.Equal(old.Call.GetHeartbeat().Tokens, tokens) {
		old.overtaken, op.overtook = true, old
	}
	*last = op
	n.start(now, op)
}

func (n *Node) renewed(now mono.Instant, op *Op) {
	old := op.overtook
	op.overtook = nil
	if tokens := op.Call.GetHeartbeat().Tokens; len(tokens) > 0 {
		if l := n.byToken[tokens[0]]; l != nil && l.renewal == op {
			l.renewal = nil // Or every lease would keep a finished call alive.
		}
	}
	switch {
	case op.Answer == nil:
		return
	case op.Err != nil:
		n.trouble("a heartbeat was refused: %w", op.Err)
	default:
		n.applyRenewal(now, op)
	}
	if old != nil && !old.done {
		old.FirstSent, old.Sent, old.Answer = cmp.Or(old.FirstSent, op.FirstSent), op.Sent, op.Answer
		n.finish(now, old, op.Err)
	}
}

func (n *Node) applyRenewal(now mono.Instant, op *Op) {
	for _, token := range op.Answer.GetHeartbeat().GetStale() {
		if l := n.byToken[token]; l != nil {
			n.forget(now, l, Lost)
		}
	}
	for _, token := range op.Call.GetHeartbeat().Tokens {
		if l := n.byToken[token]; l != nil {
			n.extend(now, l, deadline(op.Sent, n.cfg.TTL))
		}
	}
}

// A schedule is a heap of all the Node's leases, the next to be renewed first.
type schedule []*lease

func (s schedule) Len() int { return len(s) }

func (s schedule) Less(i, j int) bool {
	return s[i].renewAt < s[j].renewAt || s[i].renewAt == s[j].renewAt && s[i].token < s[j].token
}

func (s schedule) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].index, s[j].index = i, j
}

func (s *schedule) Push(l any) {
	l.(*lease).index = len(*s)
	*s = append(*s, l.(*lease))
}

func (s *schedule) Pop() any {
	last := len(*s) - 1
	l := (*s)[last]
	*s = slices.Delete(*s, last, last+1)
	return l
}
