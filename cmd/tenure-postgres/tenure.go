//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// tenureFlags say where the database's shard is.
type tenureFlags struct {
	Shard     string   `env:"SHARD" default:"postgres" help:"The name of the lease. Each database needs its own."`
	Servers   []string `env:"TENURE_SERVERS" placeholder:"ADDR" help:"Tenure's servers."`
	Discovery string   `env:"TENURE_DISCOVERY" placeholder:"SOURCE" help:"Where to look if none answers: dns:HOST:PORT, srv:NAME, file:PATH or a URL."`
	Certs     string   `env:"TENURE_CERTS" type:"path" placeholder:"DIR" help:"A directory from 'tenure certs'."`
	ClusterID string   `env:"TENURE_CLUSTER_ID" placeholder:"ID" help:"The only Tenure to talk to. Give it after a restore, which changes the id."`
}

// A coordinator is Tenure, as far as one shard and one node are concerned. Its tokens have the charter's base added.
type coordinator struct {
	cluster client.Cluster
	conn    *client.Conn
	leases  pb.LeaseServiceClient

	shard, name, address string
	base                 uint64
}

// dial talks only to the Tenure that a state file names, if it is given one.
func (f tenureFlags) dial(n *node, stateFile string) (_ *coordinator, err error) {
	c := &coordinator{shard: f.Shard, name: n.Name, address: n.Address}
	c.cluster = client.Cluster{Servers: f.Servers, Certs: f.Certs, ID: f.ClusterID, StateFile: stateFile}
	if f.Discovery != "" {
		if c.cluster.Discovery, err = client.ParseSource(f.Discovery); err != nil {
			return nil, err
		}
	} else if len(f.Servers) == 0 {
		return nil, errors.New("give Tenure's addresses as --servers, or where to find them as --discovery")
	}
	if c.conn, err = client.Dial(c.cluster); err != nil {
		return nil, err
	}
	c.leases = pb.NewLeaseServiceClient(c.conn)
	return c, nil
}

func (c *coordinator) close() { _ = c.conn.Close() } // Nothing is left to send.

// ledgerKey is among the shard's metadata.
const ledgerKey = "charter"

var errNoCharter = errors.New("there is no charter in Tenure")

func (c *coordinator) ledger(ctx context.Context) (l ledger, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	item, err := pb.NewMetaServiceClient(c.conn).Get(ctx, &pb.GetMetaRequest{Shard: c.shard, Key: ledgerKey})
	if errors.Is(err, client.ErrNotFound) {
		return l, fmt.Errorf("%w for shard %s", errNoCharter, c.shard)
	} else if err != nil {
		return l, fmt.Errorf("ask Tenure about shard %s: %w", c.shard, err)
	}
	l.revision = item.Revision
	return l, json.Unmarshal(item.Value, &l)
}

// confirm fails if the token's holder has been deposed. A watch may be late, and a disk may have lost its promises.
func (c *coordinator) confirm(ctx context.Context, token uint64) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if _, err := c.leases.Check(ctx, &pb.CheckRequest{Shard: c.shard, Token: token - c.base}); err != nil {
		return fmt.Errorf("confirm token %d: %w", token, err)
	}
	return nil
}

// node is nil if nobody has that name.
func (c *coordinator) node(ctx context.Context, name string) (*pb.ListNodesResponse_Node, error) {
	list, err := pb.NewNodeServiceClient(c.conn).List(ctx, &pb.ListNodesRequest{Prefix: name, Limit: 1})
	if err != nil || len(list.Nodes) == 0 || list.Nodes[0].Name != name {
		return nil, err
	}
	return list.Nodes[0], nil
}

// checkName fails while another machine runs under our name, as one of a second database might. To register would end it.
func (c *coordinator) checkName(ctx context.Context) error {
	other, err := c.node(ctx, c.name)
	if other.GetLive() && other.Address != c.address {
		return fmt.Errorf("the name %s is in use at %s", c.name, other.Address)
	}
	return err
}

