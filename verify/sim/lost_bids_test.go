package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
	"tenure/verify/sim/world"
)

// loseCalls kills the primary. Of the bids and accepts that are then relayed for the next furthest, it loses those in the given places.
func (t *trial) loseCalls(places []int) (lost int, vacant time.Duration) {
	t.InOrder = true
	primary, next := t.db.Replicas[0], t.db.Replicas[1]
	relayed, firstAt := 0, world.Time(0)
	loses := func(c *wire.RelayedCall) bool {
		if c.Call.GetBid().GetNode() != next.Name && c.Call.GetAccept().GetNode() != next.Name {
			return false
		}
		if relayed++; relayed == 1 {
			firstAt = t.Now()
		}
		return slices.Contains(places, relayed)
	}
	t.Intercept = func(m *world.Message) world.Fate {
		if all := len(m.Envelope.Calls); all > 0 {
			m.Envelope = proto.CloneOf(m.Envelope)
			m.Envelope.Calls = slices.DeleteFunc(m.Envelope.Calls, loses)
			lost += all - len(m.Envelope.Calls)
		}
		return world.Pass
	}
	primary.Gone = true
	primary.Kill()
	t.requirePrimary(mono.AtLeast(t.ttl) + vacancySlack)
	return lost, t.Now() - firstAt
}

func TestTheFurthestIsNotPassedOverForAFewLostCalls(t *testing.T) {
	for _, places := range [][]int{{1}, {2}, {1, 2}, {1, 3}, {2, 3}, {1, 2, 3}, {1, 2, 4}, {1, 3, 4}, {2, 3, 4}} {
		t.Run(fmt.Sprint(places), func(t *testing.T) {
			t.Parallel()
			mostLost, longest := 0, time.Duration(0)
			for seed := range uint64(*trials) {
				var trace strings.Builder
				befall := func(trial *trial) {
					lost, vacant := trial.loseCalls(places)
					mostLost, longest = max(mostLost, lost), max(longest, vacant)
				}
				if err := try(seed, mishap{"lost-calls", befall, nil}, &trace, false); err != nil {
					t.Fatalf("%v\n%s", err, &trace)
				}
			}
			if t.Logf("the longest vacancy was %v", longest); mostLost < len(places) {
				t.Errorf("no seed lost more than %d calls", mostLost)
			}
		})
	}
}
