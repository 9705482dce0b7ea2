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