// allLive reports whether Tenure hears from a node at each of the addresses.
func (c *coordinator) allLive(ctx context.Context, addresses []string) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	unheard := slices.Clone(addresses)
	for after := ""; ; {
		page, err := pb.NewNodeServiceClient(c.conn).List(ctx, &pb.ListNodesRequest{After: after})
		for _, node := range page.GetNodes() {
			unheard = slices.DeleteFunc(unheard, func(address string) bool { return node.Live && node.Address == address })
		}
		if after = page.GetNext(); err != nil || after == "" {
			return len(unheard) == 0
		}
	}
}

// write replaces the ledger, under the lease that this node's hold has.
func (c *coordinator) write(ctx context.Context, token uint64, l ledger) error {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	self, err := c.node(ctx, c.name)
	if err != nil {
		return err
	}
	text, err := json.Marshal(l)
	if err != nil {
		return err
	}
	_, err = pb.NewMetaServiceClient(c.conn).Put(ctx, &pb.PutRequest{Shard: c.shard, Token: token - c.base,
		Node: c.name, Incarnation: self.GetIncarnation(), Key: ledgerKey, Value: text})
	return err
}

// record writes a new charter's ledger, unless the one that it replaces has changed since it was read. Only a holder
// may write, so it takes the lease for a moment. It wins any canvass, but does not depose a holder.
func (c *coordinator) record(ctx context.Context, under func(token uint64) ledger) error {
	leases := make(chan *client.Lease, 1)
	self, err := client.Join(ctx, client.Config{
		Cluster: c.cluster, Name: c.name, Address: c.address, TTL: answerTime, Margin: client.NoMargin,
		Position: func(context.Context, string) (uint64, error) { return math.MaxUint64, nil },
		OnLease: func(l *client.Lease) {
			select {
			case leases <- l:
			default:
			}
		},
	})
	if err != nil {
		return err
	}
	defer self.Close(ctx) // If this fails, the lease runs out.
	if err := self.Stand(ctx, client.Candidacy{Shard: c.shard}); err != nil {
		return err
	}
	select {
	case lease := <-leases:
		l := under(lease.Token())
		text, err := json.Marshal(l)
		if err == nil {
			_, err = lease.Put(ctx, ledgerKey, text, client.IfRevision(l.revision))
		}
		return err
	case <-ctx.Done():
		return fmt.Errorf("another node keeps the lease of shard %s: stop tenure-postgres on the other two", c.shard)
	}
}

// watch yields the holder whenever that changes, and nobody when the shard falls vacant.
func (c *coordinator) watch(ctx context.Context, holders chan<- primary) {
	tell := func(l *pb.Lease) {
		if l.GetShard() != c.shard {
			return
		}
		select {
		case holders <- primary{name: l.Holder, address: l.Address, token: l.Token + c.base}:
		case <-ctx.Done():
		}
	}
	_ = until(ctx, func() (bool, error) { // Only ctx ends it.
		err := c.conn.Watch(ctx, c.shard, 0, func(news *pb.WatchResponse) error {
			for _, l := range news.Holders {
				tell(l)
			}
			for _, change := range news.Changes {
				tell(change.Lease)
			}
			return nil
		})
		if ctx.Err() == nil {
			slog.Warn("watching the lease afresh", "because", err)
		}
		return false, nil
	})
}

// adoptionEvery is how often a running node looks for a charter that replaces its own. No safety rests on it.
const adoptionEvery = 2 * time.Second

// hasReplaced reports whether this Tenure answers, and has a later adoption.
func (c *coordinator) hasReplaced(ctx context.Context, ours charter) (replaced, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, adoptionEvery)
	defer cancel()
	l, err := c.ledger(ctx)
	return err == nil && l.replaces(ours), err == nil
}

// forgetIfLost is for a node that has learned of an adoption. Its state files may name a Tenure that is gone.
func (f tenureFlags) forgetIfLost(ctx context.Context, n *node) error {
	known, err := f.dial(n, watchStateFile)
	if err != nil {
		return err
	}
	_, answered := known.hasReplaced(ctx, charter{})
	known.close()
	if answered || ctx.Err() != nil {
		return ctx.Err()
	}
	return remove(holdStateFile, watchStateFile)
}
