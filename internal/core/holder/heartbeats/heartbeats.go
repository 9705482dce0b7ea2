// Package heartbeats says when a node sends a heartbeat, and which tokens it carries. What an answer does
// for those tokens is for package leases to say.
//
// Heartbeats fall due on a fixed schedule, whether or not earlier ones have been answered; package calls merges those that must wait. By default each keeps all
// of the node's leases and names none, and a list of tokens is sent only to settle a doubt (lists.go). Otherwise each
// lease is renewed by a heartbeat that names it, on a schedule of its own.
package heartbeats

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/holder/leases"
	"tenure/internal/core/mono"
)

// Config is what a Sender needs to know.
type Config struct {
	Interval, RenewInterval, TTL time.Duration
	RenewBatch                   int // The most tokens in one call. Zero means as many as are allowed.
	KeepAll                      bool
}

// A Sender starts a node's heartbeats.
type Sender struct {
	cfg   Config
	alarm *mono.Alarm
	calls *calls.Table
	book  *leases.Book

	next mono.Instant // Never, until Start.

	openLists int
	unkept    bool // The last answer kept none of the leases.
	sums      comparison
}

// New returns a Sender that sends nothing until Start.
func New(cfg Config, alarm *mono.Alarm, table *calls.Table, book *leases.Book) *Sender {
	cfg.RenewBatch = min(cmp.Or(cfg.RenewBatch, pb.MaxRenewals), pb.MaxRenewals)
	return &Sender{cfg: cfg, alarm: alarm, calls: table, book: book, next: mono.Never}
}

// Start sends a heartbeat at once, which gives notices a way to the node. The next comes at a random
// phase, so that a fleet that starts together does not beat together.
func (s *Sender) Start(now mono.Instant, rng *rand.Rand) {
	s.beat(now, now, nil)
	s.next = now.Add(1 + time.Duration(rng.Int64N(int64(s.cfg.Interval))))
}

// Next is when the next heartbeat is due.
func (s *Sender) Next() mono.Instant { return s.next }

// Beat starts a heartbeat out of turn, and reports whether it did: not if the node has yet to register.
func (s *Sender) Beat(now mono.Instant) bool {
	if s.next != mono.Never {
		s.beat(now, now, nil)
	}
	return s.next != mono.Never
}

// Tick starts the heartbeats and renewals that have fallen due.
func (s *Sender) Tick(now mono.Instant) {
	for s.alarm.Due(now, s.next) {
		at := s.next
		s.next = s.following(now, at, s.cfg.Interval)
		s.beat(now, at, nil)
		s.listUnkept(now)
	}
	for _, at, _ := s.book.Next(); s.alarm.Due(now, at); _, at, _ = s.book.Next() {
		due := s.book.TakeDue(at+1, s.following(now, at, s.cfg.RenewInterval))
		for batch := range slices.Chunk(due, s.cfg.RenewBatch) {
			s.beat(now, at, batch)
		}
	}
}

// following returns the turn after last. Those that a long freeze has left more than a ttl behind
// are skipped, since they would have been given up by now.
func (s *Sender) following(now, last mono.Instant, every time.Duration) mono.Instant {
	skipped := max(0, now.Sub(last)-s.cfg.TTL) / every
	return last.Add((skipped + 1) * every)
}

func (s *Sender) beat(now, due mono.Instant, tokens []uint64) {
	op := s.newOp(calls.ToRenew, now, &pb.HeartbeatRequest{Tokens: tokens, KeepAll: s.cfg.KeepAll})
	if tokens == nil {
		op.Call.GetHeartbeat().UsedPercent = s.book.TakeUsed()
	}
	op.Due = due
	s.calls.Start(now, op)
}

func (s *Sender) newOp(purpose calls.Purpose, now mono.Instant, r *pb.HeartbeatRequest) *calls.Op {
	r.Late = s.book.Late(now)
	r.InPart = true
	r.Node = s.calls.Node()
	r.Incarnation = uint64(s.calls.Incarnation())
	return calls.NewOp(purpose, &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: r}})
}

// Finished takes a heartbeat that has finished. It returns the leases that it has made resume, and those that the
// cluster keeps for this node by mistake, which must be released.
func (s *Sender) Finished(now mono.Instant, op *calls.Op) (resumed, orphans []leases.Lease) {
	beat := op.Call.GetHeartbeat()
	if calls.PurposeOf(op) == calls.ToList {
		s.openLists--
	}
	if op.Err != nil {
		return nil, nil
	}
	response := op.Answer.GetHeartbeat()
	resumed = s.book.Renewed(now, op.Sent, beat, response)
	if beat.KeepAll {
		s.reconcile(now, op.Sent, response)
	}
	return resumed, s.orphans(response)
}
