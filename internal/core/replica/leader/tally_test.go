package leader

import (
	"fmt"
	"testing"

	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
)

// fleetIn has every third node silent.
func fleetIn(zones, nodes int) *registry.LeaderState {
	table := registry.NewTable(&wire.Head{})
	for i := range nodes {
		table.LoadNode(&wire.Node{Name: fmt.Sprintf("n%06d", i), Incarnation: 1, Zone: fmt.Sprint("z", i%zones), Deregistered: i%3 == 0})
	}
	return table.TakeOffice(0)
}

func TestATallyIsBoundedInTimeAndSize(t *testing.T) {
	const nodes = 3 * talliedInTick
	leaderState, sums, ticks := fleetIn(100, nodes), tally{}, 0
	for ; sums.last == nil; ticks++ {
		sums.tick(0, leaderState)
	}
	fleet, counted := sums.last, 0
	for _, zone := range fleet.Zones {
		counted += int(zone.Nodes)
	}
	if ticks != 3 || counted != nodes || fleet.Silent != nodes/3 || len(fleet.SomeSilent) != someSilent || len(fleet.Zones) != maxZones+1 {
		t.Errorf("after %d ticks the tally is %v", ticks, fleet)
	}
}

func BenchmarkTallyTick(b *testing.B) {
	leaderState, sums := fleetIn(3, 20_000), tally{}
	for b.Loop() {
		sums.restUntil = 0
		sums.tick(0, leaderState)
	}
}
