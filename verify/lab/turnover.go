package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
	"tenure/verify/lab/network"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
	"tenure/verify/lab/turnover"
)

type turnoverCommand struct {
	Names      int           `default:"1000000" help:"How many nodes come and go."`
	ShardsEach int           `default:"10" help:"How many shards each brings."`
	Wave       int           `default:"100000" help:"How many nodes pile up before they are cleared away."`
	Full       int           `default:"30000" help:"How many shards are then filled with 65 keys each, and retired. Harrowgate's 2 GB are 120000."`
	Rest       time.Duration `default:"1m" help:"How long the servers have, at the end, to come back to where they began."`
	Out        string        `type:"path" default:"lab-runs/turnover" placeholder:"DIR" help:"For the servers' logs, and their data while they run."`
}

func (c *turnoverCommand) Validate() error {
	if min(c.Names, c.ShardsEach, c.Wave, c.Full) < 1 || c.ShardsEach > pb.MaxRetired {
		return fmt.Errorf("the numbers must be positive, and --shards-each at most %d", pb.MaxRetired)
	}
	return nil
}

func (c *turnoverCommand) Run(ctx context.Context, p *program) error {
	disks, err := makeDisks(c.Out)
	if err != nil {
		return err
	}
	defer os.RemoveAll(disks)
	servers, err := c.found(ctx, p.driver, disks)
	cluster := client.Cluster{Log: slog.New(slog.DiscardHandler)}
	for _, s := range servers {
		defer s.Wait()
		defer s.Signal(syscall.SIGKILL)
		cluster.Servers = append(cluster.Servers, s.Address.String())
	}
	if err != nil {
		return err
	}
	fmt.Println("servers:", cluster.Servers)
	o, err := operator.Dial(cluster, foundPatience)
	if err != nil {
		return err
	}
	defer o.Close()
	load, err := turnover.Join(ctx, cluster, c.ShardsEach)
	if err != nil {
		return err
	}
	defer load.Close()
	return c.play(ctx, load, func() (turnover.Reading, error) { return turnover.Read(ctx, o, servers) })
}

// found returns the servers that it has started, even with an error.
func (c *turnoverCommand) found(ctx context.Context, driver system.Driver, disks string) (servers []turnover.Server, err error) {
	sys, err1 := driver.Open(system.Settings{Dir: disks})
	addresses, err2 := network.Servers(pb.MinVoters)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	gauged, can := sys.(system.Gauged)
	if !can {
		return nil, errors.New("only Tenure forgets nodes and retires shards")
	}
	var voters []system.Server
	for i, address := range addresses {
		name, peer := fmt.Sprint("s", i+1), netip.AddrPortFrom(address.Addr(), address.Port()+1)
		s := system.Server{Name: name, Address: address, Peer: peer, PeerListen: peer, DataDir: filepath.Join(disks, name)}
		started, err := c.start(sys, s)
		if err != nil {
			return servers, err
		}
		servers = append(servers, turnover.Server{Server: s, Process: started, Gauge: gauged.Gauge(s)})
		voters = append(voters, s)
	}
	return servers, sys.Found(ctx, voters)
}

func (c *turnoverCommand) start(sys system.System, s system.Server) (*process.Process, error) {
	cmd, err1 := sys.Command(s)
	log, err2 := os.Create(filepath.Join(c.Out, s.Name+".log"))
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	return process.Start(cmd, nil)
}

func (c *turnoverCommand) play(ctx context.Context, load *turnover.Load, read func() (turnover.Reading, error)) (err error) {
	began := time.Now()
	fmt.Printf("s\t%-14s\tlongest renewal ms\tlongest read ms\t%s\n", "when", turnover.Headings)
	show := func(format string, args ...any) (r turnover.Reading) {
		if err == nil {
			at := time.Since(began)
			r, err = read()
			renewal, get := load.TakeLongest()
			fmt.Printf("%.0f\t%-14s\t%d\t%d\t%s\n", at.Seconds(), fmt.Sprintf(format, args...), renewal.Milliseconds(), get.Milliseconds(), r.Cells())
		}
		return r
	}
	start := show("at the start")
	var first turnover.Reading
	for n := 0; n*c.Wave < c.Names && err == nil; n++ {
		wave := turnover.Wave{First: n * c.Wave, End: min((n+1)*c.Wave, c.Names)}
		err = load.Come(ctx, wave)
		show("wave %d came", n+1)
		err = cmp.Or(err, load.Go(ctx, wave))
		if went := show("wave %d went", n+1); n == 0 {
			first = went
		}
	}
	err = cmp.Or(err, load.Fill(ctx, c.Full))
	show("filled")
	err = cmp.Or(err, load.Empty(ctx, c.Full))
	last := show("emptied")
	for ended := time.Now(); err == nil && last.Excess(start, first) != "" && time.Since(ended) < c.Rest; last = show("at rest") {
		err = operator.Pause(ctx, 5*time.Second)
	}
	if err != nil {
		return err
	}
	fmt.Printf("names=%d shards=%d lapsed=%d elections=%d\n", c.Names, c.Names*c.ShardsEach, load.Lapsed(), last.Term-start.Term)
	if excess := last.Excess(start, first); excess != "" {
		fmt.Println("not back where it began:", excess)
		return exitCode(1)
	}
	return exitCode(min(1, load.Lapsed()))
}
