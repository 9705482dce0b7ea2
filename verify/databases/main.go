//go:build linux

// Command databases tries the drivers of `tenure hold` on real databases. It runs as root, from the top of the repository,
// after `make build`:
//
//	go run ./verify/databases compare redis    how long writes stop, under Tenure and under the database's usual manager
//	go run ./verify/databases faults redis     random faults under load, which must lose no confirmed write and make no second primary
//	go run ./verify/databases rest redis       what one `tenure hold` costs with many shards
//	go run ./verify/databases crowd redis      many promotions at once, when the machine that leads every shard is lost
//	go run ./verify/databases stories          what an administrator may do, to each replica of each database, before each kind of failover
//
// Each shard has a replica in each of three zones. A zone has two machines for databases and one for a coordinator, and each
// machine is a network namespace. The application writes through HAProxy. The whole rig has namespaces of its own, so it reaches
// nothing else and leaves no process behind.
//
// To add a database, implement [engine] in a file of its own, and name it in [engines].
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

var engines = map[string]engine{
	"redis":    redisEngine{},
	"postgres": postgresEngine{},
	"mariadb":  mariadbEngine{},
	"hooks":    hooksEngine{},
}

// An engine is all that the rig knows of one kind of database.
type engine interface {
	// create makes the directories of a shard's replicas, which have not been started. Under Tenure none may start as a primary.
	create(context.Context, *shard) error
	// owner is the user that the database and its `tenure hold` run as.
	owner() string
	// command runs a replica in the foreground, until it is sent stopSignal.
	command(*replica) []string
	stopSignal() syscall.Signal
	// pids returns the processes that are signalled when the database is killed or hangs.
	pids(*replica) ([]int, error)
	// url is what `tenure hold` reaches a replica by, or empty for hooks, and holdFlags has any more flags for that.
	url(*replica) string
	holdFlags(*machine) []string
	// rebuild is called for a replica that is not running and has lost its directory. It does what the manual tells an operator to.
	rebuild(context.Context, *replica) error
	// dial connects as an application does.
	dial(ctx context.Context, address string) (session, error)
	// role asks the database itself.
	role(context.Context, *replica) (role, error)
	// rival returns the manager that Tenure is compared with, or nil.
	rival(*site) manager
	// administration is what the stories need.
	administration() administration
}

// A session is one connection. It is closed after any error.
type session interface {
	// write stores a number, and returns nil only if that was confirmed as being on two replicas.
	write(ctx context.Context, n int64) error
	// written returns every number that is stored.
	written(context.Context) ([]int64, error)
	// epoch returns the token that the driver has stored.
	epoch(context.Context) (uint64, error)
	close()
}

// A role is that of a primary, or of a standby that receives from some host, or neither.
type role struct {
	primary bool
	follows string
}

// A manager keeps one replica of each shard primary.
type manager interface {
	name() string
	// found is called once, before any machine is started.
	found(context.Context) error
	// programs returns what runs on a machine, beside the databases that the rig starts there.
	programs(*machine) []program
	// proxy returns HAProxy's configuration, in which each shard is at its proxyAddress.
	proxy() (string, error)
	// settled reports whether the manager has digested the last fault.
	settled(context.Context) bool
	// lead makes a coordinator the leader, if they have one.
	lead(context.Context, *machine) error
	// move hands a shard to a standby by plan, preferably that one.
	move(ctx context.Context, to *replica) error
	// drain hands over all of a machine's shards, and keeps them away until undo is called.
	drain(context.Context, *machine) (undo func() error, err error)
}

// options are shared by the commands.
type options struct {
	Database string        `arg:"" help:"Which to try."`
	Shards   int           `default:"8" help:"How many."`
	TTL      time.Duration `default:"3s" help:"Of Tenure's leases, and the other manager's nearest setting."`
	Program  string        `default:"bin/tenure" type:"existingfile" help:"The build to try."`
	Failsafe bool          `help:"Give every tenure hold the failsafe."`
	Outage   time.Duration `default:"20s" help:"How long the coordinators are lost for, in the row of that name."`
	Keep     bool          `help:"Keep the directory, with its logs. It is always kept after a failure."`

	Templates string `hidden:"" help:"A directory in which sites share what is slow to make."`
	// small is for running many sites at once. All shards share three machines, each has a small disk in memory, and writers are slow.
	small bool
}

func (o *options) Validate() error {
	if engines[o.Database] == nil {
		return fmt.Errorf("there is no engine for %q", o.Database)
	}
	return nil
}

type commands struct {
	Compare compareCommand `cmd:"" help:"Time each fault, under Tenure and under the database's usual manager."`
	Faults  faultsCommand  `cmd:"" help:"Cause random faults under load, and check what was confirmed."`
	Rest    restCommand    `cmd:"" help:"Measure one tenure hold that leads many idle shards."`
	Crowd   crowdCommand   `cmd:"" help:"Lose the machine that leads every shard."`
	Stories storiesCommand `cmd:"" help:"Put the drivers and a set of hooks through the same stories."`
	Story   storyCommand   `cmd:"" hidden:""`
}

// isolated, in the environment, says that we have namespaces of our own.
const isolated = "DATABASES_ISOLATED"

func main() {
	parsed := kong.Parse(&commands{})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if os.Getenv(isolated) == "" {
		cmd := isolate(ctx, os.Args[1:]...)
		cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
		parsed.FatalIfErrorf(cmd.Run())
		return
	}
	parsed.BindTo(ctx, (*context.Context)(nil))
	parsed.FatalIfErrorf(parsed.Run())
}

// isolate returns this program under a shell, which is the first process of the namespace and reaps its orphans.
func isolate(ctx context.Context, args ...string) *exec.Cmd {
	self, err := os.Executable()
	cmd := exec.CommandContext(ctx, "unshare", append([]string{"--net", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc",
		"sh", "-c", `"$@"; exit`, "sh", self}, args...)...)
	cmd.Env, cmd.Err = append(os.Environ(), isolated+"=1"), errors.Join(cmd.Err, err)
	return cmd
}

// patience bounds every wait.
const patience = 90 * time.Second

// retryEvery is how often [eventually] tries. Many tries start a program, so a small site waits longer.
var retryEvery = 50 * time.Millisecond

// eventually tries something until it succeeds.
func eventually(ctx context.Context, try func() error) error {
	for began := time.Now(); ; time.Sleep(retryEvery) {
		err := try()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || time.Since(began) > patience {
			return errors.Join(ctx.Err(), fmt.Errorf("gave up waiting: %w", err))
		}
	}
}

// inOrder stops at the first step that fails.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
