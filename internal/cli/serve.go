package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
	"tenure/internal/network/hostport"
	"tenure/internal/network/lookup"
	"tenure/internal/process/hugepages"
	"tenure/internal/process/logqueue"
	"tenure/internal/process/punctual"
	"tenure/internal/server"
)

type serve struct {
	Name    string `required:"" help:"What people call this server."`
	DataDir string `required:"" placeholder:"DIR" help:"Where it keeps its data. On an empty one it starts as a spare."`
	Zone    string `help:"Where it runs, for reshape to say which zones may fail."`

	Listen        string `default:"127.0.0.1:7400" placeholder:"ADDR" help:"gRPC, for nodes and operators (default: ${default})."`
	RaftListen    string `placeholder:"ADDR" help:"For the other servers (default: the port after --listen's)."`
	HTTPListen    string `placeholder:"ADDR" help:"JSON, metrics and the status page (default: the port after that)."`
	Advertise     string `placeholder:"ADDR" help:"How others reach --listen, if not as it is."`
	RaftAdvertise string `placeholder:"ADDR" help:"How others reach --raft-listen."`
	HTTPAdvertise string `placeholder:"ADDR" help:"How others reach --http-listen."`
	EtcdListen    string `placeholder:"ADDR" help:"Serve the part of etcd's API that coordination uses, as gRPC and JSON (default: do not)."`
	EtcdAdvertise string `placeholder:"ADDR" help:"How others reach --etcd-listen, for etcd's member list."`

	// `majority` gains service where `strict` waits: after a power cut from which only a bare majority returns, or a reboot beside a dead
	// server, it served within 0.5 s. It is off because one disk that was rolled back then loses acknowledged writes. Turn it on only if no
	// disk can ever be rolled back beneath the file system, and a bare majority must return with no operator. See
	// journal/bugs/old-disk-votes.md.
	Restart         string        `enum:"strict,majority" default:"strict" help:"After a reboot, 'strict' votes once a leader or all the other voters have confirmed this disk. 'majority' settles for a bare majority, and loses data if the disk is old."`
	WitnessDir      string        `placeholder:"DIR" help:"A folder in memory that outlasts the process, by which a restart without a reboot need not wait (default: /dev/shm)."`
	ElectionTimeout time.Duration `placeholder:"DURATION" help:"How long a leader may be silent. Raise it for servers that are far apart."`
	SnapshotRate    int64         `type:"rate" placeholder:"SIZE" help:"The most bytes a second of a snapshot (default: 500MiB)."`
	WatchRate       int64         `type:"rate" placeholder:"SIZE" help:"The most bytes a second for all watchers and backups together (default: 500MiB)."`
	LogLimit        int64         `type:"size" placeholder:"SIZE" help:"The most log to keep for a server that is catching up, such as 2GiB (default: what a download needs, if the disk has room)."`

	LogFormat string     `enum:"text,json" default:"text" help:"One of ${enum}."`
	LogLevel  slog.Level `default:"info" help:"One of debug, info, warn and error."`
}

func (c *serve) Validate() error {
	if c.Listen == "" { // As from a shell variable that is not set. It would mean every interface.
		return errors.New("--listen is empty; give HOST:PORT")
	}
	if err := c.completeAddresses(); err != nil {
		return err
	}
	if c.ElectionTimeout < 0 {
		return errors.New("--election-timeout cannot be negative")
	}
	for flag, address := range map[string]string{"--etcd-listen": c.EtcdListen, "--etcd-advertise": c.EtcdAdvertise} {
		if _, _, err := net.SplitHostPort(address); address != "" && (err != nil || strings.Contains(address, "/")) {
			return fmt.Errorf("%s is %q; give one HOST:PORT, such as 127.0.0.1:2379, and not a URL", flag, address)
		}
	}
	if c.EtcdAdvertise != "" && c.EtcdListen == "" {
		return errors.New("--etcd-advertise needs --etcd-listen")
	}
	if c.WatchRate != 0 && c.WatchRate < 1<<20 { // One page of a list would hold up the news for seconds.
		return fmt.Errorf("--watch-rate is %d bytes a second; give at least 1048576, which is 1MiB", c.WatchRate)
	}
	for flag, size := range map[string]int64{"--snapshot-rate": c.SnapshotRate, "--log-limit": c.LogLimit} {
		if size != 0 && size < 1<<10 {
			return fmt.Errorf("%s is %d bytes, with which no server could catch up; give a unit, as in %[2]dMiB or %[2]dGiB", flag, size)
		}
	}
	return nil
}

