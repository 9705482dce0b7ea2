package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"tenure/client"
	"tenure/internal/cli/sidecar"
	"tenure/internal/database"
	"tenure/internal/database/drivers"
	"tenure/internal/network/hostport"
	"tenure/internal/process/logqueue"
	"tenure/internal/process/reaper"
)

type holdCommand struct {
	Shards     []string      `arg:"" optional:"" name:"shard" help:"The shards that this node has a replica of."`
	ShardsFile string        `placeholder:"FILE" help:"Has those in place of the arguments, one on a line, each with its own database=URL, priority=N, max-lag=N, copies=K and members=A,B,C if it needs them. It is read again at SIGHUP."`
	Node       string        `required:"" placeholder:"NAME" help:"The node's name, as in its certificate."`
	Address    string        `placeholder:"ADDR" help:"Where routers and standbys reach the database. With no port, a driver takes the one that its own database has."`
	Zone       string        `help:"Where it runs."`
	Priority   int32         `help:"Among candidates at the same position, the highest wins."`
	TTL        time.Duration `default:"10s" help:"How long a shard goes unled if this machine dies (default: ${default})."`
	// It gains a way back after a restart, if the servers have been replaced since --servers was written; that was not measured. It is off
	// because it needs a path that lasts. Turn it on in production. See journal/serving/rediscovery.md.
	StateFile string `placeholder:"PATH" help:"Keeps the newest list of servers across restarts, and a stamp by which to notice a cluster that has lost history."`
	// It gains a move to a restored cluster, and a refusal of any other; there is nothing to measure. It is off because the state file, or
	// else the servers, if they agree, give the id. Turn it on after a restore or a recovery. See journal/disks/restores.md.
	ClusterID string `placeholder:"ID" help:"The only cluster to join. Give it after a restore, which changes the id."`

	Database string `placeholder:"URL" help:"Steers Redis, PostgreSQL or MariaDB with no hooks: redis://, postgres:// or mysql://. Give its password as ?password-file=FILE."`
	// NoQuorum gains a shard that takes writes with no standby, and fails over to whichever is left. It is off because a failover then loses
	// the writes that no standby had yet. Turn it on if that is acceptable. See journal/bugs/no-quorum-by-default.md.
	NoQuorum bool `help:"A driver's shard may have no quorum, though a failover then loses the writes that no standby has yet. This or copies and members in the --shards-file is required."`

	HealthListen string `placeholder:"ADDR" help:"Answers GET /primary/SHARD and /replica/SHARD there, with 200 or 503."`
	// PeerListen gains primaries that go on through an outage of Tenure. It is off because it needs a port between nodes and a disk that
	// lasts. Turn it on if every replica's machine has both. See journal/leases/failsafe.md.
	PeerListen  string `placeholder:"ADDR" help:"Turns the failsafe on: hears from other nodes there, on port 7403 by default, so that primaries lead on through an outage of Tenure. It needs --state-file."`
	PeerAddress string `placeholder:"ADDR" help:"Where other nodes reach --peer-listen (default: its host, or else that of --address)."`

	// One of these two is required. Without a position any replica is promoted, however far behind, and only the user can say that this is safe.
	Position   string `placeholder:"COMMAND" help:"Prints how far the replica has got, as EPOCH OFFSET or as one number. The furthest is promoted, so one that is slow is waited for. This or --no-position is required."`
	NoPosition bool   `help:"Any replica may be promoted, as when all share their storage."`
	// Ordered gains failovers that never wait for a former primary to be declared rebuilt. It is off because it loses writes if the
	// numbers do fork, as a log's offsets do. Turn it on only if they cannot. See journal/leases/choosing.md.
	Ordered bool `help:"The one number that --position prints never forks: a replica with a higher one has every write that is worth keeping."`
	// MaxLag gains a bound on the writes that a failover loses. It is off because the shard may then stay unled, and only whoever knows the
	// database knows what a position measures. Turn it on if losing writes is worse than waiting. See journal/leases/choosing.md.
	MaxLag  *uint64 `placeholder:"N" help:"Promote no replica whose --position is more than this behind the last one known. --position is then also run each second while leading."`
	Promote string  `placeholder:"COMMAND" help:"Makes the database lead $$TENURE_SHARD under $$TENURE_TOKEN."`
	// PromoteRestarts gains a database that has epochs, and can be promoted only by a restart. It is off because hold cannot tell that from a
	// crash that loses writes. Turn it on if the hook checks the offset before it stores the token. See journal/bugs/restart-in-a-promotion.md.
	PromoteRestarts bool   `help:"--promote restarts the database, and then fails unless that still has $$TENURE_OFFERED_OFFSET."`
	Follow          string `placeholder:"COMMAND" help:"Points a standby at $$TENURE_HOLDER_ADDRESS. It exits with 65 if the standby needs a rebuild."`
	// Rebuild gains a standby that comes back with no operator; there is nothing to measure. It is off because it destroys data that may be
	// the only copy of some writes. Turn it on if those are not wanted. See journal/databases/hold-follows.md.
	Rebuild string `placeholder:"COMMAND" help:"Replaces the data of a standby that cannot follow with that of $$TENURE_HOLDER_ADDRESS."`
	// Check gains a failover from a database that runs and cannot lead: PostgreSQL's commits resumed after 11 to 15 s, with a ttl of 2 s.
	// Turn it on if the database can be asked. See journal/bugs/pg-primary-cannot-commit.md.
	Check string `placeholder:"COMMAND" help:"Run twice a second while it leads, and must fail if it has become a follower. Three failures in a row give the shard up."`
	// Monitor gains a failover that waits for no three checks: commits resumed 0.19 s after a postmaster was killed. Turn it on if a command
	// can wait for the database's death. See journal/databases/postgres.md.
	Monitor       string `placeholder:"COMMAND" help:"Started once it leads, and ends when the database dies. That gives the shard up at once."`
	Demote        string `placeholder:"COMMAND" help:"Succeeds once the database does not lead. It is run without the lease too, so it must leave a follower alone."`
	WatchStandbys bool   `hidden:"" help:"Does nothing, since every standby is watched."`
	Stop          string `placeholder:"COMMAND" help:"The same by force: if --demote fails or is late, or this process dies or freezes."`

	// One of these two is required. No hook runs once hold and its watchdog have both died or frozen, so either the kernel kills the
	// database, or the database is harmless without a live token. See journal/bugs/hold-and-watchdog-gone.md.
	Pids string `placeholder:"COMMAND" help:"Prints the ids of the running database's processes. The kernel kills those if this process and its watchdog both die or freeze. Linux only. This or --fenced is required."`
	// Fenced gains a hold for a database that has no process to kill; there is nothing to measure. It is off because only whoever knows the
	// database can promise it, and a false promise makes two primaries. Turn it on if replicas or storage refuse a stale token.
	Fenced bool `help:"The database checks $$TENURE_TOKEN itself, so a leader that nothing is left to stop does no harm. This or --pids is required."`

	PromoteTime time.Duration  `default:"1m" help:"The longest that --promote takes (default: ${default})."`
	CheckTime   *time.Duration `placeholder:"DURATION" help:"The longest that --check, --pids or --follow takes, or --position on a leader. A leader that passes no check for this long gives the shard up (default: 10s, or with a driver 3/5 of the ttl)."`
	DemoteTime  *time.Duration `placeholder:"DURATION" help:"The longest that --demote takes (default: 2s, or with a driver 1/4 of the ttl)."`
	StopTime    *time.Duration `placeholder:"DURATION" help:"The longest that --stop takes (default: 1s, or with a driver 1/10 of the ttl)."`
	// StopIsFinal spares the wait for --promote-time after a promotion that was cut short, which left PostgreSQL with no primary for a
	// minute. It is off because it is a promise that only the hooks' author can make, and a false one makes two primaries. Turn it on if hold
	// may kill all that --promote starts, and --stop cancels whatever was handed on. See journal/bugs/pause-in-promotion.md.
	StopIsFinal bool `help:"--promote can be killed, and --stop cancels whatever it has set going, so an interrupted promotion need not be waited out."`
}

