//go:build linux

// Command tenure-postgres runs one PostgreSQL node of three under `tenure hold`. It is the process that keeps
// the node following whoever holds the lease, and it is each of hold's hooks, and the server's parent.
//
// README.md says why no committed row can be lost. The rules are in charter.go, quorum.go, history.go, witness.go, memory.go, mark.go, damage.go, suspects.go and fork.go, and the steps
// that keep them in seal.go, mute.go, lead.go, standin.go, relay.go, senders.go, receiver.go, gate.go, waiters.go, cancels.go, decoding.go, pins.go, deadline.go, filter.go and follow.go. A node's directory has:
//
//	data/          PostgreSQL's
//	spare/         a clone that is being made, or the data from before the last clone or rewind
//	charter        the shard, the database and the members that this node belongs to
//	promise        the latest that this node has made
//	led            the token under which it was last promoted
//	role.conf      whom it follows, or under which token it leads
//	rewinding      if present, pg_rewind may have left the data in pieces. So says data/rewinding, for a copy of that alone
//	doubt          if present, the data may be an old copy
//	forked         if present, the WAL is not the primary's, and the node is about to be cloned
//	data/damaged   if present, the data is ahead of its WAL, and the node is waiting to be cloned
//	data/suspects  if present, these files are ahead of the WAL, and have yet to be tried. That server's socket is in trial/
//	data/blanked   where the WAL ended when such files were last found to be no table's
//	servers.json   Tenure's id and servers, as hold has last known them
//	watch.json     the same, for this program
//	addresses.json where the members' names last led
//	options        the server's command line. Its processes are known by having this open
package main

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"tenure/internal/logqueue"
	"tenure/internal/lookup"
	"tenure/internal/reaper"

	pb "tenure/api/tenure/v1"
)

// A node is the settings of one. Hooks are given them in their environment.
type node struct {
	Name    string   `name:"node" env:"NODE" help:"This node's name, as in its certificate."`
	Dir     string   `env:"NODE_DIR" required:"" type:"path" help:"Its directory."`
	Address string   `env:"ADDRESS" help:"Where its PostgreSQL listens, as HOST:PORT."`
	Peers   []string `env:"PEERS" help:"The addresses of the other two."`
	Bin     string   `env:"PGBIN" default:"/usr/lib/postgresql/15/bin" help:"Where PostgreSQL's programs are."`

	// Hooks do without these, but for the stand-in.
	shard  string
	leases pb.LeaseServiceClient
	nodes  pb.NodeServiceClient
	meta   pb.MetaServiceClient
	goal   goal

	attached []byte // The server's memory.

	falseStarts atomic.Int64 // See maxFalseStarts.
}

type commands struct {
	Node node `embed:""`

	Init struct{}   `cmd:"" help:"Make the data of a new cluster. Copy the directory to the other two nodes before any runs."`
	Run  runCommand `cmd:"" help:"Run PostgreSQL and tenure hold, until SIGTERM."`

	Parent struct {
		Options []string `arg:""`
	} `cmd:"" hidden:""`

	Position struct{} `cmd:"" hidden:""`
	Promote  struct {
		Token uint64 `env:"TENURE_TOKEN" required:""`
	} `cmd:"" hidden:""`
	Pids    struct{} `cmd:"" hidden:""`
	Check   struct{} `cmd:"" hidden:""`
	Monitor struct {
		Tenure coordinator `embed:""`
		Shard  string      `env:"TENURE_SHARD" required:""`
		Token  uint64      `env:"TENURE_TOKEN" required:""`
	} `cmd:"" hidden:""`
	Demote struct{} `cmd:"" hidden:""`
	Stop   struct{} `cmd:"" hidden:""`
}

func main() {
	var c commands
	parsed := kong.Parse(&c, kong.Name("tenure-postgres"))
	flush := logTo(os.Stderr)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err := c.execute(ctx, parsed.Command())
	flush()
	parsed.FatalIfErrorf(err)
}

// logTo lets no line wait for its reader, since some are logged under the directory's lock, which a failover needs.
func logTo(w io.Writer) (flush func()) {
	log, flush := logqueue.New(slog.New(slog.NewTextHandler(w, nil)))
	slog.SetDefault(log)
	return flush
}

func (c *commands) execute(ctx context.Context, command string) (err error) {
	if command == "run" { // Before the directory changes, since --dir may be relative.
		if err := reaper.Interpose(ctx); err != nil {
			return err
		}
	}
	n := &c.Node
	// PostgreSQL's processes are known by their directory, which the kernel gives without links.
	if n.Dir, err = filepath.EvalSymlinks(n.Dir); err != nil {
		return err
	}
	if err := os.Chdir(n.Dir); err != nil {
		return err
	}
	if command != "run" {
		lookup.System.Load(addressesFile)
	}
	switch command {
	case "init":
		return n.initialize(ctx)
	case "run":
		return c.Run.run(ctx, n)
	case "parent <options>":
		return n.parent(c.Parent.Options)
	case "position":
		return n.printPosition(ctx)
	case "promote":
		return n.promoteOrGiveWay(ctx, c.Promote.Token)
	case "pids":
		return n.printPids()
	case "check":
		return n.check(ctx)
	case "monitor":
		n.shard = c.Monitor.Shard
		return n.monitor(ctx, c.Monitor.Tenure, c.Monitor.Token)
	case "demote":
		return n.demote(ctx)
	case "stop":
		return n.silence(ctx, killed, always) // A standby too, since it may have been asked to promote.
	}
	panic(command)
}

// pollEvery is the pace of the waits that a failover is made of. A wait that is not over by the time
// that one should be goes on at a tenth of its age, up to a second.
const pollEvery = 2 * time.Millisecond

// every calls f at once and then at that pace, and logs its failures, until ctx ends.
func every(ctx context.Context, pace time.Duration, f func() error) {
	for tick := time.Tick(pace); ctx.Err() == nil; {
		if err := f(); err != nil && ctx.Err() == nil {
			slog.Warn("will try again", "error", err)
		}
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
}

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
