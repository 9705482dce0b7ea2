package client

import (
	"context"
	"slices"
	"time"

	"tenure/internal/core/holder"
)

// A grant is a token that the core renews, and the Leases that have been made of it: one at first,
// and another each time that it resumes after a lapse.
//
// A release lets the next holder start at once, so there is one rule: a token is released only when every Lease made of it has no time
// [Lease.Remaining]. That is so of a Lease once its own user calls Release, or else once the margin has passed since it ended. Releasing
// one Lease says nothing of another with the same token. Nor does the return of OnLease, which may have passed the Lease on.
type grant struct {
	shard    string
	current  *Lease   // Nil if it has ended.
	stopping []*Lease // Those that have ended, and whose holders may still be acting.
	shared   bool     // The core renews current by Kept.
	// unclaimed means that the application has not been given the token, or will not hear that it has resumed.
	unclaimed bool
	// retired is nil until the token is to be released, after which no more Leases are made of it.
	// It is closed when the core lets the token go.
	retired chan struct{}
	// lastRead is closed when the last position has been read, or has hung. It is read once, however many are waiting to release the token.
	lastRead chan struct{}
	resumed  bool // current is not its first Lease.
	yielding bool // The cluster has asked for the token.
	// restarts counts those of the replica under this token. The choice of this node rests on the run before them.
	restarts int
}

// retire ends the grant's Lease, leaving its holder the margin, and returns the Leases that the
// release has to wait for.
func (g *grant) retire(cause error) []*Lease {
	if g.retired == nil {
		g.retired = make(chan struct{})
	}
	if g.current != nil {
		g.current.endWithMargin(cause)
	}
	g.endCurrent(cause)
	return slices.Clone(g.stopping)
}

func (g *grant) endCurrent(cause error) {
	if g.current != nil {
		g.current.end(cause)
		g.stopping = append(g.stopping, g.current)
		g.current = nil
	}
	g.stopping = slices.DeleteFunc(g.stopping, (*Lease).over)
}

func (l *Lease) over() bool { return l.Remaining() == 0 }

// awaitStopped returns nil once none of the Leases has time remaining, or once the Node has ended
// and can release nothing.
func (n *Node) awaitStopped(ctx context.Context, leases []*Lease) error {
	for _, l := range leases {
		for l.Remaining() > 0 {
			select {
			case <-time.After(l.Remaining()):
			case <-l.voided():
			case <-n.Done():
				return nil
			case <-ctx.Done():
				return whyEnded(ctx)
			}
		}
	}
	return nil
}

func (n *Node) changeLease(e LeaseEvent) {
	if e.Shared {
		n.kept.Store(int64(e.Deadline))
	}
	if e.Change == Kept {
		n.resumeStrays(e)
		return
	}
	token := holder.Token(e.Token)
	if e.Change == Granted {
		n.grants[token] = &grant{shard: e.Shard, unclaimed: true}
	}
	g := n.grants[token]
	if e.Change == Granted && n.closing {
		n.core.TellLast(token, holder.Reading{None: true}) // Nobody is given it.
	}
	switch e.Change {
	case Granted, Resumed:
		n.beginLease(g, e)
	case Renewed:
		n.extendLease(g, e)
	case Yield:
		g.yielding = true
		if g.current != nil {
			g.current.askToYield()
		}
	case Lapsed:
		g.endCurrent(ErrLapsed)
	case Released:
		n.voidGrant(token)
	case Lost: // If it has time left it has been revoked, and is waited out. So its holder may have the margin.
		g.retire(ErrStaleToken)
		n.lost = append(slices.DeleteFunc(n.lost, (*Lease).over), g.stopping...)
		n.forgetGrant(token)
	case Dropped: // Nothing is released, so each Lease keeps its deadline.
		g.endCurrent(n.core.Err())
		n.forgetGrant(token)
	}
}

