package driver

import (
	"context"
	"errors"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/certs"
	"tenure/verify/lab/system"
)

func (t *tenure) Follow(ctx context.Context, view system.View) error {
	security, err := t.clientTLS(certs.Reader, name(routerPrefix, view.Number()))
	if err != nil {
		return err
	}
	conn, err := client.Dial(client.Cluster{Servers: t.Voters, Discovery: t.discovery, TLS: security, Dialer: dialFrom(view.Address())})
	if err != nil {
		return err
	}
	defer conn.Close()
	planned := view.Plan().Router(int(view.Number()))
	prefix := string(appendDistrict(nil, t.Districts, planned.First, planned.Shards))
	see := func(l *pb.Lease) {
		if l.Holder == "" {
			l.Token = 0
		}
		view.Sees(system.Lease{Shard: number(shardPrefix, l.Shard), Token: l.Token}, number(nodePrefix, l.Holder))
	}
	for err = client.ErrRevisionGone; errors.Is(err, client.ErrRevisionGone); {
		view.Anew()
		err = conn.Watch(ctx, prefix, 0, func(m *pb.WatchResponse) error {
			for _, l := range m.Holders {
				see(l)
			}
			for _, change := range m.Changes {
				see(change.Lease)
			}
			view.Knows(m.Revision)
			return nil
		})
	}
	return err
}
