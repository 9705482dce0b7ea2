package client_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
	"tenure/internal/server"
)

var quiet = slog.New(slog.DiscardHandler)

// patience is how long a test waits for what should take a moment.
const patience = 30 * time.Second

func TestMain(m *testing.M) {
	// Whatever the cores. All the servers are in this process, and share its collector and its page tables.
	flag.Set("test.parallel", "4")
	os.Exit(m.Run())
}

func patient(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	t.Cleanup(cancel)
	return ctx
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func receive[T any](t *testing.T, from <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-from:
	case <-time.After(patience):
		t.Fatal("nothing came")
	}
	return v
}

// A cluster is real servers in this process, and a network to them that can lose everything.
type cluster struct {
	*operator.Operator
	dir      string
	founders []string
	stops    map[string]func()

	mu     sync.Mutex
	silent map[string]bool
}

func startCluster(dir string) (*cluster, error) {
	c := &cluster{dir: dir, stops: map[string]func(){}, silent: map[string]bool{}}
	c.founders = c.startSpares(3)
	var err error
	if c.Operator, err = operator.Dial(client.Cluster{Servers: c.founders}, patience); err == nil {
		_, err = c.Init(context.Background())
	}
	return c, err
}

func newCluster(t *testing.T) *cluster {
	t.Parallel()
	return loneCluster(t)
}

// loneCluster is for tests with large values or thousands of leases, and no other test runs beside it. The race detector takes about a thousand
// page faults to copy a mebibyte, and half of them interrupt every core on which the process is running.
func loneCluster(t *testing.T) *cluster {
	c, err := startCluster(t.TempDir())
	t.Cleanup(c.stopAll)
	check(t, err)
	return c
}

func exampleCluster() (servers []string, stop func()) {
	dir, err := os.MkdirTemp("", "tenure")
	if err != nil {
		log.Fatal(err)
	}
	c, err := startCluster(dir)
	if err != nil {
		log.Fatal(err)
	}
	return c.founders, func() {
		c.stopAll()
		os.RemoveAll(dir)
	}
}

// loopback is an address of this run's own, where there is more than one. Two runs that came to the same ports would stay in step.
var loopback = func() string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1"
	}
	return fmt.Sprintf("127.251.%d.%d", rand.N(256), 1+rand.N(254))
}()

var (
	firstPort  = rand.N[uint32](10_000)
	portsTried atomic.Uint32
)

// freeAddress never returns one twice, since the first may not be listened on yet. Its ports are below
// those that the kernel hands out, so no other socket is given one meanwhile.
func freeAddress() string {
	for {
		address := fmt.Sprint(loopback, ":", 20_000+(firstPort+portsTried.Add(1))%10_000)
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			return address
		}
	}
}

func (c *cluster) startSpares(n int) (addresses []string) {
	for range n {
		name := fmt.Sprint("s", len(c.stops)+1)
		options := server.Options{
			Name: name, DataDir: filepath.Join(c.dir, name), Log: quiet,
			Listen: freeAddress(), RaftListen: freeAddress(), HTTPListen: freeAddress(),
		}
		ctx, cancel := context.WithCancel(context.Background())
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			if err := server.Run(ctx, options); err != nil && !errors.Is(err, context.Canceled) {
				log.Printf("server %s: %v", name, err)
			}
		}()
		c.stops[options.Listen] = func() { cancel(); <-stopped }
		addresses = append(addresses, options.Listen)
	}
	return addresses
}

func (c *cluster) stop(addresses ...string) {
	var stopping sync.WaitGroup
	for _, address := range addresses {
		stopping.Go(c.stops[address])
	}
	stopping.Wait()
}

func (c *cluster) stopAll() {
	c.Close()
	c.stop(slices.Collect(maps.Keys(c.stops))...)
}

func (c *cluster) leader(t *testing.T) string {
	status, err := c.Cluster.Status(patient(t), &pb.StatusRequest{})
	check(t, err)
	return status.Servers[slices.IndexFunc(status.Servers, func(s *pb.Server) bool { return s.Name == status.Leader })].Address
}

func (c *cluster) reshape(t *testing.T, voters []string) {
	for _, address := range voters { // A spare must be listening before it is named.
		spare, err := c.Conn.Server(address)
		check(t, err)
		_, err = pb.NewClusterServiceClient(spare).Describe(patient(t), &pb.DescribeRequest{}, grpc.WaitForReady(true))
		check(t, err)
	}
	response, err := c.Cluster.Reshape(patient(t), &pb.ReshapeRequest{Voters: voters})
	check(t, err)
	_, err = c.Await(patient(t), response.Change, func(*pb.StatusResponse, error) {})
	check(t, err)
}

// silence cuts clients off from exactly these servers, with no reset. The operator is not affected.
func (c *cluster) silence(addresses ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.silent)
	for _, address := range addresses {
		c.silent[address] = true
	}
}

func (c *cluster) isSilent(address string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.silent[address]
}

func (c *cluster) way() client.Cluster {
	return client.Cluster{Servers: c.founders, Log: quiet, Dialer: func(ctx context.Context, address string) (net.Conn, error) {
		if c.isSilent(address) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return &wire{Conn: conn, silent: func() bool { return c.isSilent(address) }, closed: make(chan struct{})}, nil
	}}
}

// A wire that has once met silence never carries anything again.
type wire struct {
	net.Conn
	silent  func() bool
	cut     atomic.Bool
	closed  chan struct{}
	closing sync.Once
}

func (w *wire) isCut() bool {
	if w.silent() {
		w.cut.Store(true)
	}
	return w.cut.Load()
}

func (w *wire) Write(p []byte) (int, error) {
	if w.isCut() {
		return len(p), nil
	}
	return w.Conn.Write(p)
}

func (w *wire) Read(p []byte) (int, error) {
	if n, err := w.Conn.Read(p); !w.isCut() {
		return n, err
	}
	<-w.closed
	return 0, net.ErrClosed
}

func (w *wire) Close() error {
	w.closing.Do(func() { close(w.closed) })
	return w.Conn.Close()
}

func (c *cluster) join(t *testing.T, cfg client.Config) *client.Node {
	t.Helper()
	if cfg.Cluster.Dialer == nil {
		cfg.Cluster = c.way()
	}
	cfg.Margin = cmp.Or(cfg.Margin, client.NoMargin)
	cfg.Tuning.CallTimeout = cmp.Or(cfg.Tuning.CallTimeout, max(cfg.TTL, 10*time.Second)) // Or a slow call would pass for one that had no leader.
	node, err := client.Join(patient(t), cfg)
	check(t, err)
	t.Cleanup(node.Drop)
	return node
}

func acquire(t *testing.T, node *client.Node, shard string) *client.Lease {
	t.Helper()
	lease, err := node.Acquire(patient(t), shard)
	check(t, err)
	return lease
}
