// Package outages searches for a schedule in which the failsafe gives a shard two holders, or fails to keep one. Real servers and real
// holders meet outages, partitions among the nodes, restarts and lost histories together. Each run then requires that:
//
//   - no lease ends in the log while its holder acts, and no two processes act at once;
//   - once all is mended, every shard is led and has its sponsors, with an operator's word only where no sponsor is left;
//   - an outage of the mended cluster stops no such shard, and a holder's crash costs no more than its ttl.
package outages

import (
	"fmt"
	"io"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// A node may be in the longest of its back-offs when all is mended, and a dead sponsor is dropped after 10 s.
const recoveryTime = 30 * time.Second

// A Tally says what some runs have covered.
type Tally struct {
	Grants   int
	Promised int // Extensions of a lease that renewals alone would have let lapse.
	Words    int // That a holder is stopped, and that were needed.
	Outages  int // Of a mended cluster.
	Losses   int // Of history, which were accepted.
	Retracts int // Calls that succeeded.
}

// Add adds another's counts.
func (t *Tally) Add(o Tally) {
	*t = Tally{t.Grants + o.Grants, t.Promised + o.Promised, t.Words + o.Words, t.Outages + o.Outages, t.Losses + o.Losses, t.Retracts + o.Retracts}
}

type run struct {
	*fleet
	shards []string
	faults []fault
	over   bool
	ends   []func() // Of the faults that may still be in force.
}

// Run runs one seed, and returns what it covered and the promise that it broke, if any. The trace may be nil.
func Run(seed uint64, trace io.Writer) (Tally, error) {
	r := &run{fleet: newFleet(seed, trace)}
	r.draw()
	r.Run(pick(r.fleet, 300*ms, 2*time.Second, 2*time.Second))
	old := r.disks()
	r.strike()
	r.mend()
	if r.Chance(0.1) {
		r.loseHistory(old, 0.9, pick(r.fleet, time.Second, pb.MaxTTL+10*time.Second))
	} else if r.requireRecovery() {
		r.requireLeadingOn()
		r.requireFailover()
	}
	r.tally.Grants = len(r.holders)
	return r.tally, r.err()
}

// draw leaves out most kinds of fault, and overdoes the rest.
func (r *run) draw() {
	f := r.fleet
	r.terms.TTL = pick(f, time.Second, time.Second, 2*time.Second)
	r.terms.Margin = pick(f, 0, 0, r.terms.TTL/3)
	if r.Chance(0.25) {
		r.terms.RenewPhase = func(shard string) time.Duration { return time.Duration(shard[len(shard)-1]) * 100 * ms }
	}
	r.Latency = world.Range{Min: 50 * time.Microsecond, Max: pick(f, 200*time.Microsecond, ms, 10*ms)}
	r.Sync = world.Range{Min: 100 * time.Microsecond, Max: pick(f, 500*time.Microsecond, 20*ms)}
	r.Duplication, r.Straggling, r.Straggle.Max = pick(f, 0, 0.1), pick(f, 0, 0, 0.01), 2*r.terms.TTL
	r.KeepEntries = pick[uint64](f, 0, 1000)
	r.Replica.CompareEvery = 400 * ms
	r.faults = []fault{pick(f, leanings...)}
	for range pick(f, 1, 2, 4, 10) {
		r.faults = append(r.faults, pick(f, faults...))
	}
	for _, s := range r.Servers {
		s.SetDrift(r.drift())
	}
	for i := range pick(f, 1, 2, 4) {
		r.shards = append(r.shards, fmt.Sprint("shard", i))
	}
	for i := range pick(f, 2, 3, 3, 4) {
		shards := slices.DeleteFunc(slices.Clone(r.shards), func(string) bool { return i > 0 && r.Chance(0.15) })
		if berth := r.newBerth(); r.Chance(0.95) {
			r.add(berth, shards...)
		} else {
			r.add(0, shards...)
		}
	}
	r.Logf("", "a ttl of %v, a margin of %v, renewals by name %t; %+v", r.terms.TTL, r.terms.Margin, r.terms.RenewPhase != nil, r.Physics)
}

// strike aims most faults at a holder.
func (r *run) strike() {
	every := pick(r.fleet, r.terms.TTL/4, r.terms.TTL/2, r.terms.TTL*2)
	for end := r.Now() + 15*r.terms.TTL; r.Now() < end && r.err() == nil; r.Run(time.Duration(r.Rand.ExpFloat64() * float64(every))) {
		shard := pick(r.fleet, r.shards...)
		victim, _ := r.holderOf(shard)
		if victim == nil || r.Chance(0.3) {
			victim = pick(r.fleet, r.nodes...)
		}
		pick(r.fleet, r.faults...)(r, victim, shard)
		r.supervise()
	}
}

// mend ends every fault, and every process that has been replaced.
func (r *run) mend() {
	r.over, r.Straggling = true, 0
	r.LoseLate()
	for _, end := range r.ends {
		end()
	}
	r.startServers()
	for _, p := range r.Nodes {
		if !slices.ContainsFunc(r.nodes, func(n *node) bool { return n.Node == p }) {
			crash(p)
		}
	}
	r.Logf("", "the faults are over")
}

// supervise restarts the nodes that have ended.
func (r *run) supervise() {
	for _, n := range r.nodes {
		if !n.Up() && (r.over || r.Chance(0.5)) {
			r.start(n)
		}
	}
}

func (r *run) requireRecovery() bool {
	calmSince := r.Now()
	for end := r.Now() + recoveryTime; r.Now()-calmSince < 2*r.terms.TTL && r.err() == nil; r.Run(200 * ms) {
		r.supervise()
		for _, shard := range r.shards {
			if r.covered(shard) {
				continue
			}
			calmSince = r.Now()
			l := r.explain(shard)
			if r.Now() > end {
				r.fail("every shard is led and has its sponsors", "%v", l)
			}
			if l.GetCover().GetStuck() && !slices.ContainsFunc(l.Cover.Sponsors, func(s *pb.Cover_Sponsor) bool { return s.Live }) && r.Now() > end-recoveryTime/2 {
				r.requireNoSponsorLeft(l)
				r.tally.Words++
				r.order(&pb.RevokeRequest{Shard: shard, Token: l.Token, HolderStopped: true})
			}
		}
	}
	return r.err() == nil
}

func (r *run) requireNoSponsorLeft(l *pb.Lease) {
	for _, s := range l.Cover.Sponsors {
		if slices.ContainsFunc(r.nodes, func(n *node) bool { return n.name == s.Node && !n.moved }) {
			r.fail("a word is needed only if no sponsor is left", "%s has its first berth, and yet %v", s.Node, l)
		}
	}
}

// requireLeadingOn stops the servers for a while. Shards with no sponsors lapse, and may move.
func (r *run) requireLeadingOn() {
	tokens := map[string]uint64{}
	for _, shard := range r.shards {
		if n, token := r.holderOf(shard); n != nil && n.Sponsors(token) != nil {
			tokens[shard] = token
		}
	}
	stopped := func() bool {
		return slices.ContainsFunc(r.shards, func(shard string) bool {
			_, token := r.holderOf(shard)
			return tokens[shard] != 0 && token != tokens[shard]
		})
	}
	lapses := r.lapses
	r.stopServers()
	r.After(r.between(0, 8*r.terms.TTL), r.startServers)
	if r.await(8*r.terms.TTL+5*time.Second, stopped) || len(tokens) == len(r.shards) && r.lapses > lapses {
		r.fail("a holder leads on through an outage", "the tokens were %v", tokens)
	}
	r.tally.Outages++
}

// requireFailover crashes a holder that has a standby.
func (r *run) requireFailover() {
	shard := r.shards[0]
	old, token := r.holderOf(shard)
	if old == nil || old.Sponsors(token) == nil || r.err() != nil {
		return
	}
	crash(old.Node)
	if limit := r.terms.TTL*103/100 + 20*(r.Latency.Max+r.Sync.Max) + 150*ms; !r.await(limit, func() bool { n, _ := r.holderOf(shard); return n != nil }) {
		r.fail("a failover takes no longer", "after %v, %v", limit, r.explain(shard))
	}
}

// loseHistory puts the servers back to old disks while each node may be cut off from them, and has newcomers stand for their shards.
func (r *run) loseHistory(disks []*world.Disk, cutOff float64, wordAfter time.Duration) {
	r.supervise()
	r.Run(3 * r.terms.TTL)
	old := slices.Clone(r.nodes)
	syncMarker := r.add(0, "witness")
	r.await(recoveryTime, func() bool { return r.covered("witness") })
	for _, n := range old {
		if r.Chance(cutOff) {
			r.link(n.Node, cut, cut)
		}
	}
	r.putBack(disks)
	if !r.await(recoveryTime, func() bool { return r.status().GetLostHistory() != nil }) {
		r.fail("a loss is noticed", "%s is not barred", syncMarker.name)
		return
	}
	r.await(recoveryTime, func() bool {
		s := r.status()
		return s.GetLostHistory() == nil && s != nil || r.ask(&pb.AcceptLossRequest{IfNoneSince: s.GetRevision(), HadSponsors: true}).GetAcceptLoss() != nil
	})
	r.tally.Losses++
	r.add(r.newBerth(), r.shards...)
	r.add(r.newBerth(), r.shards...)
	r.Run(wordAfter)
	for _, n := range append(old, syncMarker) {
		crash(n.Node)
	}
	r.await(recoveryTime, func() bool {
		s := r.status()
		r.ask(&pb.OldNodesStoppedRequest{IfNoneSince: new(s.GetRevision())})
		return s != nil && !s.Failsafe.GetAwaitsOldNodes()
	})
	r.Run(pb.MaxTTL)
	for _, n := range old { // So that they retract what the surviving history has granted.
		n.shards = nil
		r.start(n)
	}
	syncMarker.shards = nil
	r.requireRecovery()
}
