package replica

import (
	"log/slog"
	"time"
)

// Nodes gather at the leader, which is quickest and cheapest. But their many small packets can fill its
// link, and Raft's then wait and are lost among them: whoever leads is soon deposed. So a leader whose
// rounds are slow tells the fleet to spread over all the voters, which relay in batches.
//
// Spreading needlessly costs some cores and a hop, so the leader need not be sure of the cause.
const (
	// A round is slow if it serves a crowd, and takes this much longer than the term's quickest.
	slowRound = 10 * time.Millisecond
	// The fleet spreads once rounds have been slow for this much longer than they have been quick.
	// One wait counts for no more than the second, so that a pause is not taken for a queue.
	maxStrain, maxStrainAtOnce = 150 * time.Millisecond, 50 * time.Millisecond
	// Spreading removes its own reason, so only gathering again shows whether it is still needed.
	spreadFor = time.Hour
)

// A strain is a leader's measure of the queues between it and the other servers.
type strain struct {
	quickest time.Duration
	slowFor  time.Duration
}

// timeRound takes a round that has just been confirmed.
func (r *Replica) timeRound(confirmed round) {
	s, took := &r.lead.strain, r.now.Sub(confirmed.begunAt)
	s.quickest = min(s.quickest, took)
	since := min(r.now.Sub(r.lead.confirmedAt), maxStrainAtOnce)
	if len(confirmed.calls) < crowd || took < s.quickest+slowRound {
		since = -since
	}
	if s.slowFor = min(max(0, s.slowFor+since), maxStrain); s.slowFor < maxStrain {
		return
	}
	if !r.spread() {
		r.note(slog.LevelWarn, "quorum rounds are slow; spreading the nodes over the voters for an hour (if this recurs, run the servers with --spread)", "round", took, "quickest", s.quickest)
	}
	r.spreadUntil = r.now.Add(spreadFor)
}

func (r *Replica) spread() bool { return r.opts.Spread || r.now < r.spreadUntil }
