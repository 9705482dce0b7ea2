//go:build linux

package e2e

import (
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestWithoutACertificateOnlyTheProbesAnswer(t *testing.T) {
	c := newCluster(t).secured().founded()
	voter, spare, kubelet := c.servers[0], c.spares(1)[0], curl{t, c.presenting("")}
	get := func(m *member, path string) int { return must(kubelet.try(m, http.MethodGet, path, "")).status }
	eventually(t, "a member to be ready", func() bool { return get(voter, "/readyz") == http.StatusOK })
	equal(t, []int{get(spare, "/livez"), get(spare, "/readyz")}, []int{http.StatusOK, http.StatusServiceUnavailable})
	for _, path := range []string{"/", "/metrics", "/debug/pprof/", "/livez/"} {
		equal(t, get(voter, path), http.StatusUnauthorized)
	}
	for name := range everyMethod() {
		kubelet.post(voter, name, "").refused(http.StatusUnauthorized, "UNAUTHENTICATED")
	}
}

func TestScheduledBackupsPushOutOnlyTheirOwnOldestAndAreShownInTheMetrics(t *testing.T) {
	c, dir := newCluster(t).steady().founded(), t.TempDir()
	metrics := func() (all string) {
		for _, m := range c.servers {
			response := must((&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + m.httpAddress() + "/metrics"))
			all += string(must(io.ReadAll(response.Body)))
			response.Body.Close()
		}
		return all
	}
	ours := "tenure-" + c.status().ClusterId
	stays := map[string]bool{
		ours + "-20200101T000000Z.backup": true, ours + "-29980101T000000Z.backup": false, ours + "-29990101T000000Z.backup": false, // The clock was wrong.
		ours + "-20190101T000000Z.backup.gz": true, "tenure-0123456789abcdef-20100101T000000Z.backup": true,
	}
	for name := range stays {
		check(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	c.tenure("backup", dir).fails("is a folder")
	c.tenure("backup", dir, "--keep=0").fails("at least 1")
	c.tenure("backup", "-").fails("standard output")
	c.tenure("backup", dir, "--keep=1", "--timeout=100ms", "--servers", c.subnet+"9").fails("gave up")
	equal(t, len(must(os.ReadDir(dir))), len(stays))
	matches(t, metrics(), `(?s)(\ntenure_last_backup_timestamp_seconds 0\n.*){3}`)

	c.tenure("backup", dir, "--keep=2").succeeds(ours + `-2\d{7}T\d{6}Z.backup holds`)
	for name, want := range stays {
		if _, err := os.Stat(filepath.Join(dir, name)); (err == nil) != want {
			t.Errorf("%s: %v, and it should stay: %v", name, err, want)
		}
	}
	equal(t, len(must(os.ReadDir(dir))), 4)
	dated := regexp.MustCompile(`\ntenure_last_backup_timestamp_seconds [1-9]`)
	eventually(t, "the metrics to date the backup", func() bool { return dated.MatchString(metrics()) })
}

// The first has written its file, and is held up in saying so, as by a pager. Each would otherwise delete the other's.
func TestTwoScheduledBackupsAtOnceLeaveOne(t *testing.T) {
	c, dir := newCluster(t).steady().founded(), t.TempDir()
	backups := func() int { return len(must(filepath.Glob(filepath.Join(dir, "*.backup")))) }
	pager, stdout, err := os.Pipe()
	check(t, err)
	defer pager.Close()
	must(stdout.Write(make([]byte, must(unix.FcntlInt(stdout.Fd(), unix.F_GETPIPE_SZ, 0)))))
	first := exec.CommandContext(t.Context(), must(os.Executable()), "backup", dir, "--keep=1", "--servers", c.servers[0].address())
	first.Env, first.Stdout = []string{asTenure + "=1"}, stdout
	check(t, errors.Join(first.Start(), stdout.Close()))
	eventually(t, "the first backup", func() bool { return backups() == 1 })
	time.Sleep(time.Second) // So that the next has another name.

	second := c.tenure("backup", dir, "--keep=1")
	second.exitCode()
	must(io.ReadAll(pager))
	check(t, first.Wait())
	equal(t, backups(), 1)
	second.fails("another backup")
}
