package hostile

import (
	"strings"
	"testing"
	"time"

	"tenure/verify/sim/world"
)

func TestTheStatusWarnsOfAServerThatIsTooSmall(t *testing.T) {
	t.Parallel()
	for warning, befall := range map[string]func(c *cluster, follower *world.Server){
		"to sync its disk":   func(_ *cluster, s *world.Server) { s.SlowSyncs(exactly(600 * ms)) },
		"keeps being frozen": func(_ *cluster, s *world.Server) { s.Throttle(100*ms, 300*ms) },
		"round trip":         func(c *cluster, _ *world.Server) { c.Latency = exactly(260 * ms) },
		"more messages":      func(c *cluster, _ *world.Server) { c.Lag = 400 * ms },
	} {
		c := serving(t, 1, 3)
		warnings := func() string {
			if !c.RunUntil(10*time.Second, func() bool { return c.Leader() != nil && c.Leader().InOffice() }) {
				t.Fatalf("%s: nobody leads", warning)
			}
			return strings.Join(c.Leader().Status().Cluster.Warnings, "\n")
		}
		c.fallsIll(c.Leader())
		follower := c.sound[0]
		follower.Pause()
		c.Run(time.Second)
		follower.Resume()
		if c.Run(time.Second); warnings() != "" {
			t.Errorf("one pause draws the warning %q", warnings())
		}
		befall(c, follower)
		if c.Run(20 * time.Second); !strings.Contains(warnings(), warning) {
			t.Errorf("the warnings %q lack %q", warnings(), warning)
		}
	}
}
