//go:build linux

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// firstProcess is the only child of unshare.
func firstProcess(container *process) int {
	children := must(os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", container.cmd.Process.Pid)))
	return must(strconv.Atoi(strings.TrimSpace(string(children))))
}

// Each demote hook waits until its daemon has gone, which a zombie never has.
func TestHoldReapsTheChildrenThatItInherits(t *testing.T) {
	t.Parallel()
	const (
		daemon    = "sleep 600 >/dev/null 2>&1 & echo $! >daemon"
		demote    = `[ ! -e a.leads ] || { kill -9 $(cat daemon); while kill -0 $(cat daemon); do sleep 0.05; done; ./db demote a; }`
		container = "exec unshare -Urpf --mount-proc --kill-child "
	)
	for name, test := range map[string]struct {
		script string
		hold   func(*process) int
	}{
		"as a container's first process": {container + `"$@"`, firstProcess},
		"from the script that it was":    {daemon + `; exec "$@"`, func(a *process) int { return a.cmd.Process.Pid }},
	} {
		t.Run(name, func(t *testing.T) {
			if strings.HasPrefix(test.script, container) && exec.Command("sh", "-c", container+"true").Run() != nil {
				t.Skip("this needs user namespaces")
			}
			p := newPair(t)
			a := p.nodeUnder(test.script, "a", "--position", "[ -e daemon ] || { "+daemon+"; }; echo 1", "--demote", demote, "--stop", demote)
			a.prints("msg=leading")
			check(t, syscall.Kill(test.hold(a), syscall.SIGTERM))
			a.succeeds()
			equal(t, p.has("a.leads"), false)
		})
	}
}