var errNoQuorum = errors.New("a failover would lose the writes that no standby has yet. Give the shard a quorum, as in the --shards-file line " +
	"`orders database=URL copies=2 members=db-1,db-2,db-3`, or give --no-quorum if that loss is acceptable")

func (c *holdCommand) Validate(parsed *kong.Context) error {
	for _, shard := range c.Shards {
		if shard != strings.Trim(shard, ",") { // It would lead "orders," beside the node that leads "orders".
			return fmt.Errorf("%q would be a shard with a comma in its name; put only spaces between shards", shard)
		}
	}
	if err := c.validateFailsafe(); err != nil {
		return err
	}
	switch h := c.hooks(); {
	case len(c.Shards) == 0 && c.ShardsFile == "":
		return errors.New("name the shards that this node has a replica of, or give --shards-file")
	case len(c.Shards) > 0 && c.ShardsFile != "":
		return fmt.Errorf("%s is named beside --shards-file; put every shard in the file", c.Shards[0])
	case c.Database != "" && len(c.Shards) != 1:
		return errors.New("--database is for one shard; for several, give each its own database=URL in a --shards-file")
	case drivers.HasPassword(c.Database) && wasTyped(parsed, "database"):
		return errors.New("anybody can read a password on the command line; end the URL with ?password-file=FILE instead")
	case min(h.PromoteTime, h.CheckTime, h.DemoteTime, h.StopTime) < sidecar.MinHookTime:
		return fmt.Errorf("--promote-time, --check-time, --demote-time and --stop-time must each be at least %v", sidecar.MinHookTime)
	case h.DemoteTime+h.StopTime > c.TTL/2:
		return fmt.Errorf("--demote-time and --stop-time take more than half of the ttl, and leave too little for renewing; give --ttl=%v",
			2*(h.DemoteTime+h.StopTime))
	case !h.Driven:
		return c.validateHooks(parsed)
	case c.Position+c.Promote+c.Follow+c.Check+c.Monitor+c.Demote+c.Stop+c.Pids != "":
		return errors.New("give either a database's URL, and no hook but --rebuild, or else --promote, --demote and --stop")
	case runtime.GOOS != "linux":
		return errors.New("a driver needs Linux")
	case !canBeFollowed(c.Address): // The error does not quote it, since a URL may have a password.
		return errors.New("a driver needs --address, the name or IP address by which the other replicas reach this machine, as in --address db-1.internal")
	case c.Database != "" && !c.NoQuorum:
		return errNoQuorum
	}
	return nil
}

