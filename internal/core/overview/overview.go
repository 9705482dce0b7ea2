// Package overview sums a fleet up for people: what is unled, who is silent, how the leases are spread, and how the
// latest failovers went.
//
// Nothing here is logged, and nothing is decided by it. It runs in the leader's loop, so its cost is bounded: an
// overview takes a step for each node, and is made at most twice a second whoever asks. Every instant is a
// reading of the lease.Clock.
package overview

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/placement"
)

const (
	goodFor = 500 * time.Millisecond
	// As many as a person takes in. The lists of the API have the rest.
	examples = 16
	maxZones = 32
	maxBars  = 32
)

// An Observer watches the fleet during one leader's term.
type Observer struct {
	Failovers
	office  *lease.Office
	chooser *placement.Chooser
	since   time.Time

	latest *pb.Overview // Callers share it, so it is never modified.
	madeAt mono.Instant
}

func New(wall time.Time, office *lease.Office, chooser *placement.Chooser) *Observer {
	return &Observer{Failovers: Failovers{vacant: map[string]vacancy{}}, office: office, chooser: chooser, since: wall}
}

func (o *Observer) Overview(now mono.Instant) *pb.Overview {
	if o.latest == nil || now.Sub(o.madeAt) >= goodFor {
		o.latest = o.survey(now)
		o.madeAt = now
	}
	return o.latest
}

func (o *Observer) survey(now mono.Instant) *pb.Overview {
	view := &pb.Overview{Failovers: o.describe(), InOfficeSince: timestamppb.New(o.since)}
	zones := zoneTally{named: map[string]*pb.Overview_Zone{}}
	var serving, silent []*lease.Node
	for id := range o.chooser.Vacancies {
		if !o.addUnled(now, view, id) {
			break
		}
	}
	for _, n := range o.office.Nodes() {
		live := o.office.Live(now, n)
		zones.add(n, live)
		switch {
		case !live:
			view.SilentNodes++
			silent = shortlist(now, silent, n)
		case !n.Drained:
			serving = append(serving, n)
		}
		o.addUnusable(now, view, n)
	}
	slices.SortFunc(view.Unled, func(a, b *pb.Lease) int { return cmp.Compare(a.Shard, b.Shard) })
	for _, n := range silent {
		view.Silent = append(view.Silent, &pb.Overview_Silent{
			Node: o.office.Describe(now, n), Silence: durationpb.New(n.Silence(now)), Ended: n.Deregistered, Late: o.office.Late(now, n),
		})
	}
	view.Zones = slices.SortedFunc(maps.Values(zones.named), func(a, b *pb.Overview_Zone) int { return cmp.Compare(a.Name, b.Name) })
	view.OtherZones = zones.others
	view.Spread = o.spread(now, serving)
	return view
}

// addUnled reports whether there is room for more.
func (o *Observer) addUnled(now mono.Instant, view *pb.Overview, id lease.ShardID) bool {
	view.Unled = append(view.Unled, o.chooser.Explain(now, o.office.Shard(id).Name))
	return len(view.Unled) < examples
}

func (o *Observer) addUnusable(now mono.Instant, view *pb.Overview, n *lease.Node) {
	if len(view.Unled) == examples {
		return
	}
	for id := range o.office.UnusableOf(now, n) {
		if !o.addUnled(now, view, id) {
			break
		}
	}
}

// shortlist keeps the silent nodes that matter most: those that still hold leases, and then the latest to go.
func shortlist(now mono.Instant, list []*lease.Node, n *lease.Node) []*lease.Node {
	byUrgency := func(a, b *lease.Node) int {
		return cmp.Or(cmp.Compare(len(b.Held), len(a.Held)), cmp.Compare(a.Silence(now), b.Silence(now)))
	}
	if len(list) == examples && byUrgency(n, list[examples-1]) >= 0 {
		return list
	}
	place, _ := slices.BinarySearchFunc(list, n, byUrgency)
	list = slices.Insert(list, place, n)
	return list[:min(len(list), examples)]
}

// A node says which zone it is in, so there could be as many zones as nodes.
type zoneTally struct {
	named  map[string]*pb.Overview_Zone
	others *pb.Overview_Zone
}

func (t *zoneTally) add(n *lease.Node, live bool) {
	zone := t.zone(n.Zone)
	zone.Nodes++
	zone.Leases += uint32(len(n.Held))
	if live {
		zone.Live++
	}
}

func (t *zoneTally) zone(name string) *pb.Overview_Zone {
	switch zone := t.named[name]; {
	case zone != nil:
		return zone
	case len(t.named) < maxZones:
		t.named[name] = &pb.Overview_Zone{Name: name}
		return t.named[name]
	case t.others == nil:
		t.others = &pb.Overview_Zone{}
	}
	return t.others
}

func (o *Observer) spread(now mono.Instant, nodes []*lease.Node) *pb.Overview_Spread {
	if len(nodes) == 0 {
		return nil
	}
	byLoad := func(a, b *lease.Node) int { return cmp.Compare(len(a.Held), len(b.Held)) }
	most := slices.MaxFunc(nodes, byLoad)
	width := len(most.Held)/maxBars + 1
	spread := &pb.Overview_Spread{
		Nodes: make([]uint32, len(most.Held)/width+1), Width: uint32(width),
		Fewest: o.office.Describe(now, slices.MinFunc(nodes, byLoad)), Most: o.office.Describe(now, most),
	}
	for _, n := range nodes {
		spread.Nodes[len(n.Held)/width]++
		spread.Leases += uint32(len(n.Held))
	}
	return spread
}
