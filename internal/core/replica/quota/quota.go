// Package quota keeps callers from filling the servers' disks. It decides, for a leader, whether a put may go in the log.
//
// Two things can stop one. The state may have reached the quota, which is the least that any voter allows (this file). Or
// disks may be down to their reserves, whatever has filled them (reserve.go).
//
// A put does not know the size of what it overwrites, and to look that up costs ten times what the write does. So each
// server counts its store now and then, and takes every put since to have been all growth. That bound is enough to accept a
// put. To refuse one takes a count, and a put that has neither waits for the next.
//
// None of this is replicated, and servers need not agree on it. The leader's verdict goes in the log with the put.
package quota

import (
	"math"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/applier"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
)

const (
	// After a count, a server rests for this many times its cost: a hundredth of a core as a rule, and a fifth
	// near the quota. Harrowgate's takes a second.
	usualRest, pressedRest = 100, 4
	leastUsualRest         = time.Second
	// A put waits for a count of its own if one takes no longer than this, so that a delete makes room at once.
	quickCount = timing.Stall / (pressedRest + 1)
)

// A Verdict says what is to be done with a put.
type Verdict uint8

const (
	Accept Verdict = iota
	Wait           // Ask again soon.
	Refuse
)

// A Meter follows the size of this server's state, and the room that the cluster has for more.
type Meter struct {
	env   *effects.Env
	peers *peers.Table
	state *applier.Applier
	own   *pb.Space // Nil if there is no limit, or the host has yet to say.

	limit int64
	setBy string

	last   count
	next   *count // Under way.
	wanted bool   // A put is waiting for another.
	// The time of the quicker of the last two counts. One that met a pause or a stalled disk would otherwise put the next off for several times as long.
	cost time.Duration

	reserve reserve
}

type count struct {
	*pb.Usage // Nil until it is done.
	beganAt   mono.Instant
	took      time.Duration
	// It takes in at least the entries up to this index, and their growth.
	index uint64
	grown int64
}

func New(env *effects.Env, others *peers.Table, state *applier.Applier) *Meter {
	return &Meter{env: env, peers: others, state: state, limit: math.MaxInt64, reserve: reserve{budget: math.MaxInt64, spentAt: mono.Never}}
}

// Measured takes the host's word on this server's quota and disk.
func (m *Meter) Measured(own *pb.Space) { m.own = own }

// Space is what a server said when it was last heard, or nil.
func (m *Meter) Space(id uint64) *pb.Space {
	if id == m.env.ID {
		return m.own
	}
	return m.peers.Get(id).Gossip.GetSpace()
}

// Tick must not be called before there is a state.
func (m *Meter) Tick() {
	m.findLimit()
	m.reserve.tick(m.env.Now, m.headroom)
	if m.countDue() {
		m.next = &count{beganAt: m.env.Now, index: m.state.StoredIndex(), grown: m.state.StoredGrowth()}
		m.wanted = false
		m.env.Out.Count = true
	}
}

// findLimit counts a voter that is down, which will have to hold the state when it returns.
func (m *Meter) findLimit() {
	m.limit = math.MaxInt64
	for _, s := range m.state.Members.Config().Servers {
		if quota := m.Space(s.Id).GetQuota(); s.Role == pb.Voter && 0 < quota && quota < m.limit {
			m.limit = quota
			m.setBy = s.Name
		}
	}
}

func (m *Meter) countDue() bool {
	rested := m.env.Since(m.last.beganAt) - m.last.took
	switch {
	case m.own == nil, m.next != nil:
		return false
	case m.last.Usage == nil:
		return true
	case m.wanted, m.halfway():
		return rested >= pressedRest*m.cost
	}
	rest := usualRest * m.cost
	if m.last.Bytes >= m.limit { // Somebody may be deleting, and watching for the figure to fall.
		rest = pressedRest * m.cost
	}
	return m.state.StoredIndex() > m.last.index && rested >= max(rest, leastUsualRest)
}

// halfway reports whether puts may have used half of the room that the last count left. To count again then spares them the wait.
func (m *Meter) halfway() bool {
	grown := m.state.StoredGrowth() - m.last.grown
	return grown > 0 && grown >= (m.limit-m.last.GetBytes())/2
}

// Counted takes the result of the count that was asked for.
func (m *Meter) Counted(u *pb.Usage) {
	m.next.Usage = u
	m.next.took = m.env.Since(m.next.beganAt)
	m.cost = min(m.last.took, m.next.took)
	m.last = *m.next
	m.next = nil
}

// Judge decides on a put, given when it arrived and the growth of those that were accepted and are not yet applied.
// The put that takes the state past the quota is accepted, so that all after it are refused, whatever their size.
func (m *Meter) Judge(arrived mono.Instant, growth, unapplied int64) Verdict {
	if atMost := m.last.GetBytes() + m.state.Growth() - m.last.grown + unapplied; atMost < m.limit {
		return m.reserve.spend(m.env.Now, growth)
	}
	m.wanted = true
	if m.last.GetBytes() >= m.limit && (m.last.beganAt > arrived || m.cost > quickCount) {
		return Refuse
	}
	return Wait
}

// Usage is the last count, or nil.
func (m *Meter) Usage() *pb.Usage { return m.last.Usage }

// Status is nil if no voter has a quota.
func (m *Meter) Status() *pb.Quota {
	if m.limit == math.MaxInt64 {
		return nil
	}
	return &pb.Quota{Bytes: m.limit, SetBy: m.setBy, Used: m.last.Usage, DisksFull: m.reserve.spent(m.env.Now)}
}
