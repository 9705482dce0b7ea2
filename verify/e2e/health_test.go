//go:build linux

package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
)

// comesToSay waits until `tenure health` finds the cluster serving, and prints something that matches.
func (c *cluster) comesToSay(pattern string, flags ...string) {
	c.t.Helper()
	eventually(c.t, "health to say "+pattern, func() bool {
		health := c.tenure(append([]string{"health"}, flags...)...)
		return health.exitCode() == 0 && regexp.MustCompile(pattern).MatchString(health.stdout.String())
	})
}

func TestALeaderWhoseCertificateExpiresGivesWayAndIsNotReady(t *testing.T) {
	c := newCluster(t).secured().steady().founded()
	leader, _ := c.roles()
	request := certs.Request{Role: certs.Server, Name: leader.name, Lifetime: 8 * time.Second}
	check(t, c.authority.Issue(leader.certs, request))
	c.comesToSay(leader.name + " cannot be counted on: .*its certificate has expired")
	kubelet := curl{t, c.presenting("")}
	kubelet.tls.InsecureSkipVerify = true
	eventually(t, "it to be unready", func() bool {
		return must(kubelet.try(leader, http.MethodGet, "/readyz", "")).status == http.StatusServiceUnavailable
	})
	request.Lifetime = time.Hour
	check(t, c.authority.Issue(leader.certs, request))
	c.comesToSay("^healthy")
}

func TestALeaderThatIsMissedWhenTheAuthorityIsReplacedGivesWay(t *testing.T) {
	c := newCluster(t).secured().steady().founded()
	c.comesToSay("^healthy")
	leader, others := c.roles()
	c.authority = must(certs.NewAuthority(t.TempDir()))
	trustedBy := func(dir string) []byte { return must(os.ReadFile(filepath.Join(dir, certs.AuthorityFile))) }
	for _, m := range others {
		check(t, c.authority.Issue(m.certs, certs.Request{Role: certs.Server, Name: m.name}))
		m.prints("keeping the certificates in use.*another authority")
		check(t, os.WriteFile(filepath.Join(m.certs, certs.AuthorityFile), slices.Concat(trustedBy(m.certs), trustedBy(leader.certs)), 0o600))
	}
	c.comesToSay(leader.name + " cannot be counted on: .*no longer accept each other's certificates")
}

// So it seems to servers that do not look at their files during the middle steps of a rotation.
func TestAnotherAuthorityIsTakenUpOnceMostServersHaveItsFiles(t *testing.T) {
	c := newCluster(t).secured().steady().founded()
	c.comesToSay("^healthy")
	c.authority = must(certs.NewAuthority(t.TempDir()))
	for _, some := range [][]*member{c.servers[:2], c.servers[2:]} {
		for _, m := range some {
			check(t, c.authority.Issue(m.certs, certs.Request{Role: certs.Server, Name: m.name}))
		}
		some[0].prints("reloaded the certificates")
	}
	c.comesToSay("^healthy")
}

func TestAServerWhoseFlagsHaveChangedIsReportedAndNotHandedTheLead(t *testing.T) {
	c := newCluster(t).steady().founded()
	c.settles(c.servers...)
	_, followers := c.roles()
	m := followers[0]
	restart := func(flags ...string) {
		m.kill()
		m.process = launch(t, c.env, append([]string{"serve", "--name", m.name, "--data-dir", m.dir, "--listen", m.address()}, flags...)...)
	}
	restart("--zone=zone-"+m.name, "--http-listen="+m.host+":17409")
	c.comesToSay(m.name + " cannot be counted on: .*sent to " + m.httpAddress())
	c.tenure("cluster", "transfer", followers[1].name).succeeds()
	c.tenure("cluster", "transfer", m.name).fails("new callers cannot reach " + m.name)
	restart("--zone=elsewhere")
	c.comesToSay(`^degraded\n  ` + m.name + ` runs with the zone "elsewhere", but joined with "zone-.*\n$`)
	plan := c.tenure(append([]string{"cluster", "reshape", "--dry-run"}, addresses(c.servers)...)...).succeeds()
	matches(t, plan.stderr.String(), "warning: "+m.name+" runs with the zone")
	restart("--zone=zone-" + m.name)
	c.comesToSay("^healthy")
}

func TestATeamIsToldOfItsOwnUnledShardsAndOfNoOthers(t *testing.T) {
	c := newCluster(t).secured().founded()
	nodes := c.as(certs.Node, "n").Nodes
	n, err := nodes.Register(t.Context(), &pb.RegisterRequest{Node: "n", RequestId: 1})
	check(t, err)
	_, err = nodes.Stand(t.Context(), &pb.StandRequest{Node: "n", Incarnation: n.Incarnation, Candidacies: []*pb.Candidacy{{Shard: "kv/1", Unfit: true}}})
	check(t, err)
	c.comesToSay(`it has 1 unled shard \(kv/1`, "--certs", c.issueFor(certs.Reader, "ours", "billing/", "kv/"))
	c.comesToSay("^healthy", "--certs", c.issueFor(certs.Reader, "theirs", "search/"))
}

// Each has a watchdog of its own, which gives up only that one.
func TestTheShardsOfAKilledHoldAreUnled(t *testing.T) {
	c := newCluster(t).steady().founded()
	hold := c.tenure("hold", "a", "b", "--node", "killed-"+c.subnet, "--fenced", "--no-position", "--promote=true", "--demote=true", "--stop=true")
	hold.prints("msg=leading shard=a") // Killed in a promotion, it would have that lease kept for all of --promote-time.
	hold.prints("msg=leading shard=b")
	hold.signal(syscall.SIGKILL)
	eventually(t, "both to be vacant", func() bool { return c.status().Leases == 0 })
	nodes := c.operator().Nodes
	dead := must(nodes.List(t.Context(), &pb.ListNodesRequest{})).Nodes[0]
	eventually(t, "the watchdog to free the name", func() bool {
		_, err := nodes.Heartbeat(t.Context(), &pb.HeartbeatRequest{Node: dead.Name, Incarnation: dead.Incarnation})
		return pb.RefusalOf(err).GetReason() == pb.Reason_STALE_INCARNATION
	})
	c.comesToSay("it has 2 unled shards")
}
