//go:build linux

package e2e

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
)

// python runs a program that imports the client.
func python(t *testing.T, args ...string) *exec.Cmd {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("this needs python3")
	}
	for _, pattern := range []string{"../../python/*/*.py", "testdata/*.py"} {
		for _, path := range must(filepath.Glob(pattern)) {
			must(os.ReadFile(path)) // So that a cached result does not outlive it.
		}
	}
	cmd := exec.Command("python3", args...)
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "PYTHONPATH=../../python", "PYTHONDONTWRITEBYTECODE=1"}
	return cmd
}

var pythonShards = []string{"s/1", "s/2", "s/3", "s/4"}

// A pythonFleet is three nodes that run the Python client, and stand for the same shards.
type pythonFleet struct {
	*cluster
	names []string
	nodes []*process
	dice  *rand.Rand
}

func newPythonFleet(t *testing.T, rule string) *pythonFleet {
	if _, err := exec.LookPath("python3"); err != nil || testing.Short() {
		t.Skip("this needs python3, and up to half a minute")
	}
	f := &pythonFleet{cluster: newCluster(t).founded(), names: []string{"a", "b", "c"}}
	seed := rand.Uint64()
	t.Log("the faults are drawn from seed", seed)
	f.dice = rand.New(rand.NewPCG(seed, 0))
	var urls []string
	for _, m := range f.servers {
		urls = append(urls, "http://"+m.httpAddress())
	}
	for _, name := range f.names {
		cmd := python(t, "testdata/python_node.py", fmt.Sprint(seed, name), rule, name,
			strings.Join(urls, ","), strings.Join(pythonShards, ","))
		f.nodes = append(f.nodes, start(t, cmd))
	}
	return f
}

// An act is a time for which a node has been told that it may act on a shard.
type act struct {
	node, shard string
	token       uint64
	from, to    float64
}

// acts returns all so far, in order of beginning.
func (f *pythonFleet) acts() (all []act) {
	for i, p := range f.nodes {
		for line := range strings.Lines(p.stdout.String()) {
			a := act{node: f.names[i]}
			fmt.Sscan(line, &a.shard, &a.token, &a.from, &a.to)
			if strings.HasSuffix(line, "\n") && a.from < a.to {
				all = append(all, a)
			}
		}
	}
	slices.SortFunc(all, func(a, b act) int { return cmp.Compare(a.from, b.from) })
	return all
}

// judge counts the handovers, and reports the first act that begins under a lower token than the one before, or under
// a higher one before that has ended.
func (f *pythonFleet) judge() (handovers int, err error) {
	last := map[string]act{}
	for _, a := range f.acts() {
		before := last[a.shard]
		if a.token != before.token {
			handovers++
			if a.token < before.token || a.from < before.to {
				return handovers, fmt.Errorf("two hold a shard: %+v and %+v", before, a)
			}
		}
		last[a.shard] = a
	}
	return handovers, nil
}

// leads waits for a node to act under the shard's present token, and returns the lease.
func (f *pythonFleet) leads(shard string, wanted func(*pb.Lease) bool) (lease *pb.Lease) {
	f.t.Helper()
	o := f.operator()
	eventually(f.t, shard+" to be led", func() bool {
		lease, _ = o.Leases.Get(f.t.Context(), &pb.GetLeaseRequest{Shard: shard})
		return wanted(lease) && slices.ContainsFunc(f.acts(), func(a act) bool { return a.token == lease.GetToken() })
	})
	return lease
}

// mend ends the faults of the nodes' network, once each is ready for the signal.
func (f *pythonFleet) mend() {
	eventually(f.t, "all to register", func() bool { return int(f.status().Nodes) == len(f.nodes) })
	for _, p := range f.nodes {
		p.signal(syscall.SIGUSR1)
	}
}

// moveAll returns a while after the node has acted on every shard, or two have held one. A client that breaks the rules may never do the first.
func (f *pythonFleet) moveAll(node string) {
	f.t.Helper()
	o := f.operator()
	defer o.Close()
	began := len(f.acts())
	eventually(f.t, node+" to lead every shard", func() bool {
		acts := f.acts()[began:]
		unmoved := slices.DeleteFunc(slices.Clone(pythonShards), func(shard string) bool {
			return slices.ContainsFunc(acts, func(a act) bool { return a.node == node && a.shard == shard })
		})
		for _, shard := range unmoved {
			if lease, err := o.Leases.Get(f.t.Context(), &pb.GetLeaseRequest{Shard: shard}); err == nil && lease.Holder != node {
				o.Leases.Move(f.t.Context(), &pb.MoveRequest{Shard: shard, Node: node}) // It is refused until the node is live.
			}
		}
		_, shared := f.judge()
		return len(unmoved) == 0 || shared != nil
	})
	time.Sleep(time.Second)
}

// steer moves each shard to some node, or revokes its lease. Many of those are refused.
func (f *pythonFleet) steer() {
	o := f.operator()
	defer o.Close()
	for _, shard := range pythonShards {
		if f.dice.IntN(8) > 0 {
			o.Leases.Move(f.t.Context(), &pb.MoveRequest{Shard: shard, Node: f.names[f.dice.IntN(len(f.names))]})
		} else if lease, err := o.Leases.Get(f.t.Context(), &pb.GetLeaseRequest{Shard: shard}); err == nil {
			o.Leases.Revoke(f.t.Context(), &pb.RevokeRequest{Shard: shard, Token: lease.Token})
		}
	}
	time.Sleep(700 * time.Millisecond)
}

