package heartbeats

import (
	"math"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/holder/leases"
	"tenure/internal/core/mono"
)

// A node whose heartbeats keep all of its leases names tokens for three reasons: to resume those that have lapsed or were withheld, to
// renew them while the leader will not keep them all, and to find out why the cluster's tokens are not the same as its own. A list costs
// the leader a step for each lease, so a node has only one open at a time, and a slow leader is sent fewer. The exception is lists that
// renew in place of heartbeats. Like heartbeats, two of those may be open.

// listUnkept sends a list beside a heartbeat that will probably keep nothing. To wait for that answer would cost the leases a second
// round trip.
func (s *Sender) listUnkept(now mono.Instant) {
	if s.unkept && s.openLists < 2 && !s.book.Empty() {
		s.list(now, s.book.Tokens(), false)
	} else {
		s.listDoubtful(now)
	}
}

func (s *Sender) listDoubtful(now mono.Instant) {
	if !s.cfg.KeepAll || s.openLists > 0 {
		return
	}
	if doubtful := s.book.Doubtful(); len(doubtful) > 0 {
		s.list(now, doubtful, false)
	}
}

// reconcile takes the answer to a heartbeat that asked to keep all leases, and was sent at the given time.
func (s *Sender) reconcile(now, sent mono.Instant, response *pb.HeartbeatResponse) {
	newlyUnkept := !s.unkept && !response.GetKept()
	s.unkept = !response.GetKept()
	hasSum := !response.GetInterim()
	if hasSum {
		s.sums.add(sent, response.GetTokenSum()-s.book.TokenSum())
	}
	switch {
	case s.openLists > 0:
	case hasSum && s.sums.unexplained(s.cfg.TTL):
		s.sums.listed()
		s.list(now, s.book.Tokens(), true)
	case newlyUnkept && !s.book.Empty():
		s.list(now, s.book.Tokens(), false)
	default:
		s.listDoubtful(now)
	}
}

// list sends tokens, which are in order, in as many heartbeats as it takes. If they are all that the node has, each
// heartbeat answers for those that lie between the last one's and the next one's.
func (s *Sender) list(now mono.Instant, tokens []uint64, complete bool) {
	for first, more := uint64(0), true; more; {
		r := &pb.HeartbeatRequest{Tokens: tokens[:min(len(tokens), s.cfg.RenewBatch)]}
		tokens = tokens[len(r.Tokens):]
		more = len(tokens) > 0
		last := uint64(math.MaxUint64)
		if more {
			last = tokens[0] - 1
		}
		if complete {
			r.Complete = &pb.TokenRange{First: first, Last: last}
		}
		first = last + 1
		s.openLists++
		s.calls.Start(now, s.newOp(calls.ToList, now, r))
	}
}

func (s *Sender) orphans(response *pb.HeartbeatResponse) (orphans []leases.Lease) {
	for _, o := range response.GetOrphans() {
		if l := (leases.Lease{Shard: o.Shard, Token: leases.Token(o.Token)}); s.book.Orphaned(l) {
			orphans = append(orphans, l)
		}
	}
	return orphans
}

// A comparison follows the difference between the cluster's sum of tokens and the node's. Grants and releases that are
// on their way make a difference that comes and goes. A lease that only one side knows of makes one that stays.
type comparison struct {
	difference uint64
	repeated   bool         // The heartbeat before found the same.
	at         mono.Instant // When the last one was sent.
	// When the sums last agreed or a list was sent, and what the difference was then.
	settledAt mono.Instant
	settled   uint64
}

func (c *comparison) add(sent mono.Instant, difference uint64) {
	if c.at != 0 && sent <= c.at {
		return // It is late, or was merged with the last.
	}
	c.repeated = difference == c.difference
	c.difference = difference
	first := c.at == 0
	c.at = sent
	if difference == 0 || first {
		c.settledAt = sent
		c.settled = 0
	}
}

// unexplained reports whether a difference between the sums calls for a list. Its second case covers a node whose leases keep changing, and
// an orphan that the last list skipped because its shard was being acquired, if that then failed.
func (c *comparison) unexplained(ttl time.Duration) bool {
	return c.difference != 0 && (c.repeated && c.difference != c.settled || c.at.Sub(c.settledAt) > ttl)
}

func (c *comparison) listed() {
	c.settledAt = c.at
	c.settled = c.difference
}
