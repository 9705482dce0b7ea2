package sim

import (
	"math"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

const (
	expires = "a lease that nobody renews ends"
	claimed = "a lease that its holder does not know of ends"
)

// drawTTL leans to the shortest, so that many leases run out in one run.
func (r *run) drawTTL() time.Duration {
	if !r.Chance(r.longTTLs) {
		return r.shortestTTL
	}
	evenInScale := float64(r.shortestTTL) * math.Pow(float64(pb.MaxTTL)/float64(r.shortestTTL), r.Rand.Float64())
	return pick(r, r.between(r.shortestTTL, 2*r.shortestTTL), time.Duration(evenInScale).Truncate(ms), pb.MaxTTL)
}

// awaited reports whether the run lasts for long enough to see the shard's lease run out, and if so its ttl.
func (r *run) awaited(shard string) (ttl time.Duration, ok bool) {
	ttl = r.Spec().Lease(shard).Ttl.AsDuration()
	return ttl, ttl <= r.longestAwaited
}

// longestTTL returns the longest ttl that the run waits for, of the leases that there are.
func (r *run) longestTTL() time.Duration {
	longest := r.shortestTTL
	for _, shard := range r.allShards() {
		if ttl, ok := r.awaited(shard); ok {
			longest = max(longest, ttl)
		}
	}
	return longest
}

// watchExpiries requires each lease of the callers, who have stopped, to end within its own ttl, whatever other
// leases its node has and whoever has led meanwhile. It returns when the last is due.
func (r *run) watchExpiries() (lastDue world.Time) {
	for _, shard := range r.allShards() {
		lease := r.Spec().Lease(shard)
		ttl, ok := r.awaited(shard)
		if !ok || !slices.ContainsFunc(r.callers, func(c *caller) bool { return c.name == lease.Holder }) {
			continue
		}
		lastDue = max(lastDue, r.Now()+ttl+vacancySlack)
		r.After(ttl+vacancySlack, func() {
			if r.Spec().Lease(shard).Token == lease.Token {
				r.Violate(expires, "{%v} has lasted for %v since the cluster was whole", lease, ttl+vacancySlack)
			}
		})
	}
	return lastDue
}

// watchOrphans requires each lease of the fleet to be acted on or to end within its ttl, although heartbeats keep it.
// It returns when the last is due.
func (r *run) watchOrphans() (lastDue world.Time) {
	for _, shard := range r.allShards() {
		lease := r.Spec().Lease(shard)
		ttl, ok := r.awaited(shard)
		if !ok || !slices.ContainsFunc(r.fleet, func(n *world.Node) bool { return n.Name == lease.Holder }) {
			continue
		}
		orphaned := func() bool {
			return !r.actedOn(lease.Token) && r.Spec().Lease(shard).Token == lease.Token
		}
		due := r.Now() + ttl + vacancySlack
		var look func()
		look = func() {
			switch {
			case !orphaned():
			case r.Now() < due:
				r.After(min(100*ms, due-r.Now()), look)
			default:
				r.Violate(claimed, "{%v} has been unused for %v since the cluster was whole", lease, ttl+vacancySlack)
			}
		}
		if orphaned() {
			lastDue = max(lastDue, due)
			look()
		}
	}
	return lastDue
}

// actedOn asks every process, since of two with one name the earlier may have registered last.
func (r *run) actedOn(token uint64) bool {
	return slices.ContainsFunc(r.Nodes, func(n *world.Node) bool {
		return slices.ContainsFunc(n.Acting(), func(t world.Tenure) bool { return t.Token == token })
	})
}
