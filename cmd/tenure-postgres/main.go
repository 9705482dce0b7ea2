//go:build linux

// Command tenure-postgres runs one PostgreSQL node of three under `tenure hold`. It is the process that keeps
// the node following whoever holds the lease, and it is each of hold's hooks. It uses nothing of Tenure's but the
// client package and the tenure program.
//
// docs/operate/postgres.md says why no committed row can be lost. The rules are in charter.go, history.go and
// ledger.go, the steps that keep them in seal.go, lead.go and follow.go, and the one way round them in adopt.go.
// Nothing in primary.go, report.go, http.go or status.go bears on that. A node's directory has:
//
//	data/          PostgreSQL's
//	spare/         a clone that is being made, or the data that one has replaced
//	charter        the shard, the database and the members that this node belongs to
//	promise        the latest that this node has made
//	role.conf      whom it follows, or whose acknowledgements it needs
//	server.conf    what the server is started with
//	kept-TIME/     data that may be the only copy of something, which only an operator removes
//	origin         how to tell the data from a copy of it
//	sole           if present, the node has been adopted, and has not let another lead since
//	doubt          if present, the node may lack commits that it once acknowledged
//	rewinding      if present, pg_rewind may have left the data in pieces
package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// A node is the settings of one. Hooks are given them in their environment.
type node struct {
	Name       string   `name:"node" env:"NODE" help:"This node's name, as in its certificate."`
	Dir        string   `env:"NODE_DIR" type:"path" help:"Its directory, in which PostgreSQL's is data/."`
	Address    string   `env:"ADDRESS" placeholder:"HOST:PORT" help:"Where the others reach its PostgreSQL."`
	Peers      []string `env:"PEERS" placeholder:"HOST:PORT" help:"The addresses of the other two."`
	Listen     string   `env:"LISTEN" placeholder:"HOSTS" help:"PostgreSQL's listen_addresses (default: the host of --address)."`
	HTTPOffset int      `name:"http-offset" env:"HTTP_OFFSET" default:"2576" help:"What to add to PostgreSQL's port for HTTP's, on all three. By default 5432 gives 8008."`
	Bin        string   `env:"PGBIN" default:"/usr/lib/postgresql/15/bin" help:"Where PostgreSQL's programs are."`

	// Hooks do without these.
	tenure  *coordinator
	vitals  vitals
	cloning atomic.Bool
}

type commands struct {
	Node node `embed:""`

	Init       struct{}          `cmd:"" help:"Make the data of a new database, to be adopted."`
	Adopt      adoptCommand      `cmd:"" help:"Make this node's data the truth: an existing database, or what is left after a disaster."`
	Run        runCommand        `cmd:"" help:"Run PostgreSQL and tenure hold, until SIGTERM."`
	Status     statusCommand     `cmd:"" help:"Show each node, and whether commits are going through. It fails if they are not."`
	Switchover switchoverCommand `cmd:"" help:"Hand over to a replica, and wait until that commits."`

	Position struct{} `cmd:"" hidden:""`
	Promote  struct {
		Token uint64 `env:"TENURE_TOKEN" required:""`
	} `cmd:"" hidden:""`
	Monitor struct {
		TTL time.Duration `env:"TENURE_TTL" required:""`
	} `cmd:"" hidden:""`
	Demote struct{} `cmd:"" hidden:""`
	Stop   struct{} `cmd:"" hidden:""`
}

func main() {
	var c commands
	parsed := kong.Parse(&c, kong.Name("tenure-postgres"), kong.Description("A PostgreSQL primary and two standbys that fail over by themselves."))
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed.FatalIfErrorf(c.execute(ctx, parsed.Selected().Name))
}

func (c *commands) execute(ctx context.Context, command string) error {
	n := &c.Node
	switch command {
	case "status":
		return c.Status.run(ctx, n)
	case "switchover":
		return c.Switchover.run(ctx, n)
	}
	if err := n.enter(); err != nil {
		return err
	}
	switch command {
	case "init":
		return n.initialize(ctx)
	case "adopt":
		return c.Adopt.run(ctx, n)
	case "run":
		return c.Run.run(ctx, n)
	case "position":
		return n.printPosition(ctx)
	case "promote":
		return n.promote(ctx, c.Promote.Token)
	case "monitor":
		return n.monitor(ctx, c.Monitor.TTL)
	case "demote":
		return n.demote(ctx)
	case "stop":
		return n.silence(ctx, killed, always) // A standby too, since it may have been asked to promote.
	}
	panic(command)
}

// enter goes to the node's directory, once the flags are known not to spoil it.
func (n *node) enter() (err error) {
	switch {
	case n.Dir == "":
		return errors.New("give the node's directory as --dir")
	case os.Geteuid() == 0:
		return errors.New("PostgreSQL does not run as root: run this as the owner of its data")
	case exists(filepath.Join(n.Dir, "PG_VERSION")):
		return fmt.Errorf("%s is PostgreSQL's own directory. Move it to DIR/data, and give DIR as --dir", n.Dir)
	}
	// PostgreSQL's processes are known by their directory, which the kernel gives without links.
	if n.Dir, err = filepath.EvalSymlinks(n.Dir); err != nil {
		return fmt.Errorf("--dir: %w", err)
	}
	return os.Chdir(n.Dir)
}

// members are the three addresses, in order.
func (n *node) members() ([]string, error) {
	members := slices.Compact(slices.Sorted(slices.Values(append([]string{n.Address}, n.Peers...))))
	if len(members) != 3 || len(n.Peers) != 2 || n.Address == "" {
		return nil, errors.New("give --address, and the two other addresses as --peers")
	}
	for _, member := range members {
		host, port, _ := net.SplitHostPort(member) // Then both are empty.
		if _, err := strconv.ParseUint(port, 10, 16); err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
			return nil, fmt.Errorf("%q is not a HOST:PORT at which another machine could reach a node", member)
		}
	}
	return members, nil
}

// pollEvery is the pace of the waits that a failover is made of. A wait that is not over by the time
// that one should be goes on at a tenth of its age, up to a second.
const pollEvery = 2 * time.Millisecond

// until calls done until it reports true or fails.
func until(ctx context.Context, done func() (bool, error)) error {
	for began := time.Now(); ; {
		if ok, err := done(); ok || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(min(max(pollEvery, time.Since(began)/10), time.Second)):
		}
	}
}

// pause reports whether ctx has lasted that much longer.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// ticks yields at once, and then at each interval until ctx ends.
func ticks(ctx context.Context, every time.Duration) iter.Seq[struct{}] {
	return func(yield func(struct{}) bool) {
		for began := time.Now(); ctx.Err() == nil && yield(struct{}{}); began = time.Now() {
			pause(ctx, every-time.Since(began))
		}
	}
}
