package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/certs"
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

	Restart         string        `enum:"majority,strict" default:"majority" help:"After a restart, 'majority' takes part once a bare majority has nothing against this disk. 'strict' waits until it is confirmed."`
	ElectionTimeout time.Duration `placeholder:"DURATION" help:"How long a leader may be silent. Raise it for servers that are far apart."`
	SnapshotRate    size          `placeholder:"SIZE" help:"The most of a snapshot to send each second, as in 100MiB."`
	LogLimit        size          `placeholder:"SIZE" help:"The most log to keep for a server that is catching up."`
	Quota           size          `placeholder:"SIZE" help:"Refuse puts once the state is this large (default: an eighth of the disk). The least of the voters' counts."`
	ForgetAfter     time.Duration `placeholder:"DURATION" help:"How long to keep a dead node, with its candidacies and its drain (default: 24h)."`

	LogFormat string     `enum:"text,json" default:"text" help:"One of ${enum}."`
	LogLevel  slog.Level `default:"info" help:"One of debug, info, warn and error."`
}

func (c *serve) Validate() error {
	if c.ElectionTimeout < 0 {
		return errors.New("--election-timeout cannot be negative")
	}
	if _, _, err := net.SplitHostPort(c.EtcdAdvertise); c.EtcdAdvertise != "" && (err != nil || c.EtcdListen == "") {
		return errors.New("--etcd-advertise takes HOST:PORT, and needs --etcd-listen")
	}
	if c.ForgetAfter < 0 {
		return errors.New("--forget-after cannot be negative")
	}
	return nil
}

func (c *serve) Run(ctx context.Context, p *program) (err error) {
	if refusal := pb.ValidName("server", c.Name); refusal != nil {
		return refusal
	}
	c.Listen = pb.WithPort(c.Listen)
	options := server.Options{
		Name: c.Name, Zone: c.Zone, DataDir: c.DataDir,
		Listen: c.Listen, RaftListen: c.RaftListen, HTTPListen: c.HTTPListen,
		Advertise: pb.WithPort(c.Advertise), RaftAdvertise: c.RaftAdvertise, HTTPAdvertise: c.HTTPAdvertise,
		EtcdListen: c.EtcdListen, EtcdAdvertise: c.EtcdAdvertise,
		StrictRestart: c.Restart == "strict", ElectionTimeout: c.ElectionTimeout, ForgetAfter: c.ForgetAfter,
		SnapshotRate: int64(c.SnapshotRate), LogLimit: int64(c.LogLimit), Quota: int64(c.Quota),
		Log: p.logger(c.LogFormat == "json" || p.JSON, c.LogLevel),
	}
	if options.Certs, err = c.security(p, options.Log); err != nil {
		return err
	}
	if p.adjust != nil {
		p.adjust(&options)
	}
	go paceCollector(ctx)
	return server.Run(ctx, options)
}

func (p *program) logger(json bool, level slog.Level) *slog.Logger {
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

// onlyLoopback refuses any address that another machine could reach. Empty ones follow --listen.
func onlyLoopback(addresses ...string) error {
	for _, address := range addresses {
		if address == "" {
			continue
		}
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return fmt.Errorf("%w; give HOST:PORT", err)
		}
		ips, err := net.LookupIP(host)
		if err != nil && host != "" {
			return fmt.Errorf("%w; give HOST:PORT, or a host alone", err)
		}
		if len(ips) == 0 || slices.ContainsFunc(ips, func(ip net.IP) bool { return !ip.IsLoopback() }) {
			return fmt.Errorf("%s is not a loopback address, and in plain text whoever reaches it could take any lease; "+
				"give --certs (see `tenure certs`), or --insecure", address)
		}
	}
	return nil
}
