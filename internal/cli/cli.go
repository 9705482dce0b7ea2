// Package cli is the tenure program, with a file for each noun.
//
// A command is a struct whose fields are its flags and arguments. Its Run method names what it needs
// from among a context that ends at SIGINT or SIGTERM, the *program, and an *operator.Operator, which
// is made only for those that ask. The result goes to stdout, through program.print, and all else to
// stderr. A command that runs for long calls program.reloadAtSIGHUP.
//
// A flag that is off by default has a comment which says what it gains, why it is off and when to turn it on. A call is dated if it carries
// the revision that the command last saw, as if_none_since, so that a late copy undoes no newer call.
package cli

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
	"tenure/internal/cli/sidecar"
	"tenure/internal/network/certs"
	"tenure/internal/server"
)

// A program is one run of tenure.
type program struct {
	Config  string   `placeholder:"FILE" help:"A YAML file of flags and their values. The command line and TENURE_* variables come before it."`
	Servers []string `type:"addresses" placeholder:"ADDR" help:"Where to ask, as HOST:PORT, or HOST for port 7400. Any one server that runs is enough (default: those of 'tenure dev')."`
	// Discovery gains a way back when every known server has been replaced: a simulated node had registered after 0.36 s. It is off because
	// only the operator has a source. Turn it on wherever a caller may be away for a whole swap. See journal/serving/rediscovery.md.
	Discovery string `placeholder:"SOURCE" help:"Where to look if none answers: dns:HOST:PORT, srv:NAME, file:PATH or a URL."`
	// Certs gains authentication, roles and privacy; a handshake costs about 0.8 ms of a core. It is off because it needs the operator's
	// certificates. Turn it on for anything beyond loopback. See journal/serving/handshakes.md.
	Certs string `placeholder:"DIR" help:"A directory from 'tenure certs', for mutual TLS."`
	// Insecure spares the certificates and their handshakes; its gain in steady running was not measured. It is off because whoever reaches a
	// port may then do anything. Turn it on only for a trial on a network that you trust. It has no journal entry of its own;
	// journal/bugs/plain-text-everywhere.md has a way in which the refusal was once missed.
	Insecure bool          `help:"Serve plain text beyond loopback, to anybody."`
	Timeout  time.Duration `default:"5s" help:"How long to keep trying each request."`
	JSON     bool          `help:"Print the result as JSON."`

	Dev          dev             `cmd:"" help:"Run three servers and some sample nodes on this machine."`
	Serve        serve           `cmd:"" help:"Run a server."`
	Health       health          `cmd:"" help:"Say whether the cluster is healthy, degraded or unavailable, and fail if it is the last."`
	Cluster      clusterCommands `cmd:"" help:"Found, inspect and reshape the cluster of servers."`
	Lease        leaseCommands   `cmd:"" help:"See who holds each shard and why, and move, pause or retire shards."`
	Node         nodeCommands    `cmd:"" help:"See, drain and forget the database nodes."`
	Meta         metaCommands    `cmd:"" help:"Read the keys that holders keep under their shards."`
	Etcd         etcdCommands    `cmd:"" help:"Bring keys over from etcd, or open them after a restore."`
	Hold         holdCommand     `cmd:"" help:"Keep leases for a database, and promote and demote it with shell commands."`
	Watchdog     watchdog        `cmd:"" hidden:""`
	Promoter     promoter        `cmd:"" hidden:""`
	Scribe       scribe          `cmd:"" hidden:""`
	Backup       backupCommand   `cmd:"" help:"Write a verified backup of a running cluster's metadata."`
	Restore      restoreCommand  `cmd:"" help:"Seed an empty data directory with a backup, to found a new cluster on."`
	Recover      recoverCommand  `cmd:"" help:"Write a backup from a stopped survivor, when a majority is lost for good."`
	Vouch        vouchCommand    `cmd:"" help:"Let a stopped server keep its id after its data directory was moved."`
	Certificates certsCommands   `cmd:"" name:"certs" help:"Make certificates for mutual TLS, and ban them."`
	Completion   completion      `cmd:"" help:"Print the script with which a shell completes these commands."`
	Version      version         `cmd:"" help:"Print the version of this program and of its formats."`

	stdin          io.Reader
	stdout, stderr io.Writer
	operator       *operator.Operator
	adjust         func(*server.Options)

	// What SIGHUP reloads, and what it compares the configuration file with.
	hangups     chan os.Signal
	credentials *certs.Store
	logLevel    slog.LevelVar
	args        []string
	started     map[string]string
}

// The exit codes besides 0.
const (
	exitFailure = iota + 1
	exitUsage
	exitTwin // After this a service manager must not try again.
)