func (c *holdCommand) validateFailsafe() error {
	_, badListen := hostport.Parse(c.PeerListen)
	switch {
	case c.PeerListen == "" && c.PeerAddress != "":
		return errors.New("--peer-address needs --peer-listen, which turns the failsafe on")
	case c.PeerListen == "":
	case badListen != nil:
		return fmt.Errorf("--peer-listen: %w", badListen)
	case c.StateFile == "":
		return errors.New("--peer-listen needs --state-file, on a disk that outlasts a restart")
	case c.PeerAddress != "" && hostport.Host(c.PeerAddress) == "":
		return fmt.Errorf("--peer-address: %.80q does not name one machine; give HOST or HOST:PORT", c.PeerAddress)
	case hostport.Host(cmp.Or(c.PeerAddress, c.PeerListen))+hostport.Host(c.Address) == "":
		return fmt.Errorf("other nodes could not find %s; give this machine's name or IP address as --peer-address", c.PeerListen)
	}
	return nil
}

// checkPeersPort keeps plain text to loopback, as a server does.
func (c *holdCommand) checkPeersPort(p *program) error {
	if address, _ := hostport.Parse(c.PeerListen); p.Certs == "" && !p.Insecure { // It is empty without the failsafe.
		return onlyLoopback(address)
	}
	return nil
}

func canBeFollowed(address string) bool {
	host, _ := database.Holder{Route: client.Route{Address: address}}.HostPort("")
	return host != "" && !net.ParseIP(host).IsUnspecified() && !strings.ContainsAny(address, "/@ ,")
}

// hooks fits a driver's times to the ttl, so that a database that hangs is replaced about as soon as one whose machine dies.
func (c *holdCommand) hooks() sidecar.Hooks {
	h := sidecar.Hooks{
		Driven:   c.Database != "" || c.ShardsFile != "" && c.Promote == "",
		Position: c.Position, Ordered: c.Ordered, Promote: c.Promote, PromoteRestarts: c.PromoteRestarts, Follow: c.Follow, Rebuild: c.Rebuild,
		Check: c.Check, Monitor: c.Monitor, Pids: c.Pids, Demote: c.Demote, Stop: c.Stop, StopIsFinal: c.StopIsFinal,
		PromoteTime: c.PromoteTime, CheckTime: 10 * time.Second, DemoteTime: 2 * time.Second, StopTime: time.Second,
	}
	if h.Driven {
		h.CheckTime, h.DemoteTime, h.StopTime = c.TTL*3/5, c.TTL/4, max(c.TTL/10, sidecar.MinHookTime)
	}
	h.CheckTime = *cmp.Or(c.CheckTime, &h.CheckTime)
	h.DemoteTime = *cmp.Or(c.DemoteTime, &h.DemoteTime)
	h.StopTime = *cmp.Or(c.StopTime, &h.StopTime)
	return h
}

func (c *holdCommand) validateHooks(parsed *kong.Context) error {
	switch {
	case c.Promote == "" || c.Demote == "" || c.Stop == "":
		return errors.New("give --database, or else --promote, --demote and --stop, which cannot be empty")
	case c.Ordered && c.Position == "":
		return errors.New("--ordered needs --position, whose number it describes")
	case c.Rebuild != "" && c.Follow == "":
		return errors.New("--rebuild needs --follow, which says when to run it")
	case strings.TrimSpace(c.Pids) == "" && !c.Fenced:
		return errors.New("nothing would stop the database if tenure hold and its watchdog both died. " +
			"Give --pids COMMAND, which prints the ids of its processes for the kernel to kill, " +
			"or --fenced if the database itself refuses a leader whose $TENURE_TOKEN is stale")
	case strings.TrimSpace(c.Position) == "" && !c.NoPosition:
		return errors.New("a replica that is behind could be promoted, and the writes that it lacks would be lost. " +
			"Give --position COMMAND, which prints how far the replica has got, or --no-position if any replica will do")
	case c.Position != "" && c.NoPosition && wasTyped(parsed, "no-position"):
		return errors.New("--position and --no-position contradict each other; give only one")
	case c.MaxLag != nil && c.Position == "":
		return errors.New("--max-lag needs --position, by which the lag is measured")
	case c.Pids != "" && runtime.GOOS != "linux":
		return errors.New("--pids needs Linux")
	}
	return nil
}

