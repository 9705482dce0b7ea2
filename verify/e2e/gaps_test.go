//go:build linux

package e2e

import (
	"testing"
	"time"

	"tenure/verify/known"
)

// TestServersThatAreFrozenInTurnElect, on a machine that also holds the running server up for a moment in every third of its turns.
func TestServersThatAreFrozenInTurnElectOnACrowdedMachine(t *testing.T) {
	bug := known.ByHand(t, "short-gap-hides-freezes")
	c := newCluster(t).founded()
	c.settles(c.servers...)
	leader, others := c.roles()
	running, frozen := others[0], others[1]
	frozen.freeze()
	leader.kill()
	for turn := range 40 {
		time.Sleep(750 * time.Millisecond)
		if turn/2%3 == 2 {
			running.freeze()
			time.Sleep(70 * time.Millisecond)
			running.thaw()
		}
		time.Sleep(750 * time.Millisecond)
		if name := running.describe().Leader; name != "" && name != leader.name {
			return
		}
		running.freeze()
		frozen.thaw()
		running, frozen = frozen, running
	}
	frozen.thaw()
	bug.Errorf("neither has come to lead in a minute")
}
