package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tenure/internal/network/certs"
)

func TestAServerSaysWhatSIGHUPHasReloaded(t *testing.T) {
	c := newCluster(t).secured()
	m := &member{host: c.subnet + "1"}
	dir, config := c.issue(certs.Request{Role: certs.Server, Name: "s1"}), filepath.Join(c.dir, "tenure.yaml")
	check(t, os.WriteFile(config, []byte("zone: a\n"), 0o600))
	s := launch(t, nil, "serve", "--config", config, "--name=s1", "--data-dir", t.TempDir(), "--listen", m.address(), "--certs", dir)
	s.prints("stage=SPARE")
	reload := func(settings string, logs ...string) {
		t.Helper()
		check(t, os.WriteFile(config, []byte(settings), 0o600))
		s.signal(syscall.SIGHUP)
		for _, line := range logs {
			s.prints(line)
		}
	}
	reload("zone: a\n", "the certificates in use are those of the directory", "the settings in use are those of the configuration file")
	check(t, c.authority.Issue(dir, certs.Request{Role: certs.Server, Name: "s1"}))
	reload("zone: b\n", "reloaded the certificates", "take effect only at a restart.* flags=--zone\n")
	check(t, os.Remove(filepath.Join(dir, certs.KeyFile)))
	reload("zome: b\n", "keeping the certificates in use", "keeping the settings in use.*zome")

	reload("zone: c\nlog-level: warn\nlog-limit: 1GiB\n", `flags="--log-limit --zone"`)
	reload("zone: a\nlog-level: warn\nlog-limit: 1GiB\n", "flags=--log-limit\n")
	equal(t, strings.Count(s.stderr.String(), "reloading at SIGHUP"), 4) // The last came after the level had been raised.
	s.signal(syscall.SIGTERM)
	s.succeeds()
}

func TestSIGHUPEndsNoCommandThatRunsForLong(t *testing.T) {
	p := newPair(t)
	alone := p.node("a")
	p.comes("a.leads")
	reaping := p.nodeUnder(`sleep 600 >/dev/null 2>&1 & echo $! >child; exec "$@"`, "b") // It has a child, so it runs itself again.
	reaping.prints("standing")
	var child int
	must(fmt.Sscan(string(must(os.ReadFile(p.path("child")))), &child))
	defer syscall.Kill(child, syscall.SIGKILL)
	watch, publish := p.tenure("lease", "watch"), p.tenure("cluster", "publish", "--file", p.path("servers"))
	watch.prints("as of revision")
	publish.prints("published")

	all := []*process{watch, publish, reaping, alone}
	for _, command := range all {
		command.signal(syscall.SIGHUP)
		command.prints("reloading at SIGHUP")
	}
	p.tenure("lease", "get", "orders").succeeds(`orders +a `)
	for _, command := range all {
		command.signal(syscall.SIGTERM)
		command.succeeds()
	}
}

func TestAWatchEndsWithItsTerminal(t *testing.T) {
	c := newCluster(t).founded()
	master, terminal := newTerminal(t)
	screen := must(os.OpenFile(terminal, os.O_RDWR|syscall.O_NOCTTY, 0)) // A master cannot be read while nobody has this open.
	defer screen.Close()
	cmd := exec.Command("sh", "-c", `exec setsid -w -c "$@" <$0 >$0`, terminal, must(os.Executable()), "lease", "watch", "--servers", c.servers[0].address())
	cmd.Env = []string{asTenure + "=1", "PATH=" + os.Getenv("PATH")}
	watch := start(t, cmd)
	opened := make(chan struct{})
	go func() {
		for lines := bufio.NewScanner(master); lines.Scan() && !strings.Contains(lines.Text(), "as of revision"); {
		}
		close(opened)
	}()
	await(t, "the watch to open", opened)
	master.Close()
	watch.succeeds()
}

// The configuration file is a pipe, which holds the server in its start for as long as the test likes.
func TestSIGHUPDoesNotEndAServerThatIsStillStarting(t *testing.T) {
	c := newCluster(t)
	m, config := &member{host: c.subnet + "1"}, filepath.Join(c.dir, "tenure.yaml")
	check(t, syscall.Mkfifo(config, 0o600))
	s := launch(t, nil, "serve", "--config", config, "--name=s1", "--data-dir", t.TempDir(), "--listen", m.address())
	var pipe *os.File
	eventually(t, "the server to open its configuration", func() bool {
		pipe, _ = os.OpenFile(config, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails while nobody reads.
		return pipe != nil
	})
	s.signal(syscall.SIGHUP)
	check(t, errors.Join(os.Remove(config), os.WriteFile(config, nil, 0o600), pipe.Close()))
	s.prints("stage=SPARE")
	s.prints("reloading at SIGHUP")
}
