package leader

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

const (
	// A tick counts so many nodes, in about 50 µs. A count of 20,000 thus takes 0.2 s, and the next begins after a rest.
	talliedInTick = 1024
	tallyRest     = 250 * time.Millisecond
	// Nodes name their own zones, so there can be as many of those as nodes. Each is also a series of the metrics.
	maxZones   = 32
	otherZones = "(others)"
	someSilent = 12
)

// A tally sums up the nodes for the status, a few at a time. So the status costs the same for any fleet, however often it is asked for.
type tally struct {
	last *pb.Fleet // Never changed.

	restUntil mono.Instant
	counted   int
	zones     map[string]*pb.Fleet_Zone
	silent    []*pb.Fleet_Silent // The shortest silence first, since an old one is seldom news.
}

func (t *tally) tick(now mono.Instant, office *lease.Office) {
	if now < t.restUntil {
		return
	}
	if t.zones == nil {
		t.zones = map[string]*pb.Fleet_Zone{}
	}
	left := office.Nodes()[t.counted:]
	for _, n := range left[:min(len(left), talliedInTick)] {
		if n.Name != "" { // Otherwise it has been forgotten.
			t.count(now, n, office.Live(now, n))
		}
		t.counted++
	}
	if len(left) <= talliedInTick {
		*t = tally{last: t.sum(), restUntil: now.Add(tallyRest)}
	}
}

func (t *tally) count(now mono.Instant, n *lease.Node, live bool) {
	zone := t.zone(n.Zone)
	zone.Nodes++
	zone.Leases += uint32(len(n.Held))
	if n.Drained {
		zone.Drained++
	}
	if live {
		return
	}
	zone.Silent++
	silence := max(0, now.Sub(n.LastHeard())).Round(time.Millisecond)
	place := 0
	for place < len(t.silent) && t.silent[place].Silence.AsDuration() <= silence {
		place++
	}
	if place < someSilent {
		silent := &pb.Fleet_Silent{Name: n.Name, Zone: n.Zone, Silence: durationpb.New(silence), Leases: uint32(len(n.Held)), Drained: n.Drained}
		t.silent = slices.Insert(t.silent[:min(len(t.silent), someSilent-1)], place, silent)
	}
}

func (t *tally) zone(name string) *pb.Fleet_Zone {
	if zone := t.zones[name]; zone != nil {
		return zone
	}
	if len(t.zones) >= maxZones {
		name = otherZones
	}
	if t.zones[name] == nil {
		t.zones[name] = &pb.Fleet_Zone{Name: name}
	}
	return t.zones[name]
}

func (t *tally) sum() *pb.Fleet {
	fleet := &pb.Fleet{SomeSilent: t.silent}
	for _, zone := range t.zones {
		fleet.Zones = append(fleet.Zones, zone)
		fleet.Silent += zone.Silent
	}
	slices.SortFunc(fleet.Zones, func(a, b *pb.Fleet_Zone) int { return cmp.Compare(a.Name, b.Name) })
	return fleet
}
