//go:build linux

package e2e

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/network/certs"
)

// install copies a certificate over the server's, and waits until it shows that.
func (m *member) install(dir string) {
	m.t.Helper()
	for _, name := range []string{certs.AuthorityFile, certs.CertFile, certs.KeyFile} {
		check(m.t, os.WriteFile(filepath.Join(m.certs, name), must(os.ReadFile(filepath.Join(dir, name))), 0o600))
	}
	wanted, config := must(certs.Inspect(dir)).Certificate, must(client.LoadTLS(dir))
	eventually(m.t, m.name+" to show its new certificate", func() bool {
		conn, err := tls.Dial("tcp", m.httpAddress(), config)
		if err != nil {
			return false
		}
		defer conn.Close()
		shown := must(certs.CallerOf(new(conn.ConnectionState()))).Certificate
		return shown.Name == wanted.Name && shown.NotBeforeUnix == wanted.NotBeforeUnix
	})
}

func TestABannedServerIsCutOffUntilItHasANewCertificate(t *testing.T) {
	c := newCluster(t).secured().founded()
	c.settles(c.servers...) // Init waits only for a leader, and a ban counts only the servers that take part.
	_, lease := c.holder("n", time.Minute)
	banned, others := c.roles()
	c.tenure("certs", "ban", "server", banned.name, "--force").succeeds()
	c.refuses(banned.certs, others...)
	eventually(t, "the others to go on without it", func() bool { status := c.status(); return status.Leader != banned.name && status.Tolerates == 0 })
	stillHeld(t, lease)
	c.tenure("certs", "ban", "server", others[0].name, "--force").fails("no majority", others[0].name+" has that certificate")

	// The ban is in force from a server's start, and nothing reaches the banned one by the links that the others dial.
	for _, m := range others {
		m.kill()
	}
	reached := banned.describe().CommitIndex
	for _, m := range others {
		m.start()
		m.prints(`refused a connection to the Raft port.*server ` + banned.name + ` has been banned`)
	}
	put(t, lease, "unseen", "by the banned server")
	equal(t, banned.describe().CommitIndex, reached)

	spare := c.spares(1)[0]
	spare.install(banned.certs)
	c.tenure("cluster", "replace", banned.name, spare.address()).fails("has been banned")
	spare.kill()
	c.servers = c.servers[:3]

	renewed := filepath.Join(c.dir, "renewed")
	check(t, os.CopyFS(renewed, os.DirFS(banned.certs)))
	check(t, c.authority.Issue(renewed, certs.Request{Role: certs.Server, Name: banned.name}))
	c.tenure("certs", "ban", "server", banned.name, "--older-than", renewed).succeeds()
	banned.install(renewed)
	c.settles(c.servers...)
	stillHeld(t, lease)
}

// These are the steps of docs/operate/teams.md, for a cluster that was set up with the one certificate from `tenure certs init`.
func TestServersThatShareACertificateAreGivenTheirOwnWithNoRestart(t *testing.T) {
	c := newCluster(t)
	dir := c.dir
	c.tenure("certs", "init", "--dir", dir, "--hosts", c.subnet+"1,"+c.subnet+"2,"+c.subnet+"3").succeeds()
	c.authority = must(certs.OpenAuthority(dir + "/authority"))
	for _, m := range c.spares(3) {
		m.kill()
		m.certs = filepath.Join(c.dir, "certs-of-"+m.name)
		check(t, os.CopyFS(m.certs, os.DirFS(dir+"/server")))
		m.start()
	}
	c.tenure(append([]string{"cluster", "init"}, addresses(c.servers)...)...).succeeds()
	c.settles(c.servers...)
	_, lease := c.holder("n", time.Minute)
	c.tenure("certs", "ban", "server", "s1", "--force").fails("shares the certificate of server server")
	c.tenure("certs", "ban", "server", "server", "--dir", dir).fails("no majority", "certs issue server")

	session := must(pb.NewSessionServiceClient(c.servers[0].dial(c.presenting(dir + "/operator"))).Open(within(t, patience)))
	check(t, session.Send(&pb.Calls{Calls: []*pb.Call{{Id: 1, Request: &pb.Call_Ban{Ban: &pb.BanRequest{Role: "server", Name: "server"}}}}}))
	for answered := false; !answered; {
		for _, answer := range must(session.Recv()).Answers {
			matches(t, answer.GetRefusal().GetMessage(), "in a session")
			answered = true
		}
	}

	c.tenure("certs", "issue", "server", "s1", "s2", "s3", "--dir", dir).succeeds()
	for _, m := range c.servers {
		m.install(dir + "/server-" + m.name)
	}
	c.tenure("certs", "ban", "server", "server", "--dir", dir).succeeds()
	c.refuses(dir+"/server", c.servers...)
	c.settles(c.servers...)
	stillHeld(t, lease)
}
