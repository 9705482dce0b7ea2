package turnover

import (
	"context"
	"errors"
	"fmt"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

const (
	// Harrowgate's shards have this many keys. The first shard has as many as a thousand of those.
	keysEach, keysOfFirst = 65, 65_000
	fillsOpen             = 2048
)

func fullShard(n int) string { return fmt.Sprintf("full-%08d", n) }

// Fill has the bystanders write metadata to so many shards, and release them.
func (l *Load) Fill(ctx context.Context, shards int) error {
	err := l.fill(ctx, 0, keysOfFirst, fillsOpen/bystanders)
	if err != nil {
		return err
	}
	return Wave{1, shards}.each(ctx, fillsOpen, 1, func(ctx context.Context, one Wave) error { return l.fill(ctx, one.First, keysEach, 1) })
}

func (l *Load) fill(ctx context.Context, shard, keys, open int) error {
	lease, err := l.nodes[shard%len(l.nodes)].Acquire(ctx, fullShard(shard))
	if err != nil {
		return err
	}
	err = Wave{0, keys}.each(ctx, open, 1, func(ctx context.Context, key Wave) error {
		for {
			if _, err := lease.Put(ctx, fmt.Sprint("key-", key.First), make([]byte, valueBytes)); !errors.Is(err, client.ErrOverloaded) {
				return err
			}
		}
	})
	return errors.Join(err, lease.Release(ctx))
}

// Empty retires the shards that were filled, as fast as the cluster will.
func (l *Load) Empty(ctx context.Context, shards int) error {
	return Wave{0, shards}.each(ctx, retirementsOpen, pb.MaxRetired, func(ctx context.Context, some Wave) error {
		retire := &pb.RetireRequest{}
		for n := some.First; n < some.End; n++ {
			retire.Shards = append(retire.Shards, fullShard(n))
		}
		return l.insist(ctx, some.First, retire)
	})
}
