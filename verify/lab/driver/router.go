package driver

import (
	"context"
	"sync"

	"tenure/client"
	"tenure/internal/network/certs"
	"tenure/verify/lab/system"
)

func (t *tenure) Follow(ctx context.Context, view system.View) error {
	t.opening <- struct{}{}
	opened := sync.OnceFunc(func() { <-t.opening })
	defer opened()
	security, err := t.clientTLS(certs.Reader, name(routerPrefix, view.Number()))
	if err != nil {
		return err
	}
	planned := view.Plan().Router(int(view.Number()))
	conn, err := client.Dial(client.Cluster{
		Servers: t.Voters, Discovery: t.discovery, TLS: security, Dialer: t.dialsInTurn(t.dialer(view.Address()), redialing), SlowPulse: planned.SlowPulse,
	})
	if err != nil {
		return err
	}
	defer conn.Close()
	prefix := string(appendDistrict(nil, t.Districts, planned.First, planned.Shards))
	see := func(shard string, route client.Route) {
		if shard := number(shardPrefix, shard); view.Keeps(shard) {
			view.Sees(system.Lease{Shard: shard, Token: route.Token}, number(nodePrefix, route.Node))
		}
	}
	var listing bool
	return conn.Follow(ctx, prefix, func(u *client.Update) error {
		if u.Anew {
			opened()
			view.Anew()
			listing = true
		}
		if listing {
			t.listing.Lock()
			defer t.listing.Unlock()
			listing = u.Revision == 0
		}
		err := u.Each(see)
		if err == nil && u.Revision != 0 {
			view.Knows(u.Revision) // A grant's token is its revision.
		}
		return err
	})
}
