package cli

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
)

const (
	sampleNodes    = 4
	sampleShards   = 8
	sampleReplicas = 3

	// devPatience allows for a first start on a slow disk.
	devPatience = 30 * time.Second
	// reviveAfter is long enough to look at a cluster that has lost a server.
	reviveAfter = 5 * time.Second
)

type dev struct{}

func (dev) Run(ctx context.Context, p *program) error {
	dir, err := os.MkdirTemp("", "tenure-dev-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()

	p.Servers = nil
	p.Discovery = ""
	p.Certs = ""
	p.Timeout = devPatience
	ctx = p.reloadAtSIGHUP(ctx, p.reloadLog())
	pids := map[string]int{}
	for i, address := range devAddresses {
		s := &devServer{name: fmt.Sprint("s", i+1), dir: dir, address: claimAddress(ctx, address)}
		if err := s.start(ctx, p); err != nil {
			return err
		}
		p.Servers = append(p.Servers, s.address)
		pids[s.name] = s.process.Process.Pid
		running.Go(func() { s.keepRunning(ctx, p) })
	}
	o, err := p.connect()
	if err != nil {
		return err
	}
	if _, err := o.Init(ctx); err != nil {
		return err
	}
	nodes, err := startSampleNodes(ctx, p.Servers)
	for _, node := range nodes {
		defer node.Drop()
	}
	if err != nil {
		return err
	}
	if err := welcome(ctx, p, o, dir, pids); err != nil {
		return err
	}
	<-ctx.Done()
	p.say("stopping, and removing %s", dir)
	return nil
}

// claimAddress returns the wanted address if a server's three ports are free there, or else another.
// It holds the port after those until ctx ends, so that a second dev does not choose the same three
// before the server has opened them.
func claimAddress(ctx context.Context, wanted string) string {
	address := netip.MustParseAddrPort(wanted)
	for range 100 {
		if claim, err := listenAfter(address, 3); err == nil {
			if portsFree(address) {
				context.AfterFunc(ctx, func() { claim.Close() })
				break
			}
			claim.Close()
		}
		// Below the ports that the kernel gives to outgoing connections.
		address = netip.AddrPortFrom(address.Addr(), 10_000+rand.N[uint16](20_000))
	}
	return address.String()
}

func portsFree(first netip.AddrPort) bool {
	for i := range uint16(3) {
		listener, err := listenAfter(first, i)
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

func listenAfter(first netip.AddrPort, offset uint16) (net.Listener, error) {
	return net.Listen("tcp", netip.AddrPortFrom(first.Addr(), first.Port()+offset).String())
}

// A devServer is this program, run again as `tenure serve`.
type devServer struct {
	name, dir, address string
	process            *exec.Cmd
}

func (s *devServer) start(ctx context.Context, p *program) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	// It is killed when ctx ends: its data is about to be removed, and it has nobody to hand over to.
	s.process = exec.CommandContext(ctx, self, "serve", "--name", s.name, "--listen", s.address,
		"--data-dir", filepath.Join(s.dir, s.name), "--log-level", "error")
	s.process.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "TENURE_") })
	s.process.Stderr = p.stderr
	s.process.SysProcAttr = dieWithParent()
	return s.process.Start()
}

// keepRunning restarts the server whenever it is killed, and returns once ctx has ended it for good.
func (s *devServer) keepRunning(ctx context.Context, p *program) {
	for {
		s.process.Wait()
		if operator.Pause(ctx, reviveAfter) != nil {
			return
		}
		how := s.process.ProcessState
		if err := s.start(ctx, p); err != nil {
			p.say("cannot restart %s: %v", s.name, err)
			return
		}
		p.say("%s had stopped (%v), and runs again as process %d", s.name, how, s.process.Process.Pid)
	}
}

// startSampleNodes returns once every shard is held, or else with those nodes that did start.
func startSampleNodes(ctx context.Context, servers []string) (nodes []*client.Node, err error) {
	ctx, cancel := context.WithTimeout(ctx, devPatience)
	defer cancel()
	led := make(chan struct{}, sampleShards)
	for i := range sampleNodes {
		name := fmt.Sprint("db", i+1)
		node, err := client.Join(ctx, client.Config{
			Cluster: client.Cluster{Servers: servers, Log: slog.New(slog.DiscardHandler)},
			Name:    name, Address: name + ".example:5432",
			Margin:  client.NoMargin,
			OnLease: func(lease *client.Lease) { leadSample(name, lease, led) },
			Tuning:  client.Tuning{CallTimeout: 10 * time.Second}, // A busy laptop is no reason to give up.
		})
		if err != nil {
			return nodes, err
		}
		nodes = append(nodes, node)
	}
	// A shard has only one candidate until it is held, which spreads them evenly.
	for replica := range sampleReplicas {
		for shard := range sampleShards {
			if err := nodes[(shard+replica)%sampleNodes].Stand(ctx, client.Candidacy{Shard: fmt.Sprint("orders/", shard+1)}); err != nil {
				return nodes, err
			}
			if replica > 0 {
				continue
			}
			select {
			case <-led:
			case <-ctx.Done():
				return nodes, fmt.Errorf("wait for the sample shards to be held: %w", context.Cause(ctx))
			}
		}
	}
	return nodes, nil
}

// leadSample is all that a sample node does with a shard.
func leadSample(node string, lease *client.Lease, led chan<- struct{}) {
	lease.Put(lease.Context(), "primary", []byte(node+"\n"))
	select {
	case led <- struct{}{}:
	default:
	}
	select {
	case <-lease.Yield():
		lease.Release(context.Background())
	case <-lease.Context().Done():
	}
}

func welcome(ctx context.Context, p *program, o *operator.Operator, dir string, pids map[string]int) error {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	leases, err := listLeases(ctx, o, "")
	if err != nil {
		return err
	}
	i := slices.IndexFunc(status.Servers, func(s *pb.Server) bool { return s.Name == status.Leader })
	page, spare := "http://"+status.Servers[i].HttpAddress, claimAddress(ctx, "127.0.0.1:7430")
	export := ""
	if !slices.Equal(p.Servers, devAddresses) {
		export = "  export TENURE_SERVERS=" + strings.Join(p.Servers, ",") + "    # the usual ports were taken\n"
	}
	next := strings.NewReplacer("{export}", export, "{tenure}", invocation(), "{page}", page,
		"{pid}", fmt.Sprint(pids[status.Leader]), "{dir}", dir, "{spare}", spare).Replace(whatNext)
	return p.print(map[string]any{"servers": p.Servers, "status_page": page, "dir": dir, "pids": pids},
		statusSummary(status), serverTable(status), "", leaseTable(leases...), next)
}

const whatNext = `
The status page is at {page}/

Try these in another terminal:
{export}  {tenure} lease watch
  {tenure} lease move orders/1 db2
  {tenure} node drain db3
  curl -L -d '{"shard": "orders/1"}' {page}/v1/lease/get

Kill the leader, which comes back in a few seconds. No shard moves:
  kill -9 {pid}; {tenure} cluster status

Replace a server:
  {tenure} serve --name s4 --data-dir {dir}/s4 --listen {spare} &
  {tenure} cluster replace s1 {spare}

Ctrl-C stops all this and removes its data.`

// invocation is what to type to run this program.
func invocation() string {
	if strings.Contains(os.Args[0], "go-build") {
		return "go run ./cmd/tenure"
	}
	return os.Args[0]
}
