package fleet

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/replication"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

// followEvery is how often a node that gives bare numbers looks for replicas that have begun to follow a new holder.
const followEvery = time.Second

// openReplicas returns nil if the nodes have no positions.
func (c Config) openReplicas(rig *system.Rig) (*replication.Table, error) {
	if rig.Plan.Positions == workload.NoPositions {
		return nil, nil
	}
	return replication.Open(rig.Plan, filepath.Join(c.Settings.Dir, "replicas"))
}

// Position declines a vacancy for as long as the node shuns the shard. The node is the furthest replica just after a handover,
// and would win the shard back if it declined only once.
func (n *node) Position(shard int32, vacant bool) (epoch, offset uint64, ok bool) {
	now, timed := n.Now(), n.crew.timed.Load()
	if vacant && !timed && !n.first(shard) {
		return 0, 0, false
	}
	p, epoch := n.crew.replicas.Read(n.number, shard, now)
	if !timed {
		return epoch, uint64(p.Offset), true
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	op := history.Op{Kind: history.Reading, Node: n.number, Shard: shard, Token: epoch, Value: history.Value(p.Offset)}
	h := n.handed[shard]
	shuns := now < h.until
	// After a final position, the system does not say that the shard is vacant, so that standbys go on receiving.
	if vacant || shuns && !h.releasing && n.crew.replicas.Latest(shard) == h.reign {
		op.Kind = history.Canvass
		if shuns || n.crew.leaving.Load() {
			op.Flags = history.Withheld
		}
	} else if h.token == epoch {
		op.Flags = history.Final
	}
	n.Journal().AddNews(now, op)
	return epoch, uint64(p.Offset), op.Flags != history.Withheld
}

// lead has the node's replica write until the given time, and promotes it first if it has not been. The caller has the lock.
func (n *node) lead(l system.Lease, until history.Time) replication.Reign {
	replicas, h := n.crew.replicas, n.held[l.Shard]
	if replicas == nil {
		return 0
	}
	if h.token == l.Token && h.reign != 0 {
		replicas.Hold(h.reign, until)
		return h.reign
	}
	now := n.Now()
	if !n.lasts(until, now) || n.crew.leaving.Load() {
		return 0
	}
	p, promoted := replicas.Promote(n.number, l.Shard, l.Token, now, until)
	if promoted && (p.Had.Reign != 0 || p.Confirmed.Reign != 0 || n.crew.timed.Load()) { // The rest are first promotions, which can have lost nothing.
		n.Journal().AddNews(now, history.Op{Kind: history.Promotion, Node: n.number, Shard: l.Shard, Token: l.Token, Key: p.Reign, Holder: p.Had.Reign, Value: history.Value(p.Had.Offset)})
		n.Journal().AddNews(now, history.Op{Kind: history.Confirmation, Node: n.number, Shard: l.Shard, Key: p.Confirmed.Reign, Value: history.Value(p.Confirmed.Offset)})
	}
	return p.Reign
}

// demote ends the writes of a lease. The caller has the lock.
func (n *node) demote(h holding, planned bool) {
	if h.reign == 0 {
		return
	}
	if h.until == shared {
		h.until = n.kept
	}
	n.crew.replicas.Hold(h.reign, min(h.until, n.Now()))
	if planned {
		n.crew.replicas.Release(h.reign)
	}
}

// stopWriting is for a node that is about to close, and so to give its last positions.
func (n *node) stopWriting() {
	for _, l := range n.leases() {
		n.drop(l, true, 0)
	}
}

// setQuorums gives a quorum to each of the shards, which the node holds. It outlasts a lapse, which the report will show.
func (n *node) setQuorums(ctx context.Context, shards []int32) (err error) {
	<-n.crew.quorums
	n.crew.quorumTurns <- struct{}{}
	defer func() { <-n.crew.quorumTurns }()
	leases := make([]system.Lease, len(shards))
	for range loadTries {
		for i, shard := range shards {
			leases[i] = n.awaitLease(ctx, shard)
		}
		if err = n.driver.(system.Replicated).SetQuorums(ctx, leases); err == nil {
			n.crew.quorate.Add(int64(len(shards)))
			return nil
		}
	}
	return fmt.Errorf("set quorums: %w", err)
}

// sayWhomItFollows tells the system of each new holder that one of the node's replicas has begun to follow, until ctx ends.
func (n *node) sayWhomItFollows(ctx context.Context, restarted bool) {
	said, replicas := make([]replication.Reign, len(n.shards)), n.crew.replicas
	if !restarted {
		<-n.crew.scheduled
		for i, shard := range n.shards {
			said[i] = replicas.Latest(shard)
		}
	}
	clock.Every(ctx, followEvery, func() bool {
		var followed []system.Lease
		saying := slices.Clone(said)
		for i, shard := range n.shards {
			latest := replicas.Latest(shard)
			if latest == said[i] {
				continue
			}
			if p, token := replicas.Read(n.number, shard, n.Now()); p.Reign == latest {
				saying[i] = latest
				if n.token(shard, n.Now()) == 0 {
					followed = append(followed, system.Lease{Shard: shard, Token: token})
				}
			}
		}
		if n.driver.(system.Replicated).Follows(ctx, followed) == nil {
			said = saying
		}
		return true
	})
}
