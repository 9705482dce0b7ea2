package mysql

import (
	"context"
	"errors"

	"tenure/client"
	"tenure/internal/database"
)

func (d *driver) Observe(ctx context.Context, quorum client.Quorum) (seen database.Observation, err error) {
	if seen.Shard, err = d.Shard(ctx); err == nil {
		seen.Data = database.Unled
	}
	if seen.Shard != "" {
		seen.Data = database.Led
	}
	if unsuitable := d.Verify(ctx, quorum); errors.Is(unsuitable, database.ErrUnsuitable) || err == nil {
		err = unsuitable
	}
	return seen, err
}

func (d *driver) PrepareRebuild(context.Context, database.Holder) ([]string, error) { return nil, nil }
