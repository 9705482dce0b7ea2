package plan

import (
	"math"
	"math/rand/v2"
	"time"

	"tenure/verify/lab/workload"
)

// A Load is the rates in force from some moment until the next Load.
type Load struct {
	workload.Load
	From time.Duration
	Shed bool
	// Shuffle picks the ranks of shards and keys.
	Shuffle int
}

// LoadUnder returns the workload's load as changed by the set_load events in force, oldest first.
func LoadUnder(w *workload.Workload, events []*workload.Event) Load {
	l := Load{Load: w.Load}
	override := func(field, with *float64) {
		if with != nil {
			*field = *with
		}
	}
	for _, e := range events {
		o := e.Override
		override(&l.WritesPerS, o.WritesPerS)
		override(&l.ReadsPerS, o.ReadsPerS)
		override(&l.HandoversPerS, o.HandoversPerS)
		override(&l.KeySkew, o.KeySkew)
		if o.KeySkew != nil {
			l.Shuffle = 1 + e.Index
		}
		l.Shed = l.Shed || o.Shed
	}
	return l
}

// A Kind is one of the things that a load asks for at a rate.
type Kind int

const (
	Write  Kind = iota
	Read        // Of a key.
	Lookup      // Of a shard's holder and token.
	Handover
	Stale
)

// A Request is one that falls due.
type Request struct {
	Due  time.Duration
	Kind Kind
	// Who, from 0 up to 1, picks the sender of a request that is not the holder's to send.
	Who float64
	// These fractions pick the shard and the key. Looking them up costs ten times as much as the rest, and is left to Target.
	shard, key float64
}

// Arrivals are the whole fleet's requests under one load: a Poisson process. Each second of it is drawn
// from a seed of its own, so that a process which starts late need not draw what it missed.
type Arrivals struct {
	Load Load
	// Next is the first request that has not been taken. If there is none, it is never due.
	Next Request

	plan   *Plan
	second time.Duration // The start of the one that rng draws.
	rng    *rand.Rand
	kinds  weights
	popularity
}

// Arrivals starts the requests of a load.
func (p *Plan) Arrivals(l Load) *Arrivals {
	rates := []float64{Write: l.WritesPerS, Read: l.ReadsPerS / 2, Lookup: l.ReadsPerS / 2, Handover: l.HandoversPerS, Stale: p.StalePerS}
	a := &Arrivals{
		Load:       l,
		plan:       p,
		kinds:      weigh(len(rates), func(i int) float64 { return rates[i] }),
		popularity: p.popularity[l.Shuffle],
	}
	a.SkipTo(l.From)
	return a
}

// SkipTo makes Next the first request that is due at or after t.
func (a *Arrivals) SkipTo(t time.Duration) {
	t = max(t, a.Load.From)
	a.enter(t.Truncate(time.Second))
	for a.Take(); a.Next.Due < t; {
		a.Take()
	}
}

func (a *Arrivals) enter(second time.Duration) {
	a.second, a.rng, a.Next = second, a.plan.random(arriving, uint64(second/time.Second)), Request{Due: second}
}

// Take returns Next, and draws the one after it.
func (a *Arrivals) Take() Request {
	taken := a.Next
	for a.second <= a.Load.From+a.plan.Duration {
		gap := a.rng.ExpFloat64() / a.kinds.total()
		if gap < (a.second + time.Second - a.Next.Due).Seconds() {
			a.draw(a.Next.Due + time.Duration(gap*float64(time.Second)))
			return taken
		}
		a.enter(a.second + time.Second)
	}
	a.Next = Request{Due: math.MaxInt64}
	return taken
}

func (a *Arrivals) draw(due time.Duration) {
	a.Next = Request{Due: due, Kind: Kind(a.kinds.draw(a.rng.Float64())), Who: a.rng.Float64(), shard: a.rng.Float64(), key: a.rng.Float64()}
}

// Target returns the shard and the key that a request is for.
func (a *Arrivals) Target(r Request) (shard, key int32) {
	return a.ranked(a.shards.draw(r.shard), a.keys.draw(r.key))
}

// Busiest returns the key that this load writes most.
func (a *Arrivals) Busiest() (shard, key int32) { return a.ranked(0, 0) }

// ranked turns the keys by the shard's rank, so that each shard has its own busiest key.
func (a *Arrivals) ranked(shardRank, keyRank int) (shard, key int32) {
	return a.shards.ranked[shardRank], a.keys.ranked[(keyRank+shardRank)%len(a.keys.ranked)]
}
