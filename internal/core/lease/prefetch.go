package lease

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A storm touches millions of shards, in no order, so nearly all of its time would go on cache misses. One costs about 200 ns. But a
// processor can wait for twenty at once, if they are close together in the program and do not depend on each other. So before a batch
// of shards is worked on, short loops read a word of every cache line that the work will need. None of them changes anything that matters.

// Cached is about how many shards the processor's own cache holds, with what goes with each.
const Cached = 8 * Batch

// fetching spares each entry its allocations.
type fetching struct {
	shards, nodes []string
	ids           []ShardID
}

// PrefetchTouched fetches at most a Batch.
func (x *shardIndex) PrefetchTouched(batch []Touch) {
	var ids [Batch]ShardID
	for i, touch := range batch {
		ids[i] = touch.Shard
	}
	x.Prefetch(ids[:len(batch)])
}

// Prefetch fetches some shards whole.
func (x *shardIndex) Prefetch(ids []ShardID) {
	sum := 0
	for _, id := range ids {
		s := x.Shard(id)
		sum += len(s.Name) + int(s.request) + int(s.LastHolder)
	}
	x.prefetched = sum
}

// prefetchGrants fetches only what says when the leases end.
func (x *shardIndex) prefetchGrants(ids []ShardID) {
	sum := 0
	for _, id := range ids {
		sum += int(x.Shard(id).Token)
	}
	x.prefetched = sum
}

// PrefetchNames fetches the bytes of their names.
func (x *shardIndex) PrefetchNames(ids []ShardID) {
	sum := 0
	for _, id := range ids {
		if name := x.Shard(id).Name; name != "" {
			sum += int(name[0]) + int(name[len(name)-1])
		}
	}
	x.prefetched = sum
}

// prefetchNodes fetches what a grant or a renewal needs of each of some nodes, a step at a time.
func (t *Table) prefetchNodes(names []string) {
	t.fetching.ids = t.nodeIDs.Likely(names, t.fetching.ids)
	ids, sum := slices.DeleteFunc(t.fetching.ids, func(id ShardID) bool { return id == 0 }), 0
	for _, id := range ids {
		n := t.nodes[id]
		sum += int(n.ID) + n.usable + int(n.kept+n.horizon.renewable) + len(n.Reach.Within) + int(n.GrantedAt) + int(t.glances[id].Held)
	}
	for _, id := range ids {
		n := t.nodes[id]
		if sum += int(n.Incarnation) + int(n.SuspectRemainingNs+n.RemindedRemainingNs) + int(n.SpentAcquire); len(n.Held) > 0 {
			sum += int(n.Held[len(n.Held)-1])
		}
	}
	for _, id := range ids {
		if name := t.nodes[id].Name; name != "" {
			sum += int(name[0])
		}
	}
	t.prefetched = sum
}

// PrefetchTokens fetches what it takes to give out the next so many.
func (t *Table) PrefetchTokens(count int) { t.tokens.PrefetchNext(t.Revision(), count) }

// PrefetchCommands fetches the shards and the nodes of the puts among some commands, and the nodes of the accepts and the expiries.
func (t *Table) PrefetchCommands(commands []*wire.Command) {
	shards, nodes := t.fetching.shards[:0], t.fetching.nodes[:0]
	for _, cmd := range commands {
		if put := cmd.GetCall().GetPut(); put != nil {
			shards = append(shards, put.Shard)
			t.prefetched += len(put.Key) + int(put.RequestId)
		} else if node := cmp.Or(cmd.GetCall().GetAccept().GetNode(), cmd.GetExpire().GetNode()); node != "" {
			nodes = append(nodes, node)
		}
	}
	t.prefetchNodes(nodes)
	if len(shards) >= 4 {
		for _, id := range t.ShardsNamed(shards) {
			if n := t.nodes[t.Shard(id).Holder]; n != nil {
				t.prefetched += int(n.Incarnation+n.LastStand) + len(n.Name)
			}
		}
	}
	clear(shards)
	clear(nodes)
	t.fetching.shards, t.fetching.nodes = shards, nodes
}

// RenewalsAtOnce is the most that PrefetchRenewals takes.
const RenewalsAtOnce = 16

// PrefetchRenewals fetches the node of each call, and the first lease that a heartbeat names.
func (t *Table) PrefetchRenewals(calls []*pb.Call) {
	var nodes [RenewalsAtOnce]string
	var tokens [RenewalsAtOnce]uint64
	named := tokens[:0]
	for i, c := range calls {
		nodes[i] = cmp.Or(c.GetHeartbeat().GetNode(), c.GetRenew().GetNode())
		if all := c.GetHeartbeat().GetTokens(); len(all) > 0 {
			named = append(named, all[0])
		}
	}
	t.prefetchNodes(nodes[:len(calls)])
	t.Prefetch(t.tokens.Shards(named, t.fetching.ids))
}

// PrefetchCandidates fetches the shards, and the Glance of each candidate of those that are vacant. It appends the candidates to nodes.
func (t *Table) PrefetchCandidates(ids []ShardID, nodes []NodeID) []NodeID {
	t.Prefetch(ids)
	for _, id := range ids {
		if s := t.Shard(id); s.Token == 0 {
			for _, c := range s.Candidates {
				nodes = append(nodes, c.Node)
			}
		}
	}
	sum := 0
	for _, id := range nodes {
		sum += int(t.glances[id].Held)
	}
	t.prefetched = sum
	return nodes
}

// PrefetchRecords fetches what LoadShard will need for each of a batch: the slot for its name, its token's run, and its holder.
func (t *Table) PrefetchRecords(batch []wire.Shard) {
	var shards, holders [Batch]string
	var tokens [Batch]uint64
	for i := range batch {
		shards[i], holders[i], tokens[i] = batch[i].Name, batch[i].Holder, batch[i].Token
	}
	t.fetching.ids = t.names.Likely(shards[:len(batch)], t.fetching.ids)
	t.tokens.Shards(tokens[:len(batch)], t.fetching.ids)
	t.prefetchNodes(holders[:len(batch)])
}
