package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

type etcdOpen struct {
	Prefixes []string `arg:"" optional:"" name:"prefix" help:"Which keys, as in /service/orders/. First stop every program that has used them since the backup."`
	All      bool     `env:"-" help:"Open every key."`
}

func (c *etcdOpen) Validate() error {
	switch {
	case slices.Contains(c.Prefixes, ""): // As from a shell variable that is not set.
		return errors.New("a prefix is empty; to open every key, give --all")
	case c.All == (len(c.Prefixes) > 0):
		return errors.New("give either some prefixes or --all")
	}
	return nil
}

func (c *etcdOpen) Run(ctx context.Context, p *program, o *operator.Operator) error {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	if !status.EtcdShut {
		return p.print(map[string]any{"opened": []string{}}, "no key is shut")
	}
	prefixes, text := c.Prefixes, fmt.Sprintf("opened the keys that begin with %q; `tenure etcd open --all` opens the rest", c.Prefixes)
	if c.All {
		prefixes, text = []string{""}, "opened every key"
	}
	for _, prefix := range prefixes {
		if _, err := o.Cluster.OpenEtcd(ctx, &pb.OpenEtcdRequest{Prefix: []byte(prefix), IfNoneSince: status.Revision}); err != nil {
			return fmt.Errorf("open %q: %w", prefix, err)
		}
	}
	return p.print(map[string]any{"opened": prefixes}, text)
}
