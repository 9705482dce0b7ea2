//go:build linux

package e2e

import (
	"context"
	"net/http"
	"net/netip"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/certs"
	"tenure/verify/lab/flood"
	"tenure/verify/lab/workload"
)

// counter reads one figure of a server's metrics, which has no labels.
func (m *member) counter(name string) string {
	_, text := m.browse(certs.Operator, http.MethodGet, "/metrics", "")
	_, rest, _ := strings.Cut(text, "\n"+name+" ")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// How long the others wait is for workloads/fleet/bad-callers.yaml to measure. Here each flood is small, and a node, an
// operator and a probe must each be served in the middle of it.
func TestOthersAreServedDuringEachFlood(t *testing.T) {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("callers are charged what their work costs an ordinary build, and this one takes ten times as long")
	}
	c := newCluster(t).steady().secured()
	c.env = append(c.env, "GOMAXPROCS=1") // Or a large machine would give the flood a share that it cannot use up.
	leader, _ := c.founded().roles()
	_, lease := c.holder("honest", 10*time.Second)
	for _, kind := range workload.Floods {
		f := &flood.Flood{Kind: kind, Server: netip.MustParseAddrPort(leader.address()), From: netip.MustParseAddr(c.subnet + "250"), Connections: 6}
		f.TLS = c.reach(certs.Reader, flood.Name).TLS
		if flood.Role(kind) == certs.Node {
			f.TLS = c.reach(certs.Node, flood.Name).TLS
		}
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { _, err := f.Run(ctx); ended <- err }()
		eventually(t, "the flood of "+kind+" to begin", func() bool { return f.Result().Connections >= 6 })
		if kind == "stands" { // It is charged so much that it overdraws however slowly the machine runs.
			before := leader.counter("tenure_caller_pauses_total")
			eventually(t, "the flood to be made to wait", func() bool { return leader.counter("tenure_caller_pauses_total") != before })
		}
		for range 10 {
			time.Sleep(20 * time.Millisecond)
			stillHeld(t, lease)
		}
		c.status()
		equal(t, must(curl{t, c.reach(certs.Reader, "probe").TLS}.try(leader, http.MethodGet, "/livez", "")).status, http.StatusOK)
		stop()
		check(t, await(t, "the flood of "+kind+" to end", ended))
	}
}

func TestABannedCertificateIsCutOffEverywhereUntilThatIsLifted(t *testing.T) {
	c := newCluster(t).secured().founded()
	stolen := c.reach(certs.Node, "n")
	_, lease := c.holder("n", 2*time.Second)
	_, bystander := c.holder("other", time.Minute)
	describeAs := func(who client.Cluster, m *member) pb.Reason {
		_, err := pb.NewClusterServiceClient(m.dial(who.TLS)).Describe(within(t, patience), &pb.DescribeRequest{})
		return pb.RefusalOf(err).GetReason()
	}
	cutOffAt := func(members ...*member) {
		for _, m := range members {
			eventually(t, m.name+" to refuse it", func() bool { return describeAs(stolen, m) == pb.Reason_UNAUTHENTICATED })
			curl{t, stolen.TLS}.post(m, "cluster/describe", "").refused(http.StatusUnauthorized, "UNAUTHENTICATED")
		}
	}

	c.tenure("certs", "ban", "server", "s1").fails("a server cannot be banned")
	c.tenure("certs", "ban", "operator", "ann").fails("would ban the certificate that asks")
	_, err := c.operator().Cluster.Ban(t.Context(), &pb.BanRequest{Role: "operator", Name: "ann", By: &pb.Certificate{Role: "operator", Name: "bob"}})
	equal(t, pb.RefusalOf(err).GetReason(), pb.Reason_INVALID)
	equal(t, c.tenure("certs", "ban", "node", "n").succeeds("is banned").stderr.String(), "")
	c.tenure("certs", "bans").succeeds(`node +n +ann +every certificate`)
	cutOffAt(c.servers...)
	eventually(t, "its open sessions to stop renewing", func() bool {
		now, err := c.operator().Leases.Get(t.Context(), &pb.GetLeaseRequest{Shard: "n"})
		return err == nil && now.Holder == "" && !lease.Held()
	})
	stillHeld(t, bystander)

	// One server reads it from its own disk, and another gets it in a snapshot.
	_, others := c.roles()
	others[0].kill()
	others[0].start()
	c.settles(c.servers...)
	others[1].wipe()
	c.settles(c.servers...)
	cutOffAt(others...)
	file := filepath.Join(c.dir, "backup")
	c.tenure("backup", file).succeeds()
	restoredFrom(t, file).tenure("certs", "bans").succeeds(`node +n +ann`)

	c.tenure("certs", "ban", "node", "n", "--older-than", c.issue(certs.Request{Role: certs.Node, Name: "other"})).fails("is that of node other")
	c.tenure("certs", "ban", "node", "n", "--older-than", c.issue(certs.Request{Role: certs.Node, Name: "n"})).succeeds()
	c.holder("n", time.Minute)
	cutOffAt(c.servers...)

	c.tenure("certs", "unban", "node", "n").succeeds()
	eventually(t, "the old certificate to be let in", func() bool { return describeAs(stolen, others[0]) == 0 })
}

func TestANodeCannotRegisterWhatWouldSteerATerminal(t *testing.T) {
	c := newCluster(t).founded()
	for _, r := range []*pb.RegisterRequest{{Node: "n\x1b[2J"}, {Node: "n", Address: "\x1b[2J"}, {Node: "n", Zone: "a\nb"}, {Node: "n", Zone: "\u009b2J"}} {
		refusedWith(t, pb.Reason_INVALID)(c.operator().Nodes.Register(t.Context(), r))
	}
}
