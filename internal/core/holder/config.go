package holder

import (
	"cmp"
	"fmt"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/holder/heartbeats"
	"tenure/internal/core/holder/leases"
	"tenure/internal/core/holder/routing"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

const (
	// DefaultTTL is that of a Config which has none.
	DefaultTTL = 10 * time.Second
	// The leader suspects a node after two heartbeats, and a change of leader before that starts its ttl again. So
	// by default heartbeats come this many times in a ttl, or every timing.NodeHeartbeat if that is more often.
	heartbeatsPerTTL = 5
)

// Config is the deciding part of client.Config, which documents the fields that they share.
type Config struct {
	Name, Address, Zone string

	Servers   []string
	ClusterID string
	Known     *pb.Configuration // The last one saved, if any...
	Stamp     []byte            // ...and the stamp that was saved with it.
	// Positions means that canvasses go to the caller. Otherwise the Node bids zero by itself.
	Positions  bool
	Generation uint64
	NameLock   uint64 // See the field of pb.RegisterRequest.
	// A Berth turns the failsafe on, and needs a PeerAddress, at which other nodes reach this one. The berth is the node's identity as a
	// sponsor: a random number, from a file that the process has locked before New, and keeps locked until the Node has ended. No two Nodes
	// may have it at once.
	Berth       uint64
	PeerAddress string

	TTL, Margin       time.Duration
	MinTTL            time.Duration // As in replica.Options.
	HeartbeatInterval time.Duration
	RenewInterval     time.Duration
	CallTimeout       time.Duration
	RenewBatch        int
	RenewPhase        func(shard string) time.Duration
}

func (c *Config) complete() error {
	c.TTL = cmp.Or(c.TTL, DefaultTTL)
	c.MinTTL = cmp.Or(c.MinTTL, pb.MinTTL)
	c.CallTimeout = cmp.Or(c.CallTimeout, max(c.TTL, DefaultTTL))
	c.RenewInterval = cmp.Or(c.RenewInterval, (c.TTL-c.Margin)/3)
	c.HeartbeatInterval = cmp.Or(c.HeartbeatInterval, min(timing.NodeHeartbeat, (c.TTL-c.Margin)/heartbeatsPerTTL))
	if c.RenewPhase == nil {
		c.RenewInterval = c.HeartbeatInterval
	}
	switch {
	case c.TTL < c.MinTTL || c.TTL > pb.MaxTTL:
		return fmt.Errorf("the ttl is %v; it must be from %v to %v", c.TTL, c.MinTTL, pb.MaxTTL)
	case c.Margin < 0 || c.RenewInterval <= 0 || c.Margin+c.RenewInterval >= mono.AtMost(c.TTL):
		return fmt.Errorf("a margin of %v and a renewal every %v do not fit in a ttl of %v", c.Margin, c.RenewInterval, c.TTL)
	case c.HeartbeatInterval <= 0:
		return fmt.Errorf("the heartbeat interval is %v", c.HeartbeatInterval)
	case c.CallTimeout < 0:
		return fmt.Errorf("the timeout for calls is %v", c.CallTimeout)
	case c.RenewBatch < 0:
		return fmt.Errorf("the renewal batch is %d", c.RenewBatch)
	}
	return nil
}

// Check refuses what New would.
func (c Config) Check() error { return c.complete() }

func (c *Config) terms() leases.Terms {
	return leases.Terms{TTL: c.TTL, Margin: c.Margin, RenewInterval: c.RenewInterval, RenewPhase: c.RenewPhase}
}

func (c *Config) calls() calls.Config {
	return calls.Config{Stamp: c.Stamp, Node: c.Name, Timeout: c.TTL, CallerTimeout: c.CallTimeout, RenewBatch: c.RenewBatch}
}

func (c *Config) heartbeats() heartbeats.Config {
	return heartbeats.Config{
		Interval: c.HeartbeatInterval, RenewInterval: c.RenewInterval, TTL: c.TTL,
		RenewBatch: c.RenewBatch, KeepAll: c.RenewPhase == nil,
	}
}

func (c *Config) routing(lot uint64) routing.Config {
	return routing.Config{Servers: c.Servers, ClusterID: c.ClusterID, Known: c.Known, LeaseLasts: c.TTL - c.Margin, Lot: lot}
}
