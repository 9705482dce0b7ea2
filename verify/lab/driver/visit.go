package driver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
	"tenure/internal/network/certs"
)

const (
	visitorShards = 10
	// A visit takes two or three ttls. This allows for the longest, and for an outage.
	visitPatience = 5 * pb.MaxTTL
	retryEvery    = time.Second
)

// Visit has every other visitor leave in good order, and the rest vanish. An operator then clears up after both.
func (t *tenure) Visit(ctx context.Context, number int32) error {
	ctx, cancel := context.WithTimeout(ctx, visitPatience)
	defer cancel()
	self := name("visitor-", number)
	var shards []string
	for i := range visitorShards {
		shards = append(shards, fmt.Sprint(self, "/", i))
	}
	if err := t.lead(ctx, self, shards, number%2 == 0); err != nil {
		return err
	}
	o, err := t.operator()
	if err != nil {
		return err
	}
	err = retry(ctx, "retire its shards", func() error {
		_, err := o.Leases.Retire(ctx, &pb.RetireRequest{Shards: shards})
		return err
	})
	if err != nil {
		return err
	}
	return retry(ctx, "forget it", func() error {
		_, err := o.Nodes.Forget(ctx, &pb.ForgetRequest{Node: self})
		if errors.Is(err, client.ErrNotFound) { // An earlier try took effect, and its answer was lost.
			return nil
		}
		return err
	})
}

// lead returns once the node has been granted each shard, has written to it, and has left.
func (t *tenure) lead(ctx context.Context, self string, shards []string, orderly bool) error {
	security, err := t.clientTLS(certs.Node, self)
	if err != nil {
		return err
	}
	defer os.RemoveAll(t.certificateDir(certs.Node, self))
	written := make(chan string)
	node, err := client.Join(ctx, client.Config{
		Cluster: t.fromOutside(security), Name: self, TTL: t.Workload.LeaseTTL, Margin: client.NoMargin,
		OnLease: func(l *client.Lease) {
			if retry(l.Context(), "write", func() error { _, err := l.Put(l.Context(), "key", make([]byte, 256)); return err }) == nil {
				select {
				case written <- l.Shard():
				case <-l.Context().Done():
				}
			}
			<-l.Context().Done()
		},
	})
	if err != nil {
		return err
	}
	defer node.Drop()
	var candidacies []client.Candidacy
	for _, shard := range shards {
		candidacies = append(candidacies, client.Candidacy{Shard: shard})
	}
	if err := node.Stand(ctx, candidacies...); err != nil {
		return err
	}
	for led := map[string]bool{}; len(led) < len(shards); {
		select {
		case shard := <-written:
			led[shard] = true
		case <-ctx.Done():
			return fmt.Errorf("it has led only %d of its shards", len(led))
		}
	}
	if orderly {
		return node.Close(ctx)
	}
	return nil
}

func (t *tenure) fromOutside(security *tls.Config) client.Cluster {
	return client.Cluster{Servers: t.Voters, Discovery: t.discovery, TLS: security, Log: slog.New(slog.DiscardHandler)}
}

// dialOperator is called once, and its connections last as long as the process.
func (t *tenure) dialOperator() (*operator.Operator, error) {
	security, err := t.operatorTLS()
	if err != nil {
		return nil, err
	}
	return operator.Dial(t.fromOutside(security), foundPatience)
}

func retry(ctx context.Context, what string, try func() error) error {
	for err := try(); err != nil; err = try() {
		if operator.Pause(ctx, retryEvery) != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
	}
	return nil
}
