package leader

import (
	"log/slog"
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/replica/effects"
)

// Nodes gather at the leader, which is quickest and cheapest. But their many small packets can fill its
// link, and Raft's then wait and are lost among them: whoever leads is soon deposed. So a leader whose
// batches are slow tells the fleet to spread over all the voters, which relay in batches.
//
// Spreading needlessly costs some cores and a hop, so the leader need not be sure of the cause.
const (
	// A ReadIndex batch is slow if it serves a crowd, and takes this much longer than the term's quickest.
	slowBatch = 10 * time.Millisecond
	// The fleet spreads once batches have been slow for this much longer than they have been quick.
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

// A Spread says for how long the fleet is to be spread, whoever leads.
type Spread struct {
	env    *effects.Env
	always bool
	until  mono.Instant
}

func NewSpread(env *effects.Env, always bool) *Spread { return &Spread{env: env, always: always} }

func (s *Spread) On() bool            { return s.always || s.env.Now < s.until }
func (s *Spread) left() time.Duration { return max(0, s.until.Sub(s.env.Now)) }

// Hear takes a leader's word for how much longer.
func (s *Spread) Hear(left time.Duration) {
	s.until = max(s.until, s.env.Now.Add(min(left, spreadFor)))
}

// timeBatch takes a batch that has just been confirmed.
func (r *readIndex) timeBatch(confirmed batch) {
	s, took := &r.strain, r.Env.Since(confirmed.begunAt)
	s.quickest = min(s.quickest, took)
	since := min(r.Env.Since(r.confirmedAt), maxStrainAtOnce)
	if len(confirmed.calls) < crowd || took < s.quickest+slowBatch {
		since = -since
	}
	s.slowFor = min(max(0, s.slowFor+since), maxStrain)
	if s.slowFor < maxStrain {
		return
	}
	if !r.Spread.On() {
		r.Env.Note(slog.LevelWarn, "quorum rounds are slow; spreading the nodes over the voters for an hour (if this recurs, run the servers with --spread)", "round", took, "quickest", s.quickest)
	}
	r.Spread.Hear(spreadFor)
}
