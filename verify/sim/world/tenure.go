package world

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

const (
	oneHolder    = "one holder a shard"
	risingTokens = "rising tokens"
)

// A Tenure is a lease as its holder sees it.
type Tenure struct {
	Shard  string
	Token  uint64
	until  mono.Instant
	shared bool
}

// tenures checks something stronger than that two nodes never act at once: a node acts only while its
// token is the live one in the committed log. That fails as soon as a lease is ended too early, whether
// or not another node happens to be waiting for the shard.
type tenures struct {
	live      map[string]uint64  // By shard.
	granted   map[uint64]grant   // Every token so far.
	actors    map[string][]*Node // All that have ever acted on each shard.
	lastToken uint64
	databases []*Database
}

type grant struct {
	shard, holder string
	at            Time
}

// Grants counts the leases that have been granted.
func (t *tenures) Grants() int { return len(t.granted) }

// grantedBefore returns when a token's holder was last granted the same shard under a lower one, or zero.
func (t *tenures) grantedBefore(token uint64) (last Time) {
	later := t.granted[token]
	for lower, g := range t.granted {
		if lower < token && g.shard == later.shard && g.holder == later.holder {
			last = max(last, g.at)
		}
	}
	return last
}

// changeHolder takes a change of holder as it commits.
func (w *World) changeHolder(lease *pb.Lease, at *Server) {
	for _, n := range w.actors[lease.Shard] {
		if n.actsOn(lease.Shard) {
			w.Violate(oneHolder, "token %d of %s is ended while %s acts on it", w.live[lease.Shard], lease.Shard, n)
		}
	}
	if w.live[lease.Shard] = lease.Token; lease.Token == 0 {
		w.Logf("", "%s is vacant", lease.Shard)
		return
	}
	w.Logf("", "%s goes to %s with token %d", lease.Shard, lease.Holder, lease.Token)
	if lease.Token <= w.lastToken {
		w.Violate(risingTokens, "token %d of %s follows token %d", lease.Token, lease.Shard, w.lastToken)
	}
	w.lastToken, w.granted[lease.Token] = lease.Token, grant{lease.Shard, lease.Holder, w.now}
	w.checkChoice(lease, at)
	if w.OnGrant != nil {
		w.OnGrant(lease, at)
	}
}

// acts takes a node's beginning to act on a token, or going on for longer.
func (w *World) acts(n *Node, shard string, token uint64) {
	if w.live[shard] != token {
		w.Violate(oneHolder, "%s acts on token %d of %s, and the live one is %d", n, token, shard, w.live[shard])
	}
	if !slices.Contains(w.actors[shard], n) {
		w.actors[shard] = append(w.actors[shard], n)
	}
	for _, other := range w.actors[shard] {
		if other != n && other.actsOn(shard) {
			w.Violate(oneHolder, "%s and %s both act on %s", n, other, shard)
		}
	}
}

func (n *Node) actsOn(shard string) bool {
	return slices.ContainsFunc(n.acting, func(t Tenure) bool { return t.Shard == shard && t.until > n.Clock() })
}
