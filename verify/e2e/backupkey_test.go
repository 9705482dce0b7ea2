//go:build linux

package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestEncryptedBackupsArePrunedRecoveredAndRestored(t *testing.T) {
	old, keys, others, dir := newCluster(t).founded(), t.TempDir(), t.TempDir(), t.TempDir()
	old.tenure("certs", "backup-key", "--dir", keys).succeeds()
	old.tenure("certs", "backup-key", "--dir", keys).fails("exists")
	old.tenure("certs", "backup-key", "--dir", others).succeeds()
	key, wrong := "--backup-key="+keys+"/backup.key", "--backup-key="+others+"/backup.key"
	equal(t, must(os.Stat(keys+"/backup.key")).Mode(), os.FileMode(0o600))
	_, lease := old.holder("n", time.Minute)
	put(t, lease, "dsn", "a password")

	dated := filepath.Join(dir, "tenure-"+old.status().ClusterId+"-")
	plain, file := dated+"20200101T000000Z.backup", dated+"20210101T000000Z.backup"
	old.tenure("backup", plain).succeeds().prints("not encrypted")
	old.tenure("backup", file, key).succeeds("holds 1 key")
	old.tenure("backup", file, "--backup-key", plain).fails("AGE-SECRET-KEY-")
	old.tenure("backup", file, "--backup-key", keys+"/missing").fails("no such file")
	old.tenure("backup", "--verify", file, key).succeeds("holds 1 key")
	old.tenure("backup", "--verify", file).fails("is encrypted")
	old.tenure("backup", "--verify", plain, key).fails("is not encrypted")
	old.tenure("backup", "--verify", plain).succeeds()

	// The backup in the clear goes in its turn, and one under another key stays.
	old.tenure("backup", dir, "--keep=1", wrong).succeeds().prints("left out of the pruning")
	if _, err := os.Stat(plain); err == nil {
		t.Error("the backup from before the key was not pruned")
	}

	for _, m := range old.servers {
		m.kill()
	}
	recovered := filepath.Join(dir, "recovered")
	old.tenure("recover", recovered, "--data-dir", old.servers[0].dir, "--old-servers-stopped", key).succeeds()
	for _, path := range []string{file, recovered} {
		old.tenure("backup", "--verify", path, wrong).fails("another key")
		equal(t, bytes.Contains(must(os.ReadFile(path)), []byte("a password")), false)
	}
	c := anotherCluster(t)
	c.tenure("restore", file, "--data-dir", filepath.Join(c.dir, "s1"), "--old-servers-stopped").fails("--backup-key")
	for _, name := range []string{"s1", "s2", "s3"} {
		launch(t, []string{"TENURE_BACKUP_KEY=" + keys + "/backup.key"}, "restore", file, "--data-dir", filepath.Join(c.dir, name), "--old-servers-stopped").succeeds()
	}
	c.founded().tenure("meta", "get", "n", "dsn").succeeds("a password")
}