func TestThePythonClientNeverSharesAShard(t *testing.T) {
	f := newPythonFleet(t, "page")
	eventually(t, "the first grants", func() bool { return len(f.acts()) > 0 })
	for range 3 {
		leader, _ := f.roles()
		frozen := f.nodes[f.dice.IntN(len(f.nodes))]
		f.steer()
		frozen.freeze()
		f.steer()
		f.steer()
		leader.kill()
		f.steer()
		frozen.thaw()
		leader.start()
		f.steer()
	}
	eventually(t, "enough handovers to judge by", func() bool {
		f.steer()
		handovers, err := f.judge()
		check(t, err)
		return handovers >= 25
	})

	f.mend()
	f.moveAll("b")
	f.moveAll("a")
	f.tenure("node", "drain", "a", "--no-wait").succeeds()
	for _, shard := range pythonShards {
		f.leads(shard, func(l *pb.Lease) bool { return l.GetHolder() != "a" })
	}
	handovers, err := f.judge()
	check(t, err)
	t.Log(handovers, "handovers")
}

func TestThePythonClientFollowsAReshapeAndLeavesAServerThatFails(t *testing.T) {
	t.Parallel()
	if out, err := python(t, "testdata/python_servers.py").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

func TestThePythonClientOutlivesAnAnswerThatIsCutShortAnywhere(t *testing.T) {
	t.Parallel()
	if out, err := python(t, "testdata/python_cuts.py").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

func TestThePythonClientEndsALeaseWhenTheRulesSay(t *testing.T) {
	t.Parallel()
	if out, err := python(t, "testdata/python_deadlines.py").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

func TestThePythonClientBidsOnlyWhatStillHolds(t *testing.T) {
	t.Parallel()
	if out, err := python(t, "testdata/python_bids.py").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

// This shows that TestThePythonClientNeverSharesAShard can fail, and why the page does not have a simple client release what it has not heard of.
func TestAClientThatReleasesOrphansAsTheyAreReportedSharesAShard(t *testing.T) {
	f := newPythonFleet(t, "orphans")
	f.mend()
	eventually(t, "two to hold a shard", func() bool {
		f.moveAll("b")
		f.moveAll("a")
		_, err := f.judge()
		return err != nil
	})
}

// The server dies between the head of a refusal and its body, which would have said whether it is final.
func TestThePythonClientTakesHalfARefusalForNoAnswer(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(pb.AnsweredByHeader, "ours")
		w.Header().Set("Content-Length", "100")
		w.WriteHeader(http.StatusConflict)
	}))
	defer server.Close()
	start(t, python(t, "-c", `import sys, tenure_client; tenure_client.Node(sys.argv[1], "n", [], len, margin=0)`, server.URL)).
		prints("is being tried again: .*IncompleteRead")
}

// pythonHolder stands for orders/1, and prints each change of its token.
func (c *cluster) pythonHolder(name, certs string, env ...string) *process {
	cmd := python(c.t, "testdata/python_holder.py", strings.Join(addresses(c.servers), ", "), name, certs)
	cmd.Env = append(cmd.Env, env...)
	return start(c.t, cmd)
}

// The newcomers' certificates name none of their hosts, and the ttl is too long for an expiry to pass for a handover.
func TestAPythonNodeFollowsASwapOfAllServersUnderTLSAndHandsOverWhenClosed(t *testing.T) {
	c := newCluster(t).secured().founded()
	a := c.pythonHolder("a", c.issue(certs.Request{Role: certs.Node, Name: "a"}))
	a.prints(`(?m)^token \d+`)
	newcomers := c.spares(3)
	old := c.servers[:3]
	for _, m := range newcomers {
		m.kill()
		m.certs = old[0].certs
		m.start()
	}
	c.tenure(append([]string{"cluster", "reshape"}, addresses(newcomers)...)...).succeeds()
	a.prints("the servers are .*" + newcomers[0].httpAddress())
	for _, m := range old {
		m.kill()
	}
	b := c.pythonHolder("b", c.issue(certs.Request{Role: certs.Node, Name: "b"}), "TTL=6") // Its twin waits for most of that.
	b.prints("token None")
	a.signal(syscall.SIGTERM)
	a.succeeds()
	b.prints(`(?m)^token \d+`)

	b.freeze()
	c.pythonHolder("b", c.issue(certs.Request{Role: certs.Node, Name: "b"})).prints("token None")
	b.signal(syscall.SIGCONT)
	b.fails("node b has ended.*STALE_INCARNATION")
}

func TestAPythonNodeThatCanNeverJoinSaysWhy(t *testing.T) {
	c := newCluster(t).secured().founded()
	for cause, dir := range map[string]string{
		`FORBIDDEN: node b may not act as node "a"`:    c.issue(certs.Request{Role: certs.Node, Name: "b"}),
		"FORBIDDEN: .* outside the prefixes":           c.issue(certs.Request{Role: certs.Node, Name: "a", Prefixes: pb.Prefixes{"users/"}}),
		"UNAUTHENTICATED: .*BAD_CERTIFICATE":           c.issue(certs.Request{Role: certs.Node, Name: "a", Lifetime: -time.Minute}),
		"UNAUTHENTICATED: .*CERTIFICATE_VERIFY_FAILED": anotherCluster(t).secured().issue(certs.Request{Role: certs.Node, Name: "a"}),
		"UNAUTHENTICATED: .*give certs":                "",
		"must have ca.crt":                             t.TempDir(),
	} {
		c.pythonHolder("a", dir).fails(cause)
	}
}

func TestAPythonNodeStartsAgainUnderItsName(t *testing.T) {
	c := newCluster(t).founded()
	for range 2 {
		a := c.pythonHolder("a", "")
		a.prints(`(?m)^token \d+`)
		a.signal(syscall.SIGTERM)
		a.succeeds()
	}
}
