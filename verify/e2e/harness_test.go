//go:build linux

package e2e

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli"
	"tenure/internal/cli/operator"
	"tenure/internal/network/certs"
	"tenure/internal/server"
	child "tenure/verify/lab/process"
)

const (
	// asTenure, in the environment, makes the test binary the tenure program.
	asTenure = "E2E_AS_TENURE"
	// lingerFor, in a server's environment, is how long it stays in each phase of a reshape.
	lingerFor = "E2E_LINGER"

	// patience bounds every wait that is not itself under test.
	patience = 30 * time.Second
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == asDatabase {
		runDatabase(os.Args[2:])
	}
	if os.Getenv(asTenure) != "" {
		os.Exit(cli.Main(os.Args[1:], func(o *server.Options) { o.Linger, _ = time.ParseDuration(os.Getenv(lingerFor)) }))
	}
	if signal.Ignored(syscall.SIGHUP) { // Under nohup, which the processes that we hang up on must not inherit.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	flag.Set("test.parallel", fmt.Sprint(min(max(4, runtime.NumCPU()*7/8), 10))) // Each keeps half of a core busy, or a whole one under the race detector.
	os.Exit(m.Run())
}

// A process is one run of tenure. It is killed when its test ends.
type process struct {
	*child.Process
	t              *testing.T
	cmd            *exec.Cmd
	stdout, stderr output
}

type output struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (o *output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(p)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// launch runs tenure in a directory that is the test's own. A `tenure hold` knows its database by that, with its names and its stop hook.
func launch(t *testing.T, env []string, args ...string) *process {
	cmd := exec.Command(must(os.Executable()), args...)
	cmd.Dir = filepath.Dir(t.TempDir())
	cmd.Env = append(slices.Clip(env), asTenure+"=1", "PATH="+os.Getenv("PATH"), "GORACE=atexit_sleep_ms=0")
	return start(t, cmd)
}

func start(t *testing.T, cmd *exec.Cmd) *process {
	p := &process{t: t, cmd: cmd}
	p.cmd.Stdout, p.cmd.Stderr = &p.stdout, &p.stderr
	var err error
	p.Process, err = child.Start(cmd, nil)
	check(t, err)
	t.Cleanup(func() {
		ending := "still running"
		if !p.Running() {
			ending = p.Wait().String()
		}
		p.kill()
		if crash.MatchString(p.stderr.String()) {
			t.Errorf("%v crashed", p)
		}
		if t.Failed() {
			t.Logf("%v (%v)\n%s%s", p, ending, &p.stdout, &p.stderr)
		}
	})
	return p
}

func (p *process) String() string {
	return filepath.Base(p.cmd.Path) + " " + strings.Join(p.cmd.Args[1:], " ")
}

func (p *process) signal(s syscall.Signal) { p.Signal(s) }

func (p *process) kill() {
	p.signal(syscall.SIGKILL)
	p.Wait()
}

// freeze returns once the process has stopped, which is a little after it was signalled.
func (p *process) freeze() {
	p.signal(syscall.SIGSTOP)
	if !p.AwaitStopped(patience) {
		p.t.Fatalf("gave up waiting for %v to freeze", p)
	}
}

func (p *process) thaw() { p.signal(syscall.SIGCONT) }

func (p *process) exitCode() int {
	p.t.Helper()
	await(p.t, fmt.Sprint(p, " to exit"), p.Exited())
	return p.Wait().ExitCode()
}

// succeeds waits for exit code 0, and for a stdout that matches each pattern.
func (p *process) succeeds(patterns ...string) *process {
	p.t.Helper()
	if code := p.exitCode(); code != 0 {
		p.t.Fatalf("%v: exit code %d: %s", p, code, &p.stderr)
	}
	matches(p.t, p.stdout.String(), patterns...)
	return p
}

// fails waits for another exit code, and for a stderr that matches each pattern.
func (p *process) fails(patterns ...string) {
	p.t.Helper()
	if p.exitCode() == 0 {
		p.t.Fatalf("%v succeeded: %s", p, &p.stdout)
	}
	matches(p.t, p.stderr.String(), patterns...)
}

// prints waits until the process has written something that matches, on either stream.
func (p *process) prints(pattern string) {
	p.t.Helper()
	eventually(p.t, fmt.Sprintf("%v to print %q", p, pattern), func() bool {
		return regexp.MustCompile(pattern).MatchString(p.stdout.String() + p.stderr.String())
	})
}

// result decodes what a successful command printed with --json.
func result[M proto.Message](p *process, into M) M {
	p.t.Helper()
	check(p.t, protojson.Unmarshal([]byte(p.succeeds().stdout.String()), into))
	return into
}

// A cluster is some servers, and what it takes to talk to them.
type cluster struct {
	t       *testing.T
	dir     string
	subnet  string
	servers []*member // Every one that was ever added.
	// authority is nil for plain text.
	authority *certs.Authority
	// env is added to that of the servers.
	env  []string
	etcd bool
}

// A member is a server's name, address and directory, and its latest process.
type member struct {
	*process
	cluster         *cluster
	name, host, dir string
	certs           string
	build           string // The program of its next start, if that is not the test's own.
}

// The ports are below those of outgoing connections, and are the same at every address.
func (m *member) address() string     { return m.host + ":17400" }
func (m *member) raftAddress() string { return m.host + ":17401" }
func (m *member) httpAddress() string { return m.host + ":17402" }

// newCluster has no servers yet. It marks the test as parallel.
func newCluster(t *testing.T) *cluster {
	t.Parallel()
	return anotherCluster(t)
}

// Clusters take their subnets in order, so no two of one run share addresses. Where a run begins is
// random, so that two runs on one machine seldom do.
var (
	firstSubnet = rand.N[uint32](1 << 16)
	subnetsUsed atomic.Uint32
)

func anotherCluster(t *testing.T) *cluster {
	n := firstSubnet + subnetsUsed.Add(1)
	return &cluster{t: t, dir: t.TempDir(), subnet: fmt.Sprintf("127.%d.%d.", 1+n/256%250, n%256)}
}

// secured makes servers that are added from now on use mutual TLS.
func (c *cluster) secured() *cluster {
	c.authority = must(certs.NewAuthority(filepath.Join(c.dir, "authority")))
	return c
}

// steady makes servers that are added from now on bear with a leader that is late. It is for tests that
// have no fault in them and count on one leader throughout, which a busy machine would otherwise depose.
func (c *cluster) steady() *cluster {
	c.env = append(c.env, "TENURE_ELECTION_TIMEOUT=1s")
	return c
}

// founded starts three servers and founds a cluster on them.
func (c *cluster) founded() *cluster {
	c.t.Helper()
	c.tenure(append([]string{"cluster", "init"}, addresses(c.spares(3))...)...).succeeds()
	return c
}

// spares starts n more servers, on empty directories.
func (c *cluster) spares(n int) []*member {
	c.t.Helper()
	for range n {
		i := len(c.servers) + 1
		m := &member{cluster: c, name: fmt.Sprint("s", i), host: fmt.Sprint(c.subnet, i)}
		m.dir = filepath.Join(c.dir, m.name)
		m.certs = c.issue(certs.Request{Role: certs.Server, Name: m.name, Hosts: []string{m.host}})
		c.servers = append(c.servers, m)
		m.start()
	}
	return slices.Clone(c.servers[len(c.servers)-n:])
}

// start runs the server with its usual command line, and returns once it answers.
func (m *member) start() {
	m.cluster.t.Helper()
	m.launch()
	m.describe()
}

func (m *member) launch() {
	env := m.cluster.env
	if m.cluster.etcd {
		env = append(slices.Clip(env), "TENURE_ETCD_LISTEN="+m.etcdAddress())
	}
	args := []string{"serve", "--name", m.name, "--zone", "zone-" + m.name, "--data-dir", m.dir, "--listen", m.address(), "--certs", m.certs}
	if m.build == "" {
		m.process = launch(m.cluster.t, env, args...)
	} else {
		cmd := exec.Command(m.build, args...)
		cmd.Env = append(os.Environ(), env...)
		m.process = start(m.cluster.t, cmd)
	}
}

// wipe kills the server, and starts it again on an empty directory.
func (m *member) wipe() {
	m.kill()
	check(m.t, os.RemoveAll(m.dir))
	m.start()
}

// direct reaches this server alone, as an operator.
func (m *member) direct() pb.ClusterServiceClient {
	return pb.NewClusterServiceClient(must(m.cluster.operator().Conn.Server(m.address())))
}

func (m *member) describe() (d *pb.Description) {
	m.t.Helper()
	direct := m.direct()
	eventually(m.t, m.name+" to answer", func() bool {
		d, _ = direct.Describe(within(m.t, patience), &pb.DescribeRequest{})
		return d != nil
	})
	return d
}

func addresses(members []*member) (all []string) {
	for _, m := range members {
		all = append(all, m.address())
	}
	return all
}

// issue returns a new directory of certificates, or "" if the cluster has none.
func (c *cluster) issue(r certs.Request) string {
	if c.authority == nil {
		return ""
	}
	dir := must(os.MkdirTemp(c.dir, "certs"))
	check(c.t, c.authority.Issue(dir, r))
	return dir
}

// tenure starts a command, as an operator who knows every server.
func (c *cluster) tenure(args ...string) *process {
	return launch(c.t, []string{
		"TENURE_SERVERS=" + strings.Join(addresses(c.servers), ","),
		"TENURE_CERTS=" + c.issue(certs.Request{Role: certs.Operator, Name: "ann"}),
		"TENURE_TIMEOUT=" + patience.String(),
	}, args...)
}

// reach says how the client package finds the cluster, as somebody with that role and name.
func (c *cluster) reach(role certs.Role, name string) client.Cluster {
	reach := client.Cluster{Servers: addresses(c.servers), Log: slog.New(slog.DiscardHandler)}
	if c.authority != nil {
		reach.TLS = must(client.LoadTLS(c.issue(certs.Request{Role: role, Name: name})))
	}
	return reach
}

func (c *cluster) as(role certs.Role, name string) *operator.Operator {
	o := must(operator.Dial(c.reach(role, name), patience))
	c.t.Cleanup(func() { o.Close() })
	return o
}

func (c *cluster) operator() *operator.Operator { return c.as(certs.Operator, "ann") }

func (c *cluster) status() *pb.StatusResponse {
	c.t.Helper()
	o := c.operator()
	defer o.Close()
	status, err := o.Cluster.Status(c.t.Context(), &pb.StatusRequest{})
	check(c.t, err)
	return status
}

// roles returns the leader, and every other server that was ever added.
func (c *cluster) roles() (leader *member, others []*member) {
	c.t.Helper()
	name := c.status().Leader
	i := slices.IndexFunc(c.servers, func(m *member) bool { return m.name == name })
	return c.servers[i], slices.Delete(slices.Clone(c.servers), i, i+1)
}

// settles waits until these are the voters, under their present ids, and all of them keep up.
func (c *cluster) settles(voters ...*member) {
	c.t.Helper()
	eventually(c.t, fmt.Sprint("the voters to be ", addresses(voters)), func() bool {
		status := c.status()
		return status.Change == nil && len(status.Servers) == len(voters) && int(status.Tolerates) == (len(voters)-1)/2 &&
			!slices.ContainsFunc(voters, func(m *member) bool {
				d := m.describe()
				return d.Stage != pb.Description_MEMBER || d.Server.Role != pb.Voter || d.Configuration.Number != status.Config
			})
	})
}

// join starts a node, which is dropped when the test ends.
func (c *cluster) join(config client.Config) *client.Node {
	c.t.Helper()
	config.Cluster = c.reach(certs.Node, config.Name)
	config.Margin = cmp.Or(config.Margin, client.NoMargin)
	config.Tuning.CallTimeout = max(config.TTL, 10*time.Second) // Or a slow call would pass for one that had no leader.
	node, err := client.Join(within(c.t, patience), config)
	check(c.t, err)
	c.t.Cleanup(node.Drop)
	return node
}

// holder starts a node that holds a shard of its own name.
func (c *cluster) holder(name string, ttl time.Duration) (*client.Node, *client.Lease) {
	c.t.Helper()
	node := c.join(client.Config{Name: name, TTL: ttl})
	lease, err := node.Acquire(within(c.t, patience), name)
	check(c.t, err)
	return node, lease
}

// stillHeld fails unless the lease has been held without a break, and can be written under.
func stillHeld(t *testing.T, lease *client.Lease) {
	t.Helper()
	if _, err := lease.Put(within(t, patience), "proof", nil); err != nil || !lease.Held() {
		t.Fatalf("the lease on %s was lost: %v, %v", lease.Shard(), lease.Err(), err)
	}
}

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !happened(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func await[T any](t *testing.T, what string, from <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-from:
	case <-time.After(patience):
		t.Fatalf("gave up waiting for %s", what)
	}
	return v
}

func matches(t *testing.T, text string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(text) {
			t.Fatalf("nothing matches %q in:\n%s", pattern, text)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// must is for what fails only if the machine or the test is broken. Whatever is under test gets check.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
