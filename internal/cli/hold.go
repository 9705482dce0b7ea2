package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"tenure/client"
	"tenure/internal/cli/sidecar"
	"tenure/internal/logqueue"
)

type holdCommand struct {
	Shards    []string      `arg:"" name:"shard" help:"The shards that this node has a replica of."`
	Node      string        `required:"" placeholder:"NAME" help:"The node's name, as in its certificate."`
	Address   string        `placeholder:"ADDR" help:"Where routers reach the database."`
	Zone      string        `help:"Where it runs."`
	Priority  int32         `help:"Among candidates at the same position, the highest wins."`
	TTL       time.Duration `default:"10s" help:"How long a shard goes unled if this machine dies (default: ${default})."`
	StateFile string        `placeholder:"PATH" help:"Keeps the newest list of servers across restarts."`
	ClusterID string        `placeholder:"ID" help:"The only cluster to join. Give it after a restore, which changes the id."`

	Position string `placeholder:"COMMAND" help:"Prints how far the replica has got, within a second. The furthest is promoted."`
	Promote  string `required:"" placeholder:"COMMAND" help:"Makes the database lead $$TENURE_SHARD under $$TENURE_TOKEN."`
	Check    string `placeholder:"COMMAND" help:"Run twice a second while it leads. Three failures in a row give the shard up."`
	Demote   string `required:"" placeholder:"COMMAND" help:"Succeeds once the database does not lead, whether or not it did."`
	Stop     string `required:"" placeholder:"COMMAND" help:"The same by force: if --demote fails or is late, or this process dies or freezes."`

	PromoteTime time.Duration `default:"1m" help:"The longest that --promote takes (default: ${default})."`
	DemoteTime  time.Duration `default:"2s" help:"The longest that --demote takes (default: ${default})."`
	StopTime    time.Duration `default:"1s" help:"The longest that --stop takes (default: ${default})."`
}

func (c *holdCommand) Validate() error {
	switch {
	case min(c.DemoteTime, c.StopTime) < sidecar.MinHookTime:
		return fmt.Errorf("--demote-time and --stop-time must each be at least %v", sidecar.MinHookTime)
	case c.DemoteTime+c.StopTime > c.TTL/2:
		return fmt.Errorf("--demote-time and --stop-time take more than half of the ttl, and leave too little for renewing; give --ttl=%v",
			2*(c.DemoteTime+c.StopTime))
	case c.Promote == "" || c.Demote == "" || c.Stop == "":
		return errors.New("--promote, --demote and --stop cannot be empty")
	}
	return nil
}

func (c *holdCommand) Run(ctx context.Context, p *program) error {
	cluster, err := p.cluster()
	if err != nil {
		return err
	}
	self, err := ownProgram()
	if err != nil {
		return err
	}
	log, closeLog := p.hookLog()
	defer closeLog()
	cluster.StateFile, cluster.ID, cluster.Log = c.StateFile, c.ClusterID, log
	o := sidecar.Options{
		Node:        client.Config{Cluster: cluster, Name: c.Node, Address: c.Address, Zone: c.Zone, TTL: c.TTL},
		Hooks:       sidecar.Hooks{Position: c.Position, Promote: c.Promote, Check: c.Check, Demote: c.Demote, Stop: c.Stop},
		PromoteTime: c.PromoteTime, DemoteTime: c.DemoteTime, StopTime: c.StopTime,
		Watchdog: func() *exec.Cmd {
			return &exec.Cmd{Path: self, Args: []string{"tenure", "watchdog", fmt.Sprint("--json=", p.JSON)}}
		},
	}
	for _, shard := range c.Shards {
		o.Candidacies = append(o.Candidacies, client.Candidacy{Shard: shard, Priority: c.Priority})
	}
	return sidecar.Run(ctx, o)
}

// ownProgram names the very file that is running, even after an upgrade has put another at its path.
func ownProgram() (string, error) {
	if runtime.GOOS == "linux" {
		return "/proc/self/exe", nil
	}
	return os.Executable()
}

// hookLog can neither block nor kill a process that has a database to stop.
func (p *program) hookLog() (log *slog.Logger, close func()) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return logqueue.New(p.logger(p.JSON, slog.LevelInfo))
}

// watchdog is what `tenure hold` runs beside each lease.
type watchdog struct{}

func (watchdog) Run(p *program) error {
	// A service manager signals every process at once, and this one must be the last to go.
	signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	log, closeLog := p.hookLog()
	defer closeLog()
	return sidecar.Watch(p.stdin, p.stdout, log)
}
