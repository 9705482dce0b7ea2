//go:build linux

package e2e

import (
	"syscall"
	"testing"
	"time"

	"tenure/verify/known"
)

func TestHoldStopsAtOnceThoughItsPositionHookHangs(t *testing.T) {
	c, bug := newCluster(t).founded(), known.Bug(t, "hung-position-delays-a-stop")
	a := c.holding("a", 0, "--ttl=60s", "--position", `test -z "$TENURE_TOKEN" || sleep 60; echo 1`)
	a.prints("msg=leading")
	told := time.Now()
	a.signal(syscall.SIGTERM)
	if a.prints("stepping down"); time.Since(told) > 5*time.Second {
		bug.Errorf("it stepped down after %v", time.Since(told))
	}
}

func TestAMoveDoesNotWaitForADatabaseThatItsDemotionHasStopped(t *testing.T) {
	c, bug := newCluster(t).steady().founded(), known.Bug(t, "stopped-database-delays-a-move")
	a := c.holding("a", 0, "--ttl=60s", "--position", `! grep -q 'a demote [0-9]' `+c.dir+`/hooks && echo 1`)
	a.prints("msg=leading")
	b := c.holding("b", 1, "--ttl=60s")
	told := time.Now()
	c.tenure("lease", "move", "orders", "b").succeeds()
	if b.prints("msg=leading"); time.Since(told) > 4*time.Second {
		bug.Errorf("the move took %v", time.Since(told))
	}
}
