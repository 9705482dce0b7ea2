//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
	"tenure/verify/known"
)

// These run on the real clock, so their ttl leaves room for a busy machine. testdata/python_servers.py has the shortest.
const pythonTTL = 8 * time.Second

// steadyPython returns a Python node that leads orders/1. Connections to the servers that it is cut off from are refused.
func (c *cluster) steadyPython(certs string, cutOffFrom ...*member) *process {
	cmd := python(c.t, "testdata/python_holder.py", strings.Join(addresses(c.servers), ","), "a", certs)
	cmd.Env = append(cmd.Env, "TTL="+strings.TrimSuffix(pythonTTL.String(), "s"))
	for _, m := range cutOffFrom {
		cmd.Args = append(cmd.Args, m.host)
	}
	node := start(c.t, cmd)
	node.prints(`(?m)^token \d+`)
	return node
}

// neverLapses waits until any renewal from before now would have run out.
func (p *process) neverLapses() {
	p.t.Helper()
	time.Sleep(pythonTTL)
	if !regexp.MustCompile(`^(token None\n)?token \d+\n$`).MatchString(p.stdout.String()) {
		p.t.Errorf("its lease did not last: %s\n%s", &p.stdout, &p.stderr)
	}
}

// Add a fault here when either client is found wanting, so that the cure reaches both.
func TestBothClientsKeepTheirLeasesWhen(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(c *cluster, python *process){
		"the servers are killed in turn": func(c *cluster, _ *process) {
			for _, m := range c.servers {
				m.kill()
				time.Sleep(time.Second)
				m.start()
				c.settles(c.servers...)
			}
		},
		"the servers are frozen in turn": func(c *cluster, _ *process) {
			for _, m := range c.servers {
				m.freeze()
				time.Sleep(time.Second)
				m.thaw()
				c.settles(c.servers...)
			}
			leader, _ := c.roles()
			leader.freeze()
		},
		"every server is replaced and falls silent": func(c *cluster, python *process) {
			newcomers := c.spares(3)
			c.tenure(append([]string{"cluster", "reshape"}, addresses(newcomers)...)...).succeeds()
			python.prints("the servers are .*" + newcomers[0].httpAddress())
			leader, _ := c.roles()
			for _, m := range c.servers[:3] {
				m.freeze()
			}
			leader.kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t).founded()
			_, lease := c.holder("go", pythonTTL)
			node := c.steadyPython("")
			fault(c, node)
			node.neverLapses()
			stillHeld(t, lease)
		})
	}
}

func TestAPythonNodeJoinsAndLeadsWithNoWayToTheLeader(t *testing.T) {
	c := newCluster(t).secured().steady().founded()
	leader, _ := c.roles()
	c.steadyPython(c.issue(certs.Request{Role: certs.Node, Name: "a"}), leader).neverLapses()
}

func TestAPythonNodeTakesOnlyARenewalThatWorks(t *testing.T) {
	c := newCluster(t).secured().founded()
	own := certs.Request{Role: certs.Node, Name: "a"}
	inUse := filepath.Join(t.TempDir(), "certs")
	deliver := func(dir string) {
		check(t, os.Symlink(dir, inUse+".new"))
		check(t, os.Rename(inUse+".new", inUse))
	}
	deliver(c.issue(own))
	node := c.steadyPython(inUse)

	half := c.issue(own)
	check(t, os.Rename(filepath.Join(c.issue(own), certs.KeyFile), filepath.Join(half, certs.KeyFile)))
	for complaint, dir := range map[string]string{
		"cannot be loaded":                         half,
		"do not work: FORBIDDEN":                   c.issue(certs.Request{Role: certs.Node, Name: "b"}),
		"do not work: .*BAD_CERTIFICATE":           c.issue(certs.Request{Role: certs.Node, Name: "a", Lifetime: -time.Minute}),
		"do not work: .*CERTIFICATE_VERIFY_FAILED": anotherCluster(t).secured().issue(own),
	} {
		deliver(dir)
		node.prints(complaint)
	}
	for _, m := range c.servers { // So that it must dial.
		m.kill()
		m.start()
		c.settles(c.servers...)
	}
	node.neverLapses()
	deliver(c.issue(own))
	node.prints("reloaded the certificates")
}

func TestAPythonNodeDoesNotChooseBetweenTwoClusters(t *testing.T) {
	ours, theirs := newCluster(t).founded(), anotherCluster(t).founded()
	servers := append(addresses(ours.servers[:2]), theirs.servers[0].address())
	start(t, python(t, "testdata/python_holder.py", strings.Join(servers, ","), "a", "")).fails("WRONG_CLUSTER",
		ours.status().ClusterId+" is at "+ours.servers[0].httpAddress(), theirs.status().ClusterId+" is at "+theirs.servers[0].httpAddress())
}

func (c *cluster) pythonProgram(story string) *process {
	return start(c.t, python(c.t, "testdata/python_programs.py", strings.Join(addresses(c.servers), ","), story))
}

func TestThePythonClientCopesWithItsProgram(t *testing.T) {
	t.Parallel()
	for _, story := range []string{"slow_positions", "positions_that_compute", "positions_that_raise", "close_in_a_handler", "no_more_threads", "no_margin", "many_shards",
		"more_hung_positions_than_threads", "sound_positions_behind_hung_ones", "positions_that_queue", "positions_that_overtake", "last_positions_that_queue", "slow_last_position"} {
		t.Run(story, func(t *testing.T) { newCluster(t).founded().pythonProgram(story).succeeds() })
	}
}

func TestAPythonNodeKeepsItsLeaseBesideBusyThreads(t *testing.T) {
	c, bug := newCluster(t).founded(), known.Bug(t, "python-busy-threads")
	program := c.pythonProgram("busy_threads")
	if program.succeeds(); strings.Contains(program.stdout.String(), "lapsed") {
		bug.Errorf("its lease lapsed")
	}
}

func TestAPythonNodeThatIsDrainedGivesItsLastPositionFirst(t *testing.T) {
	c := newCluster(t).steady().founded()
	program := c.pythonProgram("last_position_in_a_drain")
	program.prints("ready")
	c.tenure("node", "drain", "a", "--no-wait").succeeds()
	program.succeeds()
}

func TestAPythonNodeThatIsDrainedKeepsItsMarginThoughTheClockSteps(t *testing.T) {
	c := newCluster(t).steady().founded()
	program := c.pythonProgram("clock_steps_forward")
	program.prints("ready")
	c.tenure("node", "drain", "a", "--no-wait").succeeds()
	program.succeeds()
	var failovers []*pb.Failover
	eventually(t, "the handover to be recorded", func() bool {
		answer, _ := c.operator().Leases.Failovers(t.Context(), &pb.FailoversRequest{Shard: "s"})
		failovers = answer.GetFailovers()
		return len(failovers) > 0
	})
	if failovers[0].Cause != pb.Failover_HANDED_OVER {
		t.Errorf("the drain is recorded as %v", failovers[0])
	}
}
