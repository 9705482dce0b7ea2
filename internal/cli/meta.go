package cli

import (
	"context"
	"fmt"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

type metaCommands struct {
	Get    metaGet    `cmd:"" help:"Write a key's value, exactly as it is stored."`
	List   metaList   `cmd:"" help:"List a shard's keys."`
	Shards metaShards `cmd:"" help:"List the shards that have metadata, even those that no node stands for any more."`
	Delete metaDelete `cmd:"" help:"Delete keys of a shard to make room, whoever holds it."`
}

// hasKeys reports whether any key of the shard begins with prefix.
func hasKeys(ctx context.Context, o *operator.Operator, shard, prefix string) (bool, error) {
	page, err := o.Meta.List(ctx, &pb.ListMetaRequest{Shard: shard, Prefix: prefix, Limit: 1})
	return len(page.GetItems()) > 0, err
}

type metaGet struct {
	Shard string `arg:""`
	Key   string `arg:""`
}

func (c *metaGet) Run(ctx context.Context, p *program, o *operator.Operator) error {
	item, err := o.Meta.Get(ctx, &pb.GetMetaRequest{Shard: c.Shard, Key: c.Key})
	if err != nil {
		return err
	}
	if p.JSON {
		return p.print(item)
	}
	return p.printValue(item.Value)
}

type metaList struct {
	Shard string `arg:""`
	prefixFlag
}

// shownBytes is how much of a value fits in a table.
const shownBytes = 48

func (c *metaList) Run(ctx context.Context, p *program, o *operator.Operator) error {
	items, err := allPages((*pb.ListMetaResponse).GetItems, func(after string) (*pb.ListMetaResponse, error) {
		return o.Meta.List(ctx, &pb.ListMetaRequest{Shard: c.Shard, Prefix: c.Prefix, After: after})
	})
	if err != nil {
		return err
	}
	t := newTable("KEY", "REVISION", "BYTES", "VALUE")
	for _, item := range items {
		// Both are quoted, since either may hold anything, a terminal's control codes included.
		value := fmt.Sprintf("%q", item.Value[:min(len(item.Value), shownBytes)])
		if len(item.Value) > shownBytes {
			value += "..."
		}
		t.add(fmt.Sprintf("%q", item.Key), item.Revision, len(item.Value), value)
	}
	return p.print(&pb.ListMetaResponse{Items: items}, t)
}