// completeAddresses gives an address that has no port the one which it would have had by default.
func (c *serve) completeAddresses() error {
	first, _ := strconv.Atoi(hostport.DefaultPort)
	for offset, port := range []struct {
		flags             string
		listen, advertise *string
	}{{"--", &c.Listen, &c.Advertise}, {"--raft-", &c.RaftListen, &c.RaftAdvertise}, {"--http-", &c.HTTPListen, &c.HTTPAdvertise}} {
		number, err := completeAddress(port.listen, first+offset)
		if err != nil {
			return fmt.Errorf("%slisten: %w", port.flags, err)
		}
		if _, err := completeAddress(port.advertise, number); err != nil {
			return fmt.Errorf("%sadvertise: %w", port.flags, err)
		}
		if offset == 0 {
			first = number
		}
	}
	return nil
}

// completeAddress returns the port that is in force.
func completeAddress(address *string, port int) (_ int, err error) {
	if *address == "" {
		return port, nil
	}
	if *address, err = hostport.ParseWith(*address, strconv.Itoa(port)); err != nil {
		return 0, err
	}
	_, given, _ := net.SplitHostPort(*address)
	return strconv.Atoi(given)
}

func (c *serve) Run(ctx context.Context, p *program) (err error) {
	if refusal := pb.ValidName("server", c.Name); refusal != nil {
		return refusal
	}
	p.logLevel.Set(c.LogLevel)
	options := server.Options{
		Name: c.Name, Zone: c.Zone, DataDir: c.DataDir, Release: release(),
		Listen: c.Listen, RaftListen: c.RaftListen, HTTPListen: c.HTTPListen,
		Advertise: c.Advertise, RaftAdvertise: c.RaftAdvertise, HTTPAdvertise: c.HTTPAdvertise,
		EtcdListen: c.EtcdListen, EtcdAdvertise: c.EtcdAdvertise,
		BareMajority: c.Restart == "majority", SyncMarkerDir: c.WitnessDir, ElectionTimeout: c.ElectionTimeout,
		SnapshotRate: c.SnapshotRate, WatchRate: c.WatchRate, LogLimit: c.LogLimit,
		Log: p.logger(c.LogFormat == "json" || p.JSON, &p.logLevel),
	}
	withstand(syscall.SIGPIPE) // Or the first line after the log's reader has gone would end the server.
	// The server queues its own lines. These are written from within a handshake.
	certsLog, closeLog := logqueue.New(options.Log)
	defer closeLog()
	if options.Certs, err = c.security(p, certsLog); err != nil {
		return err
	}
	p.credentials = options.Certs
	p.reloadAtSIGHUP(ctx, certsLog)
	if p.adjust != nil {
		p.adjust(&options)
	}
	warnOfMemory(options.Log, memlimit.FromCgroup)
	go paceCollector(ctx, hugepages.Use(hugeHeap))
	punctual.Slacken()
	return server.Run(ctx, options)
}

func (p *program) logger(json bool, level slog.Leveler) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if json {
		return slog.New(slog.NewJSONHandler(p.stderr, options))
	}
	return slog.New(slog.NewTextHandler(p.stderr, options))
}

// security returns the server's certificates, or nil if it may serve plain text.
func (c *serve) security(p *program, log *slog.Logger) (*certs.Store, error) {
	switch {
	case p.Certs != "" && p.Insecure:
		return nil, errors.New("give --certs or --insecure, not both")
	case p.Insecure:
		return nil, nil
	case p.Certs == "":
		return nil, onlyLoopback(c.Listen, c.RaftListen, c.HTTPListen, c.EtcdListen)
	}
	store, err := certs.Load(p.Certs)
	if err != nil {
		return nil, err
	}
	if owner := store.Owner(); owner.Role != certs.Server {
		return nil, fmt.Errorf("%s has the certificate of %v; make a server's with `tenure certs issue server %s`", p.Certs, owner, c.Name)
	}
	store.Log = log
	return store, nil
}

// onlyLoopback refuses any address that another machine could reach. Empty ones follow --listen, which is never empty.
func onlyLoopback(addresses ...string) error {
	for _, address := range addresses {
		if address == "" {
			continue
		}
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return fmt.Errorf("%w; give HOST:PORT", err)
		}
		ips, _ := lookup.System.Host(context.Background(), host)
		if len(ips) == 0 || slices.ContainsFunc(ips, func(ip string) bool { return !net.ParseIP(ip).IsLoopback() }) {
			return fmt.Errorf("%s is not a loopback address, and in plain text whoever reaches it could take any lease; "+
				"give --certs (see `tenure certs`), or --insecure", address)
		}
	}
	return nil
}
