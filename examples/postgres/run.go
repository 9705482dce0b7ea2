//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// tendEvery is how often a node looks at its server when the lease has not changed. No failover waits for it.
const tendEvery = 500 * time.Millisecond

type runCommand struct {
	Shard       string        `env:"SHARD" default:"postgres" help:"The name of the lease. Each database needs its own."`
	TTL         time.Duration `env:"TENURE_TTL" default:"2s" help:"How long commits stop if the primary's machine dies."`
	PromoteTime time.Duration `env:"PROMOTE_TIME" default:"1m" help:"The longest that a standby takes to replay what it has received."`
	Tenure      coordinator   `embed:""`
}

// A coordinator is the way to Tenure.
type coordinator struct {
	Servers []string `env:"TENURE_SERVERS" required:"" help:"Tenure's servers."`
	// Certs gains mutual TLS with Tenure, at about 0.8 ms of a core for a handshake. It is off because it needs the operator's certificates.
	// Turn it on unless Tenure is on loopback. See journal/handshakes.md.
	Certs string `env:"TENURE_CERTS" help:"This node's directory from 'tenure certs'."`
}

// run ends when hold has, which gives up the lease first.
func (c *runCommand) run(ctx context.Context, n *node) error {
	if err := n.checkVersion(context.WithoutCancel(ctx)); err != nil {
		return err
	}
	ours, err := n.ownCharter(c.Shard)
	if err != nil {
		return err
	}
	conn, err := c.Tenure.dial()
	if err != nil {
		return err
	}
	defer conn.Close()
	c.connect(n, conn)
	// Until it has been admitted, the node hears of no holder and has no hold. So nothing else would end a primary that was left.
	if err := errors.Join(n.silence(ctx, killed, mayLead), ours.sign()); err != nil {
		return err
	}
	defer shareAddresses(ctx, ours.Members)()
	attest := func() error { return n.attest(context.Background()) }
	if err := exclusively(ctx, attest); err != nil {
		return err
	}
	_ = n.reload() // Our predecessor may have saved a role and died. There need be no server.

	running, stop := context.WithCancel(context.Background())
	holders := make(chan primary)
	var tending sync.WaitGroup
	tending.Go(func() { n.tend(running, holders) })
	tending.Go(func() { n.keepAttesting(running) })
	tending.Go(func() { n.watchCommits(running, max(patience, 3*c.TTL)) })
	if err = n.seekAdmission(ctx, conn, ours); err == nil {
		go c.watch(running, conn, holders)
		err = c.hold(ctx, n)
	}
	stop()
	tending.Wait()
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		err = nil
	}
	// With a last stamp, no copy from before the server's last acknowledgement can pass for the data.
	return errors.Join(err, n.haltWithin(context.Background(), patience), exclusively(context.Background(), attest))
}

func (c *runCommand) connect(n *node, conn *client.Conn) {
	way := detour{conn, c.Tenure}
	n.shard, n.leases, n.nodes, n.meta = c.Shard, pb.NewLeaseServiceClient(way), pb.NewNodeServiceClient(way), pb.NewMetaServiceClient(way)
}

func (c coordinator) dial() (_ *client.Conn, err error) {
	cluster := client.Cluster{Servers: c.Servers, StateFile: "watch.json"}
	// Discovery gains a way back when every known server has been replaced, which was not measured here. It is off because only the operator
	// has a source. Turn it on if a node may be away for a whole swap. See journal/rediscovery.md.
	if source := os.Getenv("TENURE_DISCOVERY"); source != "" { // hold reads it too.
		if cluster.Discovery, err = client.ParseSource(source); err != nil {
			return nil, fmt.Errorf("TENURE_DISCOVERY: %w", err)
		}
	}
	if c.Certs != "" {
		if cluster.TLS, err = client.LoadTLS(c.Certs); err != nil {
			return nil, err
		}
	}
	return client.Dial(cluster)
}

