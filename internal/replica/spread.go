package replica

import (
	"log/slog"
	"time"

	"tenure/internal/mono"
	"tenure/internal/wire"
)

// Nodes gather at the leader, which is quickest and cheapest. But their many small packets can fill its
// link, and Raft's then wait and are lost among them: whoever leads is soon deposed. So the servers remember
// the least load that has lately made rounds slow. Whenever the load comes near that, the leader tells the
// fleet to spread over all the voters, which relay in batches.
//
// Spreading needlessly costs some cores and a hop, so the leader need not be sure of the cause.
const (
	// A round is slow if it serves a crowd, and takes this much longer than the term's quickest.
	slowRound = 10 * time.Millisecond
	// The leader is strained once rounds have been slow for this much longer than they have been quick.
	// One wait counts for no more than the second, so that a pause is not taken for a queue.
	maxStrain, maxStrainAtOnce = 150 * time.Millisecond, 50 * time.Millisecond
	// Spreading removes its own reason, so only gathering again shows whether it is still needed.
	strainMemory = time.Hour

	// The load is the weight of the calls in the busiest of these periods, less a part for each since: it
	// halves in about two seconds.
	loadPeriod, loadDecay = 100 * time.Millisecond, 32
	// The fleet stays spread for this long after the load has fallen, which lets a new leader measure it.
	spreadGrace = 2 * time.Second
)

// spreading is what the leader has decided. It tells the others, for whichever leads next.
type spreading struct {
	strainingLoad uint64 // It is forgotten at strainedUntil.
	strainedUntil mono.Instant
	spreadUntil   mono.Instant
}

// A strain is one leader's measure of its load, and of the queues between it and the other servers.
type strain struct {
	quickest time.Duration
	slowFor  time.Duration

	load     uint64
	weighed  uint64 // Since periodAt.
	periodAt mono.Instant
}

func (s *strain) weigh(weight int) {
	s.weighed += uint64(weight)
	s.load = max(s.load, s.weighed)
}

// timeRound takes a round that has just been confirmed.
func (r *Replica) timeRound(confirmed round) {
	s, took := &r.lead.strain, r.now.Sub(confirmed.begunAt)
	s.quickest = min(s.quickest, took)
	since := min(r.now.Sub(r.lead.confirmedAt), maxStrainAtOnce)
	if len(confirmed.calls) < crowd || took < s.quickest+slowRound {
		since = -since
	}
	s.slowFor = min(max(0, s.slowFor+since), maxStrain)
	if s.slowFor == maxStrain && (r.now >= r.strainedUntil || s.load < r.strainingLoad) {
		r.strainingLoad, r.strainedUntil = s.load, r.now.Add(strainMemory)
	}
}

// tickSpread spreads the fleet at three quarters of the straining load, and gathers it below half.
func (r *Replica) tickSpread() {
	s, was := &r.lead.strain, r.now < r.spreadUntil
	if r.now.Sub(s.periodAt) >= loadPeriod {
		s.load, s.weighed, s.periodAt = s.load-s.load/loadDecay, 0, r.now
	}
	if r.now >= r.strainedUntil || s.load < r.strainingLoad/2 || !was && s.load < r.strainingLoad*3/4 {
		return
	}
	if r.spreadUntil = r.now.Add(spreadGrace); !was {
		r.note(slog.LevelWarn, "spreading the nodes over the voters, since a load like this has made quorum rounds slow")
	}
}

func (r *Replica) spread() bool { return r.opts.Spread || r.now < r.spreadUntil }

func (s *spreading) tell(now mono.Instant) *wire.Spreading {
	if now >= s.strainedUntil {
		return nil
	}
	return &wire.Spreading{Load: s.strainingLoad, MemoryNs: int64(s.strainedUntil.Sub(now)), Spread: now < s.spreadUntil}
}

func (s *spreading) adopt(now mono.Instant, told *wire.Spreading) {
	*s = spreading{strainingLoad: told.GetLoad(), strainedUntil: now.Add(min(time.Duration(told.GetMemoryNs()), strainMemory))}
	if told.GetSpread() {
		s.spreadUntil = now.Add(spreadGrace)
	}
}
