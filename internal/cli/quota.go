package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

type metaDelete struct {
	Shard  string `arg:""`
	Key    string `arg:"" optional:""`
	Prefix string `env:"TENURE_DELETE_PREFIX" help:"Delete every key that begins with this."`
	All    bool   `env:"TENURE_DELETE_ALL" help:"Delete every key of the shard."`
}

func (c *metaDelete) Run(ctx context.Context, p *program, o *operator.Operator) error {
	request := &pb.PurgeRequest{Shard: c.Shard, Key: c.Key + c.Prefix, Prefix: c.Key == ""}
	if c.Key != "" && c.Prefix != "" || c.All != (request.Key == "") {
		return errors.New("give one of KEY, --prefix and --all")
	}
	if err := c.findSome(ctx, o); err != nil {
		return fmt.Errorf("nothing is deleted: %w", err)
	}
	response, err := o.Meta.Purge(ctx, request)
	if err != nil {
		return err
	}
	return p.print(response, fmt.Sprintf("deleted, at revision %d", response.Revision))
}

// findSome fails for a mistyped name, which a purge would take as done already.
func (c *metaDelete) findSome(ctx context.Context, o *operator.Operator) error {
	if c.Key != "" {
		_, err := o.Meta.Get(ctx, &pb.GetMetaRequest{Shard: c.Shard, Key: c.Key})
		return err
	}
	if found, err := hasKeys(ctx, o, c.Shard, c.Prefix); found || err != nil {
		return err
	}
	return fmt.Errorf("shard %s has no such keys; see `tenure meta shards` and `tenure meta list`", c.Shard)
}

// nearQuota is the share of it from which the status names the largest shards, as TenureQuotaNear fires.
const nearQuota = 0.8

func quotaSummary(s *pb.StatusResponse) string {
	q := s.Quota
	if q.GetUsed() == nil {
		return ""
	}
	summary := fmt.Sprintf("%v of state, of a quota of %v, which is %s's\n", size(q.Used.Bytes), size(q.Bytes), q.SetBy)
	for _, p := range s.Progress {
		if p.Space.Short() {
			summary += fmt.Sprintf("the disk of %s has %v free, which is less than its reserve of %v\n", p.Name, size(p.Space.FreeBytes), size(p.Space.ReserveBytes))
		}
	}
	switch {
	case q.Used.Bytes >= q.Bytes:
		summary += "puts are refused: delete metadata with `tenure meta delete`, or restart the servers with a higher --quota\n"
	case q.DisksFull:
		summary += "puts are refused: make room on those disks, or delete metadata with `tenure meta delete`\n"
	case float64(q.Used.Bytes) < nearQuota*float64(q.Bytes):
		return summary
	}
	if q.Used.KeyspaceBytes >= q.Used.Bytes/100 && q.Used.KeyspaceBytes > 0 {
		summary += fmt.Sprintf("etcd's keys and leases have %v, which `etcdctl del` frees\n", size(q.Used.KeyspaceBytes))
	}
	var largest []string
	for _, shard := range q.Used.Largest {
		largest = append(largest, fmt.Sprintf("%s (%v)", shard.Name, size(shard.Bytes)))
	}
	if largest == nil {
		return summary
	}
	return summary + "the shards with the most metadata: " + strings.Join(largest, ", ") + "\n"
}