// wasTyped reports whether a flag is on the command line, and not only in a variable or the configuration file.
func wasTyped(parsed *kong.Context, flag string) bool {
	return slices.ContainsFunc(parsed.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == flag && !p.Resolved })
}

func (c *holdCommand) Run(ctx context.Context, p *program) error {
	if err := reaper.Interpose(ctx); err != nil {
		return err
	}
	host, closeLog := p.sidecarHost()
	defer closeLog()
	shards := &shardList{command: c, log: host.Log, certs: p.Certs}
	if err := shards.load(); err != nil {
		return err
	}
	p.reloadAtSIGHUP(ctx, host.Log, shards.reload)
	o := sidecar.Options{
		Host: host, Shards: shards.get, Changed: shards.changed,
		Hooks: c.hooks(), HealthAddress: c.HealthListen,
		Open: func(shard sidecar.Shard, guard database.Guard) database.Database {
			db, _ := c.open(shard, guard, host.Log) // It was tried when the shard was read.
			return db
		},
		Node: client.Config{Name: c.Node, Address: c.Address, Zone: c.Zone, TTL: c.TTL, Failsafe: client.Failsafe{Listen: c.PeerListen, Advertise: c.PeerAddress}},
		Cluster: func() (client.Cluster, error) {
			cluster, err := p.cluster()
			cluster.StateFile = c.StateFile
			cluster.ID = c.ClusterID
			cluster.Log = host.Log
			return cluster, cmp.Or(err, c.checkPeersPort(p))
		},
	}
	for {
		if err := sidecar.Run(ctx, o); !errors.Is(err, client.ErrHistoryLost) || ctx.Err() != nil {
			return err
		}
		host.Log.Warn("an operator has accepted the loss of history that this node was told of, so it registers again")
	}
}

// sidecarHost has a log that can neither block, suspend nor kill a process that has a database to stop.
func (p *program) sidecarHost() (host sidecar.Host, closeLog func()) {
	withstand(syscall.SIGPIPE)
	signal.Ignore(syscall.SIGTTOU) // A terminal lets a background job write only if it ignores this.
	host.Log, closeLog = logqueue.New(p.logger(p.JSON, slog.LevelInfo))
	host.Command = func(role sidecar.Role) *exec.Cmd {
		// On Linux, the very file that is running, even after an upgrade has put another at its path.
		cmd := &exec.Cmd{Path: "/proc/self/exe", Args: []string{"tenure", string(role), fmt.Sprint("--json=", p.JSON)}}
		if runtime.GOOS != "linux" {
			cmd.Path, cmd.Err = os.Executable()
		}
		return cmd
	}
	return host, closeLog
}

// withstand is signal.Ignore, except that hooks do not inherit the ignoring.
func withstand(signals ...os.Signal) { signal.Notify(make(chan os.Signal, 1), signals...) }

// A service manager signals every process at once, and those that `tenure hold` starts must be the last to go.
var stopSignals = []os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP}

// extraFile is the first of the ExtraFiles that this process was started with. Hooks do not inherit it.
func extraFile() *os.File {
	const fd = 3
	syscall.CloseOnExec(fd)
	syscall.CloseOnExec(fd + 1) // The promoter also has a pipe from the watchdog.
	return os.NewFile(fd, "report")
}

// watchdog is what `tenure hold` runs once it has a lease.
type watchdog struct {
	Mark string `arg:"" help:"Only for others to find it by."`
}

func (watchdog) Run(p *program) error {
	withstand(stopSignals...)
	host, closeLog := p.sidecarHost()
	defer closeLog()
	return sidecar.Watch(host, extraFile())
}

// promoter is the process under which `tenure hold` runs the promote hook.
type promoter struct{}

func (promoter) Run(ctx context.Context, p *program) error {
	withstand(stopSignals...)
	withstand(syscall.SIGPIPE)
	sidecar.Promote(ctx, p.stdin, extraFile(), p.stdout)
	return nil
}

// scribe logs the output of what a hook has left running.
type scribe struct {
	Hook string `arg:""`
}

func (s scribe) Run(p *program) error {
	withstand(stopSignals...)
	host, closeLog := p.sidecarHost()
	defer closeLog()
	return sidecar.Log(p.stdin, s.Hook, host.Log)
}
