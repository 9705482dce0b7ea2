package state

import (
	"bytes"
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/keyspace"
)

const (
	recordOverhead = 16 // About what a store spends on a record beside its key and value.
	largestShown   = 5
)

// Growth is the most that a call can add to what Count finds. Only metadata and the keyspace count here, since nothing else is ever
// refused for want of room. The next count finds the rest.
func Growth(c *pb.Call) int64 {
	put := c.GetPut()
	if put == nil {
		return keyspace.Growth(c.GetKeyspace())
	}
	const separator, revision = 1, 8
	return int64(recordOverhead + len(metaPrefix) + len(put.Shard) + separator + len(put.Key) + revision + len(put.Value))
}

// Count measures a state, given a scan of every key, in order, with the size of its value.
func Count(scan func(visit func(key []byte, size int)) error) (*pb.Usage, error) {
	var c census
	err := scan(c.add)
	c.endShard()
	return &pb.Usage{Bytes: c.bytes, Largest: c.largest, KeyspaceBytes: c.keyspaceBytes}, err
}

type census struct {
	bytes, keyspaceBytes int64
	largest              []*pb.Usage_Shard

	shard      []byte
	shardBytes int64
}

func (c *census) add(key []byte, size int) {
	if keyspace.IsTransient(key) {
		return
	}
	weight := int64(recordOverhead + len(key) + size)
	c.bytes += weight
	if inKeyspace(key) {
		c.keyspaceBytes += weight
	}
	if !isMetadata(key) {
		return
	}
	if shard, _, _ := bytes.Cut(key[len(metaPrefix):], []byte{0}); !bytes.Equal(shard, c.shard) {
		c.endShard()
		c.shard = append(c.shard[:0], shard...)
	}
	c.shardBytes += weight
}

func (c *census) endShard() {
	var least int64
	if len(c.largest) == largestShown {
		least = c.largest[largestShown-1].Bytes
	}
	if c.shardBytes > least {
		c.largest = append(c.largest, &pb.Usage_Shard{Name: string(c.shard), Bytes: c.shardBytes})
		slices.SortStableFunc(c.largest, func(a, b *pb.Usage_Shard) int { return cmp.Compare(b.Bytes, a.Bytes) })
		c.largest = c.largest[:min(len(c.largest), largestShown)]
	}
	c.shardBytes = 0
}
