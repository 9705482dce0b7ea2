package election

import (
	"testing"

	"tenure/internal/core/timing"
)

func TestARebootIsOneLapseInAnyOrderOfItsMessages(t *testing.T) {
	type heard struct {
		boot    uint64
		inTouch bool
	}
	for name, c := range map[string]struct {
		of2  []heard
		want uint64
	}{
		"late gossip while it is verified": {[]heard{{1, true}, {2, false}, {1, true}, {2, false}, {2, true}}, 2},
		"a late message once it is back":   {[]heard{{1, true}, {2, false}, {2, true}, {1, false}, {2, true}}, 2},
		"two reboots":                      {[]heard{{1, true}, {2, false}, {2, true}, {3, false}, {3, true}}, 3},
		"late gossip, and then a lapse":    {[]heard{{1, true}, {2, false}, {1, true}, {2, true}, {2, false}, {2, true}}, 3},
	} {
		b := newBench(t, 5, leader, follower, follower, follower, follower)
		for _, h := range c.of2 {
			b.of(2).Boot, b.of(2).InTouch = h.boot, h.inTouch
			b.run(timing.Tick)
		}
		b.lose(1)
		for id := uint64(2); id <= 4; id++ {
			b.of(id).Claim = electable
		}
		if b.run(timing.Tick); b.Backed != c.want {
			t.Errorf("%s: it backs %d, and should back %d", name, b.Backed, c.want)
		}
	}
}
