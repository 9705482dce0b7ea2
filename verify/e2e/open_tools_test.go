//go:build linux

package e2e

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
	"tenure/verify/known"
)

func (c *cluster) backUp() (file string) {
	file = filepath.Join(c.dir, "backup")
	c.tenure("backup", file).succeeds()
	return file
}

// restoreOn stops every server, and runs `cluster init` for those given, on new directories that have the backup.
func (c *cluster) restoreOn(file string, founders []*member, flags ...string) *process {
	for _, m := range c.servers {
		m.kill()
	}
	c.servers = founders
	for _, m := range founders {
		m.dir += "-restored"
		c.tenure("restore", file, "--data-dir", m.dir, "--old-servers-stopped").succeeds()
		m.start()
	}
	return c.tenure(append(append([]string{"cluster", "init"}, flags...), addresses(founders)...)...)
}

func TestARestoredShardWhoseNodesHaveNotReturnedIsListedAsUnled(t *testing.T) {
	old := newCluster(t).founded()
	bug := known.Sometimes(t, "restored-cluster-is-healthy")
	old.holding("a", 1).prints("msg=leading")
	c := restoredFrom(t, old.backUp())
	c.awaitRaise()
	if unled := c.tenure("lease", "list", "--unled").succeeds(); !strings.Contains(unled.stdout.String(), "orders") {
		bug.Errorf("no shard is listed")
	}
}

func TestADefaultBackupShowsNoValue(t *testing.T) {
	c := newCluster(t).founded()
	bug := known.Bug(t, "backups-need-a-key")
	_, lease := c.holder("n", time.Minute)
	put(t, lease, "dsn", "a password")
	if bytes.Contains(must(os.ReadFile(c.backUp())), []byte("a password")) {
		bug.Errorf("the file has it")
	}
}

func TestABanOutlastsARestoreOfAnOlderBackup(t *testing.T) {
	c := newCluster(t).secured().founded()
	bug := known.Sometimes(t, "ban-limits")
	stolen, file := c.issueFor(certs.Node, "n"), c.backUp()
	c.tenure("certs", "ban", "node", "n", "--force").succeeds()
	c.refuses(stolen, c.servers...)
	c.restoreOn(file, c.servers).succeeds()
	if reply, err := (curl{t, c.presenting(stolen)}).try(c.servers[0], http.MethodPost, "/v1/cluster/describe", ""); err == nil && reply.status == http.StatusOK {
		bug.Errorf("the certificate works again")
	}
}

func TestARestoredClusterIsNotFoundedOnServersThatItHasBanned(t *testing.T) {
	c := newCluster(t).secured().founded()
	bug := known.Sometimes(t, "restored-bans-stop-the-founders")
	c.settles(c.servers...)
	for _, name := range []string{"s4", "s5", "s6"} {
		eventually(t, "the ban of "+name, func() bool { return c.tenure("certs", "ban", "server", name, "--force").exitCode() == 0 })
	}
	file := c.backUp()
	if founding := c.restoreOn(file, c.spares(3), "--timeout=3s"); founding.exitCode() != 0 && !founding.hasSaid("banned") {
		bug.Errorf("it has no leader, and the operator is told: %s", &founding.stderr)
	}
}

func TestAnOperatorRefusesAServerThatItHasBanned(t *testing.T) {
	c := newCluster(t).secured().founded()
	bug := known.Sometimes(t, "nodes-believe-a-banned-server")
	c.settles(c.servers...)
	_, others := c.roles()
	banned := others[0]
	eventually(t, "the ban", func() bool { return c.tenure("certs", "ban", "server", banned.name, "--force").exitCode() == 0 })
	if _, err := banned.direct().Describe(within(t, patience), &pb.DescribeRequest{}); err == nil {
		bug.Errorf("its description is believed")
	}
}

func TestVersionRefusesAnEnvironmentThatAServiceWould(t *testing.T) {
	t.Parallel()
	bug, env := known.Bug(t, "upgrade-steps-are-untrue"), []string{"TENURE_MONITOR="}
	launch(t, env, "hold", "orders", "--node", "a", "--servers", "127.0.0.1:1", "--fenced", "--no-position", "--promote", "true", "--demote", "true", "--stop", "true").fails("(?i)monitor")
	if launch(t, env, "version").exitCode() == 0 {
		bug.Errorf("it passes %s", env)
	}
}
