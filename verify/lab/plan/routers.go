package plan

import (
	"math"
	"slices"
	"time"
)

// sampleShards is about how many shards a router keeps a table of. 5,000 routers then record 640,000 first holders.
const sampleShards = 128

// A Router is one watcher of the shards' holders.
type Router struct {
	// It follows so many shards from First on, which are one of the plan's districts or all that there are.
	First, Shards int32
	// It keeps a table of the shards that leave the remainder Offset when divided by Every.
	Every, Offset int32
	// From is how long after the timed period begins it starts. It is nil for one that starts before.
	From      *time.Duration
	SlowPulse bool
}

// Router returns the router with that number. The first of each of the workload's entries keeps its whole table.
func (p *Plan) Router(number int) Router {
	entry, place := 0, number
	for ; place >= p.Routers[entry].Count; entry++ {
		place -= p.Routers[entry].Count
	}
	rng, want := p.random(routing, uint64(number)), p.shardsIn(p.Routers[entry].Share)
	r := Router{Shards: int32(p.Shards), Every: 1, From: p.Routers[entry].From, SlowPulse: p.Routers[entry].SlowPulse}
	for _, size := range p.Districts {
		if size >= want {
			r.First += size * rng.Int32N(r.Shards/size)
			r.Shards = size
		}
	}
	if place > 0 {
		r.Every = max(1, r.Shards/sampleShards)
		r.Offset = rng.Int32N(r.Every)
	}
	return r
}

func (p *Plan) shardsIn(share float64) int32 {
	return int32(max(1, math.Round(share*float64(p.Shards))))
}

func (p *Plan) districts() (sizes []int32) {
	for _, r := range p.Routers {
		if size := p.shardsIn(r.Share); int(size) < p.Shards {
			sizes = append(sizes, size)
		}
	}
	slices.Sort(sizes)
	slices.Reverse(sizes)
	return slices.Compact(sizes)
}