// Main runs the program with the arguments after its name, and returns its exit code. If adjust is
// not nil it has the last word on a server's options, so that tests can set those that have no flag.
func Main(args []string, adjust func(*server.Options)) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal kills.
	p := &program{stdin: os.Stdin, stdout: os.Stdout, stderr: os.Stderr, adjust: adjust}
	return p.run(ctx, args)
}

func (p *program) parser() *kong.Kong {
	return kong.Must(p, append(slices.Clip(asTyped),
		kong.Name("tenure"),
		kong.Description("Tenure decides which database node leads each shard."),
		kong.DefaultEnvars("TENURE"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true, FlagsLast: true}),
		kong.Writers(p.stdout, p.stderr),
		kong.BindToProvider(p.connect),
	)...)
}

func (p *program) run(ctx context.Context, args []string) int {
	p.hangups = make(chan os.Signal, 1)
	signal.Notify(p.hangups, syscall.SIGHUP) // First of all, since a service manager may ask for a reload as soon as the process exists.
	parser := p.parser()
	kongplete.Complete(parser) // If a shell is asking, this answers it and exits.
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	if err == nil {
		err = refuseStrays(command)
	}
	if err != nil {
		if strings.HasSuffix(err.Error(), "?") {
			p.say("tenure: %v", err)
		} else {
			p.say("tenure: %v; see --help", err)
		}
		return exitUsage
	}
	if name := command.Selected().Name; name != "serve" && name != "hold" { // The rest die with their terminal, unless they ask not to.
		signal.Stop(p.hangups)
	}
	p.args = args
	p.started = flagValues(command)
	command.BindTo(ctx, (*context.Context)(nil))
	err = command.Run()
	if p.operator != nil {
		p.operator.Close()
	}
	if err != nil {
		p.say("tenure: %s", explain(err))
		if next := p.advice(err); next != "" {
			p.say("%s", next)
		}
		if errors.Is(err, sidecar.ErrTwin) {
			return exitTwin
		}
		return exitFailure
	}
	return 0
}

// cluster says how to reach the servers, as the flags have it.
func (p *program) cluster() (c client.Cluster, err error) {
	c.Servers = p.Servers
	if source := p.Discovery; source != "" {
		if path, isFile := strings.CutPrefix(source, "file:"); isFile {
			if path, err = parsePath(path); err != nil {
				return c, err
			}
			source = "file:" + path
		}
		if c.Discovery, err = client.ParseSource(source); err != nil {
			return c, err
		}
	} else if len(c.Servers) == 0 {
		c.Servers = devAddresses
	}
	c.Certs = p.Certs
	return c, nil
}

// devAddresses are where `tenure dev` listens if it can, and so where commands ask unless told otherwise.
var devAddresses = []string{"127.0.0.1:7400", "127.0.0.1:7410", "127.0.0.1:7420"}

func (p *program) connect() (*operator.Operator, error) {
	cluster, err := p.cluster()
	if err == nil {
		p.operator, err = operator.Dial(cluster, p.Timeout)
	}
	return p.operator, err
}

// wrapping matches what gRPC puts around the cause of a failure.
var wrapping = regexp.MustCompile(`rpc error: code = \w+ desc = |latest balancer error: |connection error: desc = |transport: (Error while dialing: )?`)

func explain(err error) string { return wrapping.ReplaceAllString(err.Error(), "") }

// advice says what to do about the failures that do not say so themselves.
func (p *program) advice(err error) string {
	switch refusal := pb.RefusalOf(err); {
	case errors.Is(err, client.ErrOutcomeUnknown) && refusal.GetReason() == pb.Reason_CONFLICT:
		return "It may have taken effect, and somebody may have acted since. Look at `tenure cluster history` before you run it again."
	case errors.Is(err, client.ErrOutcomeUnknown):
		return "It may have taken effect. Look, or run the same command again."
	case refusal.GetReason() == pb.Reason_NOT_LEADER && refusal.Leader != "":
		return "The leader is said to be at " + refusal.Leader + ". Commands must reach that address itself, and not only a balancer. If they can, try again shortly."
	case refusal.GetReason().Transient():
		return "Try again shortly. If it lasts, `tenure cluster status` shows which servers are missing."
	case refusal.GetReason() == pb.Reason_REVISION_GONE:
		return "Watch without --after, to start from the present holders."
	case status.Code(err) == codes.Unimplemented:
		return "The servers are older than this program. Upgrade them first."
	case refusal != nil || !errors.Is(err, operator.ErrGaveUp):
		return ""
	case strings.Contains(err.Error(), "has set its data aside"):
		return "`tenure cluster status` says why, and how to bring the cluster back."
	case strings.Contains(err.Error(), "is a spare"):
		return "Give a member's address as --servers. `tenure cluster status` shows what each server has, once all are running."
	case p.Certs == "":
		return "Check --servers, and that the servers are running. If they have certificates, give --certs."
	}
	return "Check --servers, that the servers are running, and that --certs comes from their authority."
}
