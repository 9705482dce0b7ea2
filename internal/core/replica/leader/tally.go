package leader

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/registry"
)

const (
	// A tick counts so many nodes, in about 50 µs. A count of 20,000 thus takes 0.2 s, and the next begins after a rest.
	talliedInTick = 1024
	tallyRest     = 250 * time.Millisecond
	// So many shards of a dead node take as long to look at as one node.
	shardsToANode = 2
	// Nodes name their own zones, so there can be as many of those as nodes. Each is also a series of the metrics.
	maxZones   = 32
	otherZones = "(others)"
	someSilent = 12
	someUnled  = 5
)

// A tally sums up the nodes for the status, a few at a time. So the status costs the same for any fleet, however often it is asked for.
type tally struct {
	last         *pb.Fleet // Never changed.
	lastStranded stranded

	restUntil mono.Instant
	counted   int
	stranded  stranded
	zones     map[string]*pb.Fleet_Zone
	silent    []*pb.Fleet_Silent // The shortest silence first, since an old one is seldom news.
}

// stranded sums up the shards whose candidates have all died or stopped. The chooser has no vacancy for those.
type stranded struct {
	count int
	some  []lease.ShardID
}

func (s *stranded) add(n *lease.Node, leaderState *registry.LeaderState) {
	for _, id := range n.KeptStands() {
		if leaderState.StrandedBy(leaderState.Shard(id)) != n {
			continue
		}
		s.count++
		if len(s.some) < someUnled {
			s.some = append(s.some, id)
		}
	}
}

func (t *tally) tick(now mono.Instant, leaderState *registry.LeaderState) {
	if now < t.restUntil {
		return
	}
	if t.zones == nil {
		t.zones = map[string]*pb.Fleet_Zone{}
	}
	nodes := leaderState.Nodes()
	for work := 0; work < talliedInTick && t.counted < len(nodes); work++ {
		n := nodes[t.counted]
		if n.Name != "" { // Otherwise it has been forgotten.
			t.count(now, n, leaderState.Live(now, n))
		}
		if registry.Strands(n) {
			t.stranded.add(n, leaderState)
			work += len(n.KeptStands()) / shardsToANode
		}
		t.counted++
	}
	if t.counted == len(nodes) {
		*t = tally{last: t.sum(), lastStranded: t.stranded, restUntil: now.Add(tallyRest)}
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
