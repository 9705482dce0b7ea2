//go:build linux

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"tenure/internal/core/timing"
)

func TestHoldStopsAtOnceThoughItsPositionHookHangs(t *testing.T) {
	c := newCluster(t).founded()
	a := c.holding("a", 0, "--ttl=60s", "--position", `test -z "$TENURE_TOKEN" || sleep 60; echo 1`)
	a.prints("msg=leading")
	told := time.Now()
	a.signal(syscall.SIGTERM)
	if a.prints("stepping down"); time.Since(told) > 5*time.Second {
		t.Errorf("it stepped down after %v", time.Since(told))
	}
}

// The database takes one more write before its demotion has ended, and then gives no position for longer than a standby is waited for.
func TestAMoveWaitsForADatabaseThatItsDemotionHasStopped(t *testing.T) {
	c := newCluster(t).steady().founded()
	back := filepath.Join(c.dir, "back")
	a := c.holding("a", 0, "--ttl=60s", "--position", `if test -e `+back+`; then echo 2; else ! grep -q 'a demote [0-9]' `+c.dir+`/hooks && echo 1; fi`)
	a.prints("msg=leading")
	c.holding("b", 1, "--ttl=60s")
	c.tenure("lease", "move", "orders", "b")
	a.prints("not leading")
	time.Sleep(timing.ReplicaWait + 2*time.Second)
	if hooks := c.hooks(); slices.Contains(hooks, "b promote") {
		t.Fatalf("a standby that lacks the last write was promoted: %v", hooks)
	}
	c.tenure("lease", "get", "orders").succeeds("a had led it without giving a position")
	check(t, os.WriteFile(back, nil, 0o600))
	a.prints("(?s)msg=leading.*msg=leading")
}

func TestAMoveTakesTheLastPositionOfADatabaseThatHasNoProcessLeft(t *testing.T) {
	c := newCluster(t).steady().founded()
	database := start(t, exec.Command("sleep", "600"))
	pid := fmt.Sprint(database.cmd.Process.Pid)
	a := c.holding("a", 1, "--ttl=60s", "--pids", "echo "+pid, "--demote", `test -z "$TENURE_TOKEN" || { kill `+pid+`; sleep 0.2; }`)
	a.prints("msg=leading")
	c.holding("b", 1, "--ttl=60s")
	c.tenure("lease", "move", "orders", "b").succeeds()
}
