package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestABackupFollowsALinkAndRefusesAPipe(t *testing.T) {
	c := newCluster(t).founded()
	at := func(name string) string { return filepath.Join(c.dir, name) }
	check(t, syscall.Mkfifo(at("pipe"), 0o600))
	check(t, os.Symlink("/proc/self/fd/1", at("stdout")))
	for _, name := range []string{"pipe", "stdout"} {
		c.tenure("backup", at(name)).fails("not a plain file")
		c.tenure("recover", at(name), "--old-servers-stopped", "--data-dir", at("unused")).fails("not a plain file")
	}
	check(t, os.WriteFile(at("target"), []byte("stale"), 0o600))
	check(t, os.Symlink("target", at("latest")))
	c.tenure("backup", at("latest")).succeeds()
	c.tenure("backup", "--verify", at("target")).succeeds()
	equal(t, must(os.Readlink(at("latest"))), "target")
}

func TestPruningKeepsTheHighestRevisionsWhateverTheirDates(t *testing.T) {
	c, dir := newCluster(t).founded(), t.TempDir()
	_, lease := c.holder("n", time.Minute)
	var taken []string
	for _, year := range []int{2999, 2020, 2998, 1999} {
		must(lease.Put(t.Context(), "key", nil))
		taken = append(taken, filepath.Join(dir, fmt.Sprintf("tenure-%s-%d0101T000000Z.backup", c.status().ClusterId, year)))
		c.tenure("backup", taken[len(taken)-1]).succeeds()
	}
	c.tenure("backup", dir, "--keep=3").succeeds()
	for i, path := range taken {
		if _, err := os.Stat(path); (err == nil) != (i >= 2) {
			t.Errorf("backup %d of 5: %v", i+1, err)
		}
	}
}

func TestPruningKeepsTheNewestBackupsAfterALossOfHistory(t *testing.T) {
	c, dir := newCluster(t).steady().founded(), t.TempDir()
	take := func(year int) string {
		path := filepath.Join(dir, fmt.Sprintf("tenure-%s-%d0101T000000Z.backup", c.status().ClusterId, year))
		c.tenure("backup", path).succeeds()
		return path
	}
	var lost string
	c.losing(func() {
		node, lease := c.holder("n", time.Minute)
		for range 20 {
			must(lease.Put(t.Context(), "key", nil))
		}
		node.Drop()
		lost = take(2020)
	})
	newer := take(2021)
	c.tenure("backup", dir, "--keep=2").succeeds().prints("history that was lost")
	for _, path := range []string{lost, newer} {
		_, err := os.Stat(path)
		check(t, err)
	}

	_, lease := c.holder("other", time.Minute)
	for range 40 { // The revision passes the lost one.
		must(lease.Put(t.Context(), "key", nil))
	}
	second := must(filepath.Glob(filepath.Join(dir, "*.backup")))[2]
	renamed := strings.Replace(newer, "-20210101T", "-20220101T", 1) // Or the next might get its name.
	check(t, os.Rename(second, renamed))
	c.tenure("backup", dir, "--keep=3").succeeds()
	if left := must(filepath.Glob(filepath.Join(dir, "*"))); len(left) != 3 || left[0] != newer || left[1] != renamed {
		t.Errorf("these are left: %q", left)
	}
}

func TestAKilledBackupOfRootsDoesNotShutOutTheFoldersOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	const owner = 61234
	c, dir := newCluster(t).founded(), must(os.MkdirTemp("", "backups"))
	defer os.RemoveAll(dir)
	check(t, os.Chown(dir, owner, owner))
	killed := launch(t, nil, "backup", filepath.Join(dir, "nightly"), "--timeout=1m", "--servers", c.subnet+"9")
	eventually(t, "root's backup to begin", func() bool {
		_, err := os.Stat(filepath.Join(dir, "nightly.next"))
		return err == nil
	})
	killed.kill()

	// By descriptors, since the folders above these may be closed to that user.
	program, folder := must(os.Open(must(os.Executable()))), must(os.Open(dir))
	defer program.Close()
	defer folder.Close()
	next := exec.Command("/proc/self/fd/3", "backup", "/proc/self/fd/4/nightly", "--servers", c.servers[0].address())
	next.Env, next.Dir, next.ExtraFiles = []string{asTenure + "=1"}, "/", []*os.File{program, folder}
	next.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner, Gid: owner}}
	if said, err := next.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}

func TestANewAuthorityReplacesNoKey(t *testing.T) {
	dir := t.TempDir()
	key := func() string { return string(must(os.ReadFile(filepath.Join(dir, "server", "tls.key")))) }
	launch(t, nil, "certs", "init", "--dir", dir).succeeds()
	before := key()
	check(t, os.Rename(filepath.Join(dir, "authority"), filepath.Join(t.TempDir(), "vault")))
	launch(t, nil, "certs", "--dir", dir).fails("put their authority back")
	equal(t, key(), before)
}
