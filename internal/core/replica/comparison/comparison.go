// Package comparison finds a server whose state differs from the others', though it has applied the same log. That takes a bug, or
// damage that no checksum has caught.
//
// From time to time the leader's gossip names an entry and a key. Each server that comes to that entry has its host hash a slice of the
// stored state from that key on, off the loop, and gossips the digest. The next slice begins where that one ended, so in turn they cover
// the whole state. Nothing of this is logged, and a server that misses a round loses only that round. A state that was fetched counts
// against no other until it has been compared itself (copies.go), and no working voter gives way to it before then (review.go).
package comparison

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/applier"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

const (
	// A slice has SliceBytes, and one is hashed this often. So a state of 8 GB is covered in an hour and a half.
	defaultEvery = 5 * time.Second
	SliceBytes   = 8 << 20
	// A server that differed is replaced within seconds, so it is reported for this long, or nobody would notice.
	reportedFor = time.Hour
)

// Verdict begins the reason for which a server gives up a state that differs.
const Verdict = "its state differs from that of a majority"

// A Comparer is one server's part.
type Comparer struct {
	env   *effects.Env
	peers *peers.Table
	state *applier.Applier
	every time.Duration

	order *wire.DigestOrder // The latest that this server has made or heard.
	due   bool              // The host has yet to be asked for it.

	orderedAt mono.Instant
	lastIndex uint64 // That of the log at that time.
	review    review

	own   *wire.Digest
	ownAt mono.Instant
	next  string

	compared spans // The part of the state for which this server is a witness.
	disputed bool  // The rest has differed from a witness.

	differed map[string]mono.Instant // When each server's digest last differed from ours, by name.
}

// New takes zero for the default period.
func New(env *effects.Env, p *peers.Table, s *applier.Applier, every time.Duration, copied bool) *Comparer {
	c := &Comparer{env: env, peers: p, state: s, every: cmp.Or(every, defaultEvery), differed: map[string]mono.Instant{}}
	if !copied {
		c.compared = spans{everyKey}
	}
	return c
}

// Lead orders the next digest when that is due, but not during the term's first period, when a failover may be under way, unless for a review.
// While entries come it names one that has yet to be proposed, so that the order reaches every server before the entry does.
func (c *Comparer) Lead(termBegan mono.Instant, lastIndex uint64) {
	if !c.hurries(termBegan) && (c.Reviewing() || c.env.Since(max(c.orderedAt, termBegan)) < c.every) {
		return
	}
	order := &wire.DigestOrder{Index: lastIndex, From: []byte(c.next)}
	if lastIndex != c.lastIndex {
		order.Index++
	}
	c.orderedAt, c.lastIndex = c.env.Now, lastIndex
	c.Hear(order)
	c.peers.GossipNow()
}

// Hear takes a leader's order, or nil.
func (c *Comparer) Hear(order *wire.DigestOrder) {
	if order != nil && !proto.Equal(order, c.order) {
		c.order, c.due = order, true
	}
}

// Tell adds to gossip.
func (c *Comparer) Tell(g *wire.Gossip, inOffice bool) {
	g.Digest = c.own
	if inOffice {
		g.DigestOrder = c.order
	}
}

// Cut returns how many of the entries may share an update. The store can be seen only between updates.
func (c *Comparer) Cut(entries []*raftpb.Entry) int {
	if first := entries[0].GetIndex(); c.due && c.order.Index >= first {
		return int(min(uint64(len(entries)), c.order.Index-first+1))
	}
	return len(entries)
}

// Mark asks for the digest with the update that ends at the entry ordered.
func (c *Comparer) Mark(u *state.Update) {
	if c.due && u.Head.Applied.Index == c.order.Index {
		c.due = false
		u.Digest = c.order
	}
}

// Tick asks for the digest if the store is at rest at the entry ordered. It returns why this server's state must be given up, or "".
func (c *Comparer) Tick() (verdict string) {
	if c.due && c.state.StoredIndex() == c.order.Index && c.state.Applied.Index == c.order.Index {
		c.due = false
		c.env.Out.Digest = c.order
	}
	maps.DeleteFunc(c.differed, func(_ string, at mono.Instant) bool { return c.env.Since(at) > reportedFor })
	if c.own == nil {
		return ""
	}
	config := c.state.Members.Config()
	if !c.compared.cover(c.slice()) && c.seconded(config) {
		c.compared = c.compared.with(c.slice())
	}
	// The others must have heard our digest first, since it is they who will report it.
	if c.env.Since(c.ownAt) < 4*timing.Gossip {
		return ""
	}
	for _, s := range config.Servers {
		theirs := c.digestOf(s.Id)
		if theirs == nil || theirs.Sum == c.own.Sum {
			continue
		}
		if _, known := c.differed[s.Name]; !known {
			c.env.Note(slog.LevelError, "another server's state differs from this one's", "server", s.Name, "entry", theirs.Index, "from", fmt.Sprintf("%q", theirs.From))
		}
		c.differed[s.Name] = c.env.Now
		c.disputed = c.disputed || c.own.Copied && !theirs.Copied
		agrees := func(id uint64) bool { return testifies(c.digestOf(id), theirs.Sum) }
		if membership.IsQuorum(config, agrees) { // Two majorities meet, so one always stays.
			return fmt.Sprintf("%s at entry %d, in the records from %q on", Verdict, theirs.Index, theirs.From)
		}
	}
	return ""
}

// digestOf returns another server's digest if that is of the same slice and history as ours, and otherwise nil.
func (c *Comparer) digestOf(id uint64) *wire.Digest {
	if id == c.env.ID {
		return nil
	}
	d := c.peers.Get(id).Gossip.GetDigest()
	if d == nil || d.Index != c.own.Index || d.Version != c.own.Version || !bytes.Equal(d.History, c.own.History) || !bytes.Equal(d.From, c.own.From) {
		return nil
	}
	return d
}

// Digested takes what state.Digest has returned.
func (c *Comparer) Digested(d *wire.Digest, next string) {
	c.own, c.ownAt, c.next = d, c.env.Now, next
	d.Copied = !c.compared.cover(c.slice())
	d.Disputed = c.disputed && c.Copied()
}

// Differed returns the names of the servers whose states have lately differed from this one's. The Comparer may be nil.
func (c *Comparer) Differed() []string {
	if c == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(c.differed))
}
