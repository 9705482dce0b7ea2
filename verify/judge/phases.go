package judge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tenure/verify/history"
)

// A Phase is a step that each shard takes from the loss of its holder until it is in service again.
type Phase int

const (
	Expiry  Phase = iota // The first sign that the shard is vacant: a replica is asked for its position, or a router sees it.
	Reading              // The last replica is asked.
	Accept               // The winner sends the request that wins it the lease.
	Grant                // It has the answer.
	Routed               // Every router that follows the shard knows. Without routers, it is the same as Grant.
	Phases
)

func (p Phase) String() string {
	return [Phases]string{"expiry", "reading", "accept", "grant", "routed"}[p]
}

// A Recovery sums up the shards that an event left with no holder, and that were granted again. Its times count from the event.
type Recovery struct {
	Shards int
	// Done is when so many of them had finished each phase, and Took is how long that was after the phase before.
	Done, Took [Phases]Quantiles
	// Last has the phases of the shard that was routed last.
	Last [Phases]time.Duration
	// Servers is what each server did from the first expiry until 90% of the shards had been granted.
	Servers []Effort
}

// Quantiles are the times within which the first, half, 90% and all of something lie.
type Quantiles struct{ First, Half, Most, All time.Duration }

func quantilesOf(times []time.Duration) Quantiles {
	slices.Sort(times)
	return Quantiles{First: times[0], Half: times[len(times)/2], Most: times[len(times)*9/10], All: times[len(times)-1]}
}

// An Effort is what a server did in some time. Each figure is seconds of work for each second.
type Effort struct {
	Server string
	// User and Kernel are cores. The kernel's are spent on sockets, the disk and memory.
	User, Kernel float64
	// Loop and Sync are the shares of the time in which its loop was busy, and its log was being written and synced.
	Loop, Sync float64
}

// phases returns when a shard finished each phase of the failover that ended an unled time. It reports false if
// no grant ended that, or if a holder that was up had handed the shard over.
func (r *run) phases(shard int32, unled span, holdings []holding) (at [Phases]history.Time, ok bool) {
	i := slices.IndexFunc(holdings, func(h holding) bool { return h.from == unled.to })
	if i < 1 || holdings[i].token <= holdings[i-1].token {
		return at, false
	}
	last, next := holdings[i-1], holdings[i]
	if r.release(shard, last) != nil && r.node(last.node).up.has(last.to) {
		return at, false
	}
	at[Accept], at[Grant] = max(unled.from, next.first.Sent), next.from
	at[Routed] = max(next.from, r.knownToAll(shard, next.token))
	at[Expiry] = at[Accept]
	for _, op := range r.news[shard] {
		asked := op.Kind == history.Canvass
		if !(asked || op.Kind == history.Sighting && op.Token == 0) || op.Ended < unled.from || op.Ended > at[Accept] {
			continue
		}
		if at[Expiry] = min(at[Expiry], op.Ended); asked {
			at[Reading] = max(at[Reading], op.Ended)
		}
	}
	at[Reading] = max(at[Reading], at[Expiry])
	return at, true
}

func (r *run) recovery(fired history.Time, shards [][Phases]history.Time) *Recovery {
	if len(shards) == 0 {
		return nil
	}
	sum := &Recovery{Shards: len(shards)}
	last := slices.MaxFunc(shards, func(a, b [Phases]history.Time) int {
		return cmp.Or(cmp.Compare(a[Routed], b[Routed]), slices.Compare(a[:], b[:]))
	})
	since := func(from, to history.Time) time.Duration {
		if to == history.Never {
			return to
		}
		return to - from
	}
	done, took := make([]time.Duration, len(shards)), make([]time.Duration, len(shards))
	for phase := range Phases {
		for i, at := range shards {
			done[i] = since(fired, at[phase])
			took[i] = done[i]
			if phase != Expiry {
				took[i] = since(at[phase-1], at[phase])
			}
		}
		sum.Done[phase], sum.Took[phase], sum.Last[phase] = quantilesOf(done), quantilesOf(took), since(fired, last[phase])
	}
	sum.Servers = r.efforts(span{fired + sum.Done[Expiry].First, fired + sum.Done[Grant].Most})
	return sum
}

// efforts measures the servers that were sampled on both sides of a time.
func (r *run) efforts(during span) (all []Effort) {
	for _, name := range slices.Sorted(maps.Keys(r.answering())) {
		used, ran := around(r.Usages, during, func(u history.Usage) (history.Time, bool) { return u.At, u.Process == name })
		if !ran || used[1].CPU < used[0].CPU {
			continue
		}
		e, length := Effort{Server: name}, (used[1].At - used[0].At).Seconds()
		e.Kernel = (used[1].Kernel - used[0].Kernel).Seconds() / length
		e.User = (used[1].CPU-used[0].CPU).Seconds()/length - e.Kernel
		if got, ok := around(r.Gauges, during, func(g history.Gauge) (history.Time, bool) { return g.At, g.Server == name }); ok {
			length = (got[1].At - got[0].At).Seconds()
			e.Loop, e.Sync = (got[1].Loop-got[0].Loop).Seconds()/length, (got[1].Sync-got[0].Sync).Seconds()/length
		}
		all = append(all, e)
	}
	return all
}

// around returns the last of some samples that was taken before a time, and the first after it.
func around[T any](samples []T, during span, when func(T) (at history.Time, wanted bool)) (pair [2]T, ok bool) {
	nearest := span{always, history.Never}
	for _, s := range samples {
		switch at, wanted := when(s); {
		case !wanted:
		case nearest.from < at && at <= during.from:
			nearest.from, pair[0] = at, s
		case during.to < at && at < nearest.to:
			nearest.to, pair[1] = at, s
		}
	}
	return pair, nearest.from != always && nearest.to != history.Never
}
