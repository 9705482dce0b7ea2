//go:build linux

package e2e

import (
	"os"
	"testing"
	"time"
)

// TestServersThatAreFrozenInTurnElect, on a machine that also holds the running server up for a moment in every third of its turns.
func TestServersThatAreFrozenInTurnElectOnACrowdedMachine(t *testing.T) {
	if os.Getenv("TENURE_KNOWN") != "all" {
		t.Skip("it takes most of a minute; `make known` runs it")
	}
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
	t.Error("neither has come to lead in a minute")
}