func (n *Node) beginLease(g *grant, e LeaseEvent) {
	if n.closing || g.retired != nil {
		return
	}
	if g.restarts > 0 {
		n.forfeit(holder.Token(e.Token), g)
		return
	}
	g.shared, g.resumed = e.Shared, e.Change != Granted
	g.current = &Lease{node: n, shard: e.Shard, token: holder.Token(e.Token)}
	g.current.until.Store(untilAfter(e))
	switch {
	case e.Awaited:
	case n.cfg.OnLease == nil:
		g.unclaimed = true
		n.releaseUnlessClaimed(g)
	case n.cfg.Tuning.Inline:
		g.unclaimed = false
		n.cfg.OnLease(g.current)
	default:
		n.handle(g)
	}
}

// releaseUnlessClaimed lets a Lease that nobody has been given last only as long as it would without heartbeats,
// which would otherwise keep its shard unled for ever.
func (n *Node) releaseUnlessClaimed(g *grant) {
	l := g.current
	time.AfterFunc(l.Remaining(), func() {
		n.mu.Lock()
		forgotten := g.unclaimed && g.current == l
		if forgotten {
			g.retire(ErrReleased)
		}
		n.mu.Unlock()
		if forgotten && n.Err() == nil {
			go n.cfg.Cluster.log().Warn("releasing a lease that neither Acquire nor OnLease has taken", "node", n.cfg.Name, "shard", l.shard)
			_ = l.Release(context.Background()) // It goes on by itself.
		}
	})
}

func (n *Node) extendLease(g *grant, e LeaseEvent) {
	l := g.current
	g.shared = e.Shared
	if l == nil || l.extend(e) {
		return
	}
	// Held has seen the old deadline pass since the core read the clock.
	g.endCurrent(ErrLapsed)
	n.beginLease(g, e)
	if g.yielding && g.current != nil {
		g.current.askToYield()
	}
}

// resumeStrays makes new Leases of those that Held has ended although the core went on keeping them, which happens if
// a heartbeat's answer comes at the very deadline.
func (n *Node) resumeStrays(kept LeaseEvent) {
	if !n.strayed.Swap(false) {
		return
	}
	for token, g := range n.grants {
		if g.current != nil && g.shared {
			kept.Shard = g.current.shard
			kept.Token = uint64(token)
			n.extendLease(g, kept)
		}
	}
}

// voidGrant leaves no time to any Lease of a token, since its shard may now go to another node.
func (n *Node) voidGrant(token holder.Token) {
	g := n.grants[token]
	if g.current != nil {
		g.current.void(ErrReleased)
	}
	for _, l := range g.stopping {
		l.void(ErrReleased)
	}
	n.forgetGrant(token)
}

func (n *Node) forgetGrant(token holder.Token) {
	if retired := n.grants[token].retired; retired != nil {
		close(retired)
	}
	delete(n.grants, token)
}

// handle runs OnLease once the shard's previous call has returned, so that a demotion and the next
// promotion never overlap.
func (n *Node) handle(g *grant) {
	l := g.current
	previous := n.handlers[l.shard]
	if previous != nil {
		n.releaseUnlessClaimed(g)
	}
	returned := make(chan struct{})
	n.handlers[l.shard] = returned
	go func() {
		if previous != nil {
			<-previous
		}
		if n.claim(g, l) {
			n.lead(l)
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		close(returned)
		if n.handlers[l.shard] == returned {
			delete(n.handlers, l.shard)
		}
	}()
}

// claim reports whether a Lease is still there to be given to OnLease.
func (n *Node) claim(g *grant, l *Lease) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if g.restarts > 0 {
		n.forfeit(l.token, g)
	}
	if !l.Held() {
		return false
	}
	g.unclaimed = false
	return true
}

func (n *Node) lead(l *Lease) {
	if n.cfg.Margin != NoMargin {
		returned := make(chan struct{})
		defer close(returned)
		defer context.AfterFunc(l.Context(), func() { n.cfg.watchForOverrun(l, returned) })()
	}
	n.cfg.OnLease(l)
}