func (c *runCommand) hold(ctx context.Context, n *node) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	// A fifth of the ttl for a clean shutdown and a fifth for a kill leave the rest for renewing.
	hookTime := (c.TTL / 5).String()
	servers := strings.Join(c.Tenure.Servers, ",")
	args := []string{"hold", c.Shard, "--node", n.Name, "--address", n.Address, "--ttl", c.TTL.String(),
		"--servers", servers, "--certs", c.Tenure.Certs, "--state-file", "servers.json",
		"--promote-time", c.PromoteTime.String(), "--demote-time", hookTime, "--stop-time", hookTime, "--stop-is-final", "--check-time=6s", "--watch-standbys"}
	for _, hook := range []string{"position", "promote", "pids", "check", "monitor", "demote", "stop"} {
		args = append(args, "--"+hook, `exec "$TENURE_POSTGRES" `+hook)
	}
	args = append(args, "--ordered") // A position begins with the number of reigns that the replica has reached.
	cmd := exec.CommandContext(ctx, "tenure", args...)
	cmd.Env = append(os.Environ(), "TENURE_POSTGRES="+self, "TENURE_SERVERS="+servers, "TENURE_CERTS="+c.Tenure.Certs,
		"NODE="+n.Name, "NODE_DIR="+n.Dir, "ADDRESS="+n.Address, "PEERS="+strings.Join(n.Peers, ","), "PGBIN="+n.Bin)
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} // A node that cannot seal should not stand.
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd.Run()
}

// watch yields the holder whenever that changes, and nobody when the shard falls vacant.
func (c *runCommand) watch(ctx context.Context, conn *client.Conn, holders chan<- primary) {
	tell := func(l *pb.Lease) {
		if l.GetShard() != c.Shard {
			return
		}
		select {
		case holders <- primary{name: l.Holder, address: l.Address, token: l.Token}:
		case <-ctx.Done():
		}
	}
	var telling sync.Mutex
	var deliveries atomic.Int64
	var polling sync.WaitGroup
	defer polling.Wait()
	polling.Go(func() {
		every(ctx, answerTime, func() error {
			before := deliveries.Load()
			lease := detour{conn, c.Tenure}.relayedLease(ctx, c.Shard)
			telling.Lock()
			defer telling.Unlock()
			if deliveries.Load() == before { // Or it might replace later news, which the watch does not repeat.
				tell(lease)
			}
			return nil
		})
	})
	_ = until(ctx, func() (bool, error) { // Only ctx ends it.
		err := conn.Watch(ctx, c.Shard, 0, func(news *pb.WatchResponse) error {
			telling.Lock()
			defer telling.Unlock()
			deliveries.Add(1)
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

// tend keeps the node in step with the lease. Whatever it is doing for one holder is dropped for the next.
func (n *node) tend(ctx context.Context, holders <-chan primary) {
	var holder primary
	for ctx.Err() == nil {
		reign, end := context.WithCancel(ctx)
		var tending sync.WaitGroup
		tending.Go(func() { n.tendUnder(reign, holder) })
		next := holder
		for next == holder && ctx.Err() == nil {
			select {
			case next = <-holders:
			case <-ctx.Done():
			}
		}
		end()
		tending.Wait()
		holder = next
	}
}

func (n *node) tendUnder(ctx context.Context, holder primary) {
	// Any node of the fleet can take a lease, and a server can show any charter. So only the address says who is a member.
	if holder.name != "" && holder.address != n.Address && !slices.Contains(n.Peers, holder.address) {
		slog.Error("the holder is not a member, and is not followed. Stop it, and revoke its lease", "holder", holder.name, "address", holder.address)
	}
	var keeping sync.WaitGroup
	defer keeping.Wait()
	if holder.address == n.Address {
		keeping.Go(func() { every(ctx, answerTime, func() error { return n.restoreCharter(ctx, holder.token) }) })
	}
	every(ctx, tendEvery, func() error { return n.step(ctx, holder) })
}

func (n *node) step(ctx context.Context, holder primary) error {
	if slices.Contains(n.Peers, holder.address) {
		return exclusively(ctx, func() error { return n.follow(ctx, holder) })
	}
	if n.running() {
		return n.checkpointReign(ctx)
	}
	return exclusively(ctx, func() error {
		if err := n.undoRewind(ctx); err != nil {
			return err
		}
		if _, err := n.knownHistory(); err != nil {
			return fmt.Errorf("waiting for a primary: %w", err)
		}
		return n.start(ctx)
	})
}

// checkpointReign finishes a new primary's first checkpoint, which PostgreSQL would spread over minutes. Until then
// it could not be rewound.
func (n *node) checkpointReign(ctx context.Context) error {
	local := session{address: n.Address}
	defer local.close()
	const due = `select from pg_control_checkpoint() where not pg_is_in_recovery()
		and lpad(upper(to_hex(timeline_id)), 8, '0') <> left(pg_walfile_name(pg_current_wal_lsn()), 8)`
	if !mayLead() || local.ask(ctx, due) != nil {
		return nil
	}
	_, err := local.checkpoint(ctx)
	return err
}
