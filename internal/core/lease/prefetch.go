package lease

import (
	"cmp"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A storm touches millions of shards, in no order, so nearly all of its time would go on cache misses. One costs about 200 ns. But a
// processor can wait for twenty at once, if they are close together in the program and do not depend on each other. So before a batch
// of shards is worked on, short loops read a word of every cache line that the work will need. None of them changes anything that matters.

func (x *shardIndex) prefetchTouched(batch []Touch) {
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

// PrefetchFences fetches the shards and the nodes of the puts among some commands.
func (t *Table) PrefetchFences(commands []*wire.Command) {
	shards := t.fenced[:0]
	for _, cmd := range commands {
		if put := cmd.GetCall().GetPut(); put != nil {
			shards = append(shards, put.Shard)
			t.prefetched += len(put.Key) + int(put.RequestId)
		}
	}
	if len(shards) < 4 {
		return
	}
	for _, name := range shards {
		if name != "" {
			t.prefetched += int(name[0])
		}
	}
	ids := t.ShardsNamed(shards)
	for _, id := range ids {
		if n := t.nodes[t.Shard(id).Holder]; n != nil {
			t.prefetched += int(n.Incarnation+n.LastStand) + len(n.Name)
		}
	}
	clear(shards)
	t.fenced = shards
}

// RenewalsAtOnce is the most that PrefetchRenewals takes.
const RenewalsAtOnce = 16

// PrefetchRenewals fetches the node of each call, and the first lease that a heartbeat names.
func (t *Table) PrefetchRenewals(calls []*pb.Call) {
	var nodes [RenewalsAtOnce]*Node
	var shards [RenewalsAtOnce]ShardID
	for i, c := range calls {
		nodes[i] = t.NodeNamed(cmp.Or(c.GetHeartbeat().GetNode(), c.GetRenew().GetNode()))
	}
	for i, c := range calls {
		if tokens := c.GetHeartbeat().GetTokens(); len(tokens) > 0 {
			shards[i] = t.tokens.shard(Token(tokens[0]))
		}
	}
	t.Prefetch(shards[:len(calls)])
	for _, n := range nodes[:len(calls)] {
		if n != nil {
			t.prefetched += int(n.Incarnation) + int(n.SuspectRemainingNs) + int(n.tokenSum) + int(n.kept) + int(t.glances[n.ID].Held)
		}
	}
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
	var hashes [Batch]uint32
	var holders [Batch]*Node
	for i := range batch {
		hashes[i] = t.names.Hash(batch[i].Name)
		holders[i] = t.NodeNamed(batch[i].Holder)
	}
	t.names.Prefetch(hashes[:len(batch)])
	sum := 0
	for i := range batch {
		sum += int(t.tokens.shard(Token(batch[i].Token)))
	}
	for _, n := range holders {
		if n != nil {
			sum += len(n.Held) + n.usable + int(n.horizon.renewable)
		}
	}
	for _, n := range holders {
		if n != nil && len(n.Held) > 0 {
			sum += int(n.Held[len(n.Held)-1]) + len(n.Address) + int(n.SuspectRemainingNs+n.RemindedRemainingNs)
		}
	}
	t.prefetched = sum
}
