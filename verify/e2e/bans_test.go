//go:build linux

package e2e

import (
	"crypto/rand"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/network/certs"
)

// refuses waits until each of the servers turns the certificate in dir away.
func (c *cluster) refuses(dir string, servers ...*member) {
	c.t.Helper()
	for _, m := range servers {
		eventually(c.t, m.name+" to refuse the certificate", func() bool {
			// A ban that arrives in the midst of a call closes its connection.
			reply, err := curl{c.t, c.presenting(dir)}.try(m, http.MethodPost, "/v1/cluster/describe", "")
			return err == nil && reply.status == http.StatusUnauthorized
		})
	}
}

func TestABanEndsSessionsAndWatchesUntilItIsLifted(t *testing.T) {
	c := newCluster(t).steady().secured().founded()
	thief, stolen := c.holder("thief", 2*time.Second)
	_, honest := c.holder("honest", time.Minute)
	dir := c.issueFor(certs.Reader, "router")
	leader, others := c.roles()
	watch := must(pb.NewLeaseServiceClient(leader.dial(c.presenting(dir))).Watch(t.Context(), &pb.WatchRequest{}))
	session := must(pb.NewSessionServiceClient(others[0].dial(c.presenting(dir))).Open(t.Context()))
	must(watch.Recv())
	must(session.Recv())

	c.tenure("certs", "ban", "node", "theif").fails("there is no node theif", "--force")
	c.tenure("certs", "ban", "reader", "thief").fails("there is no reader thief")
	c.tenure("certs", "ban", "nodes", "thief").fails("not a role")
	c.tenure("certs", "ban", "operator", "ann").fails("the certificate that asks")
	c.tenure("certs", "unban", "node", "thief").fails("there is no ban")
	c.tenure("certs", "bans").succeeds(`^ROLE.*\n$`)

	c.tenure("certs", "ban", "node", "thief").succeeds()
	c.tenure("certs", "ban", "reader", "router").succeeds()
	c.tenure("certs", "bans").succeeds(`node +thief +ann`, `reader +router`)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for watch.RecvMsg(new(pb.WatchResponse)) == nil || session.RecvMsg(new(pb.Delivery)) == nil {
		}
	}()
	await(t, "the watch and the session to end", ended)
	eventually(t, "the thief's lease to lapse", func() bool { return !stolen.Held() })
	_, err := client.Join(within(t, 2*time.Second), client.Config{Name: "thief", TTL: time.Minute, Margin: client.NoMargin, Cluster: c.reach(certs.Node, "thief")})
	matches(t, err.Error(), "has been banned")
	stillHeld(t, honest)

	thief.Drop() // Otherwise it may be heard again first, and keep the name.
	c.tenure("certs", "unban", "node", "thief").succeeds()
	c.join(client.Config{Name: "thief", TTL: time.Minute})
}

func TestABanOutlastsElectionsRestartsSnapshotsAndBackups(t *testing.T) {
	c := newCluster(t).secured().founded()
	request, renewed := certs.Request{Role: certs.Node, Name: "n"}, filepath.Join(c.dir, "renewed")
	stolen := c.issue(request)
	check(t, os.CopyFS(renewed, os.DirFS(stolen)))
	check(t, c.authority.Issue(renewed, request))
	c.tenure("certs", "ban", "node", "n", "--older-than", renewed).succeeds()
	c.tenure("cluster", "transfer").succeeds()
	c.refuses(stolen, c.servers...)

	newcomers := c.spares(3)
	c.reshape(addresses(newcomers)).succeeds()
	for _, m := range c.servers {
		m.kill()
	}
	c.servers = newcomers
	for _, m := range newcomers {
		m.start()
	}
	c.refuses(stolen, newcomers...)

	file := filepath.Join(c.dir, "backup")
	c.tenure("backup", file, "--certs", c.issueFor(certs.Reader, "r")).fails("tenure certs issue backup")
	c.tenure("backup", file, "--certs", c.issueFor(certs.Backup, "nightly")).succeeds()
	for _, m := range newcomers {
		m.kill()
	}
	for _, m := range newcomers {
		m.dir += "-restored"
		c.tenure("restore", file, "--data-dir", m.dir, "--old-servers-stopped").succeeds()
		m.start()
	}
	c.tenure(append([]string{"cluster", "init"}, addresses(newcomers)...)...).succeeds()
	c.refuses(stolen, newcomers...)
	curl{t, c.presenting(renewed)}.ask(c, "cluster/status", "").ok()
}

func TestAServerWithNoStateYetEnforcesBans(t *testing.T) {
	c := newCluster(t).secured().founded()
	_, lease := c.holder("n", time.Minute)
	ballast := make([]byte, pb.MaxValueBytes)
	for _, key := range []string{"a", "b", "c", "d"} {
		rand.Read(ballast)
		put(t, lease, key, string(ballast))
	}
	c.env = append(c.env, "TENURE_SNAPSHOT_RATE=1024")
	newcomer := c.spares(1)[0]
	c.tenure("cluster", "replace", "s1", newcomer.address(), "--no-wait").succeeds()
	c.tenure("certs", "ban", "reader", "elsewhere", "--force").succeeds()
	c.refuses(c.issueFor(certs.Reader, "elsewhere"), newcomer)
	equal(t, newcomer.describe().Stage, pb.Description_JOINING)
}
