package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAMistypedNameIsNotReportedAsDone(t *testing.T) {
	c := newCluster(t).secured().founded()
	_, lease := c.holder("db-1", time.Minute)
	stillHeld(t, lease)

	c.tenure("meta", "delete", "db1", "--all").fails("nothing is deleted", "shard db1 has no such keys")
	c.tenure("meta", "delete", "db-1", "--prefix=junk").fails("nothing is deleted")
	c.tenure("meta", "delete", "db-1", "proo").fails("nothing is deleted")
	matches(t, c.tenure("lease", "retire", "db-*").succeeds("retired 0 shards").stderr.String(), `there is no shard db-\*`)
	for _, name := range []string{"node-db-1", "db"} {
		matches(t, c.tenure("certs", "ban", "node", name).succeeds("is banned").stderr.String(), "there is no node "+name)
	}
	c.tenure("meta", "delete", "db-1", "proof").succeeds("deleted")
}

func TestASettingForOneCommandDoesNoHarmInAnother(t *testing.T) {
	c := newCluster(t).founded()
	_, lease := c.holder("s", time.Minute)
	stillHeld(t, lease)
	file, dir := filepath.Join(c.dir, "tenure.yaml"), t.TempDir()
	check(t, os.WriteFile(file, []byte("prefix: p\nstop: systemctl kill db\n"), 0o600))
	launch(t, nil, "certs", "init", "--dir", dir).succeeds()

	for _, env := range [][]string{{"TENURE_CONFIG=" + file}, {"TENURE_PREFIX=p", "TENURE_STOP=systemctl kill db", "TENURE_FORCE=1"}} {
		env = append(env, "TENURE_SERVERS="+c.servers[0].address())
		launch(t, env, "meta", "delete", "s").fails("one of KEY")
		launch(t, env, "lease", "retire", "s").fails("give --force")
		launch(t, env, "lease", "rebalance", "--dry-run").succeeds()
		launch(t, env, "certs", "issue", "etcd", "app", "--dir", dir).fails("needs a prefix")
	}
	launch(t, nil, "certs", "issue", "etcd", "app", "--dir", dir, "--prefix=").fails("would allow every key")
}
