package peerlink

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tenure/internal/core/backpressure"
	"tenure/internal/process/mailbox"
)

// A link is a holder's way to one sponsor. It has one ask on its way at a time, and keeps only the newest of those that wait.
type link struct {
	port   *Port
	peer   Peer
	end    context.CancelFunc
	asked  mailbox.Bell
	newest atomic.Pointer[[]byte]

	// These belong to run.
	failures int
	answered time.Time // The last time that the peer did, or else when the link was made.
	warned   bool
}

// Keep has the Port stay connected to these peers, and to no others.
func (p *Port) Keep(peers []Peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := make(map[Peer]*link, len(peers))
	for _, peer := range peers {
		if p.links[peer] == nil {
			p.links[peer] = p.startLink(peer)
		}
		kept[peer] = p.links[peer]
	}
	for peer, l := range p.links {
		if kept[peer] == nil {
			l.end()
		}
	}
	p.links = kept
}

// Ask sends an ask to a peer that is kept. The caller must not change it afterwards.
func (p *Port) Ask(peer Peer, ask []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.links[peer]; l != nil {
		l.newest.Store(&ask)
		l.asked.Ring()
	}
}

func (p *Port) startLink(peer Peer) *link {
	ctx, end := context.WithCancel(p.life)
	l := &link{port: p, peer: peer, end: end, asked: mailbox.NewBell(), answered: time.Now()}
	go l.run(ctx)
	return l
}

// run dials again at once when there is an ask, so only a quiet link backs off.
func (l *link) run(ctx context.Context) {
	for ctx.Err() == nil {
		err := l.converse(ctx)
		if ctx.Err() == nil && l.failures > 0 && !l.warned && time.Since(l.answered) > l.port.options.Patience {
			l.warned = true
			l.port.options.Log.Warn("a sponsor does not answer, so its shards would stop in an outage of Tenure",
				"sponsor", l.peer.Node, "address", l.peer.Address, "error", err)
		}
		longest := backpressure.Backoff(backpressure.MinRetry, probeEvery, l.failures)
		l.failures++
		l.await(ctx, longest-rand.N(longest/2))
	}
}

// converse returns when the connection has failed. An ask that it has lost is left for the next, unless there is a newer.
func (l *link) converse(ctx context.Context) error {
	socket, err := l.port.options.Dial(ctx, l.peer.Address)
	if err != nil {
		return err
	}
	c, err := l.port.open(ctx, socket, tls.Client, l.peer.Node)
	if err != nil {
		return err
	}
	defer c.close()
	for ctx.Err() == nil {
		ask := l.newest.Swap(nil)
		if err := l.exchange(c, ask); err != nil {
			l.newest.CompareAndSwap(nil, ask)
			return err
		}
		if l.warned {
			l.port.options.Log.Info("the sponsor answers again", "sponsor", l.peer.Node)
		}
		l.failures, l.answered, l.warned = 0, time.Now(), false
		l.await(ctx, probeEvery)
	}
	return ctx.Err()
}

// exchange sends a probe if there is no ask.
func (l *link) exchange(c *conn, ask *[]byte) error {
	if ask == nil {
		ask = new([]byte)
	}
	c.allow(l.port.options.Patience)
	if err := c.write(*ask); err != nil {
		return err
	}
	promise, err := c.read()
	if err == nil && len(promise) > 0 {
		l.port.node.Promised(l.peer.Node, promise)
	}
	return err
}

// await returns when there is an ask, or after so long.
func (l *link) await(ctx context.Context, longest time.Duration) {
	select {
	case <-l.asked:
	case <-time.After(longest):
	case <-ctx.Done():
	}
}
