package sim

import (
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/sim/world"
)

const (
	serves   = "service within 2 s of a majority"
	finishes = "a reshape finishes"
	repairs  = "a lost disk is replaced"
	rejoins  = "nodes are served again"
	led      = "a shard with a candidate gets a holder"
	steady   = "removed servers disturb nobody"

	// A newcomer downloads and settles in under 3 s, and must start again if it loses its data or the
	// leader changes. A repair may follow.
	reshapeTime = 10 * time.Second
	// A node may be in the longest of its back-offs, 4 s, from the one server that it can use.
	rejoinTime = 4*time.Second + world.Promptly
	// After a dead holder's lease has run out, a dead candidate may be waited for.
	vacancySlack = 3 * time.Second
)

// requireProgress heals a bare majority of each set of voters, and the newcomers, and leaves the other
// servers as the turmoil left them or switches them off. Some runs then heal the rest too.
func (r *run) requireProgress() {
	r.Logf("", "the turmoil is over, in the phase %q", r.Phase())
	r.slowDown() // If the turmoil has ended early.
	r.calm()
	r.startsAll = r.Chance(0.5)
	if r.Chance(0.1) {
		r.switchOffRest() // Which is all of them, so far.
	}
	r.healNeeded()
	if r.Chance(0.5) {
		r.switchOffRest()
	}
	healedAt := r.Now()
	r.requireService()
	if r.allowance() > 0 {
		r.requireSlowProgress()
		return
	}
	r.requireEnd()
	if r.Chance(0.3) {
		r.healAll()
		r.require(repairs, 2*reshapeTime, r.whole)
		r.requireNodes()
		r.requireResumption()
		lastExpiry := max(r.watchExpiries(), r.watchOrphans())
		r.requireHolders()
		r.Run(max(0, lastExpiry-r.Now()))
		r.requireSteadiness(healedAt)
	}
}

func (r *run) require(promise string, limit time.Duration, done func() bool) {
	if !r.RunUntil(r.allowing(limit), done) {
		r.miss(promise, limit)
	}
}

func (r *run) allowing(limit time.Duration) time.Duration {
	return limit + limit/world.Promptly*r.allowance()
}

// miss reports a promise that was not kept in time.
func (r *run) miss(promise string, limit time.Duration) {
	if leader := r.Leader(); leader != nil {
		r.Logf(leader.Name, "reports %v", leader.Status().Cluster.Progress)
	}
	for _, s := range r.Servers {
		if s.Up() {
			d := s.Status().Description
			r.Logf(s.Name, "is %v in term %d, has applied %d of %d, and awaits %v; seated: %t", d.Stage, d.Term, d.AppliedIndex, s.Disk().Last(), d.Awaits, s.Seated())
		}
	}
	r.Violate(promise, "not within %v, in the phase %q of configuration %d, with %v healed", r.allowing(limit), r.Phase(), r.Config().Number, r.healed)
}

// calm makes each link sound or dead. A leader could keep its office on slow or lossy links, even for
// seconds after its death, and no promise says how fast the cluster must then be.
func (r *run) calm() {
	r.LoseLate()
	r.ReplicasLag = false
	r.Loss, r.Straggling, r.Download.Max, r.LimitEntries = 0, 0, min(r.Download.Max, 100*ms), 1000
	all := r.machines()
	for _, from := range all {
		for _, to := range all {
			link := from.To(to)
			*link = world.Link{Cut: link.Cut || (link.Loss > 0 || link.Delay.Max > 0) && r.Chance(0.5)}
		}
	}
}

// healNeeded heals as few more servers as the committed configuration and change need.
func (r *run) healNeeded() {
	for _, set := range r.sets() {
		candidates := shuffled(r, r.intact(set))
		sick := slices.DeleteFunc(slices.Clone(candidates), func(s *world.Server) bool { return slices.Contains(r.healed, s) })
		lacking := len(set)/2 + 1 - (len(candidates) - len(sick))
		for _, s := range sick[:max(0, min(lacking, len(sick)))] {
			r.heal(s)
		}
	}
	for _, listed := range r.Config().Servers {
		if listed.Role == pb.Learner {
			r.heal(r.Server(listed.Name))
		}
	}
	r.endWaiting()
}

func (r *run) switchOffRest() {
	for _, s := range r.Servers {
		if s.Up() && !slices.Contains(r.healed, s) {
			s.PowerOff()
		}
	}
}

func (r *run) heal(s *world.Server) {
	if slices.Contains(r.healed, s) {
		return
	}
	r.Logf(s.Name, "is healed")
	for _, other := range r.healed {
		r.connect(s, other)
	}
	r.healed = append(r.healed, s)
	s.Free()
	s.Resume()
	if s.Stopping() {
		s.Kill()
	}
	s.Start()
}

func (r *run) connect(a, b *world.Server) {
	r.Mend(&a.Machine, &b.Machine)
	r.Mend(&b.Machine, &a.Machine)
}

// requireService asks every healed server for a write, again and again, as a node with a session to each would.
func (r *run) requireService() {
	served := false
	var ask func()
	ask = func() {
		for _, s := range r.healed {
			s.Relay(register("prober"), func(a *pb.Answer) { served = served || a.GetRegister() != nil })
		}
		r.After(100*ms, func() {
			if !served {
				ask()
			}
		})
	}
	began := r.Now()
	ask()
	r.require(serves, world.Promptly, func() bool { return served })
	r.tally.Slowest = r.Now() - began
	r.Logf("", "the cluster serves again")
}

// requireEnd also heals whoever leads, because a leader cannot promote a newcomer that it does not hear.
func (r *run) requireEnd() {
	r.repeat(200*ms, func() {
		if leader := r.Leader(); leader != nil {
			r.heal(leader)
		}
		r.healNeeded()
	})
	r.require(finishes, reshapeTime, func() bool { return r.Change() == nil })
}

func (r *run) healAll() {
	r.switchOffOld() // If a change has only just ended, this must not befall a server that is about to be healed.
	r.endOverload()
	for _, listed := range r.involved() {
		r.heal(r.Server(listed.Name))
	}
	for _, n := range r.processes() {
		n.Resume()
		for _, s := range r.Servers {
			r.Mend(&n.Machine, &s.Machine)
			r.Mend(&s.Machine, &n.Machine)
		}
	}
}

// whole reports whether every voter is there under its id, has its seat and lacks nothing that it has held, and no change
// is in flight.
func (r *run) whole() bool {
	return r.Change() == nil && !slices.ContainsFunc(r.Config().Servers, func(listed *pb.Server) bool {
		s := r.Server(listed.Name)
		return s.ID() != listed.Id || s.Forgetful() || !s.Seated()
	})
}

// requireNodes has each node read until it is answered.
func (r *run) requireNodes() {
	waiting := slices.Clone(r.fleet)
	reads := map[*world.Node]*holder.Op{}
	r.repeat(20*ms, func() {
		waiting = slices.DeleteFunc(waiting, func(n *world.Node) bool { return !n.Up() || reads[n] != nil && reads[n].Answer != nil })
		for _, n := range waiting {
			if reads[n] == nil || reads[n].Done() {
				reads[n] = &holder.Op{Call: r.read()}
				n.Do(func(h *holder.Node, now mono.Instant) { h.Submit(now, reads[n]) })
			}
		}
	})
	r.require(rejoins, rejoinTime, func() bool { return len(waiting) == 0 })
}

// requireHolders waits for each shard that a running node could lead to be acted on by some node. No drain is undone for it.
// A call for a quorum makes its shard wait for a position, which the nodes that are left may not keep. So those shards are left out here,
// and package replicated requires their progress.
func (r *run) requireHolders() {
	held := map[string]bool{}
	var unled []string
	tooLongAt := map[string]world.Time{} // When a shard was last seen under a lease that the run does not wait out.
	noteHolders := func() {              // After every event, since a lease may be given up within milliseconds.
		for _, n := range r.Nodes {
			for _, t := range n.Acting() {
				held[t.Shard] = true
			}
		}
	}
	look := func() {
		unled = nil
		noteHolders()
		for i, n := range r.fleet {
			for _, c := range r.stands[i] {
				if _, awaited := r.awaited(c.Shard); !awaited {
					tooLongAt[c.Shard] = r.Now()
				} else if n.Up() && !c.Unfit && !held[c.Shard] && !r.Spec().QuorumAsked(c.Shard) {
					unled = append(unled, c.Shard)
				}
			}
		}
	}
	look()
	r.repeat(100*ms, look)
	began, limit := r.Now(), r.longestTTL()+vacancySlack
	excused := map[string]time.Duration{}
	overdue := func(shard string) bool { // The list may be a moment old, and have a shard that has been led since.
		return !held[shard] && r.Now()-max(began, tooLongAt[shard]) > r.allowing(limit)+min(excused[shard], returnWait)
	}
	const step = 100 * ms
	decided := func() bool {
		noteHolders()
		return len(unled) == 0 || slices.ContainsFunc(unled, overdue)
	}
	for r.Err() == nil && !r.RunUntil(step, decided) {
		for _, shard := range slices.Compact(slices.Sorted(slices.Values(unled))) {
			r.askWhyUnled(shard, func() { excused[shard] += step })
		}
	}
	if len(unled) > 0 {
		r.miss(led, limit)
	}
}

// askWhyUnled calls returning if the leader says that it keeps the shard vacant for a candidate that may be coming back. That is promised to
// take up to returnWait more. The trials of choosing.go check that it is not done when nobody else has been away.
func (r *run) askWhyUnled(shard string, returning func()) {
	if leader, asked := r.Leader(), r.Spec().Revision(); leader != nil {
		leader.Call(pb.CallOf(&pb.GetLeaseRequest{Shard: shard}), func(a *pb.Answer) {
			r.Logf("", "%s is unled: %s", shard, a.GetLease().GetWhyUnled())
			if strings.Contains(a.GetLease().GetWhyUnled(), "coming back") {
				returning()
			}
			if strings.Contains(a.GetLease().GetWhyUnled(), "to catch up with position") && !r.positioned(shard) {
				leader.Call(pb.CallOf(&pb.AcceptShardLossRequest{Shards: []string{shard}, IfNoneSince: &asked}), func(*pb.Answer) {})
			}
		})
	}
}

// positioned reports whether any node that could lead the shard gives positions. Otherwise none can reach a known position, and
// the operator has to accept the loss.
func (r *run) positioned(shard string) bool {
	for i, n := range r.fleet {
		if n.Up() && n.Positions && slices.ContainsFunc(r.stands[i], func(c *pb.Candidacy) bool { return c.Shard == shard && !c.Unfit }) {
			return true
		}
	}
	return false
}

// requireSteadiness brings back the servers that were removed, some of which have not heard. First it
// lets whatever the operator asked for before the healing run its course.
func (r *run) requireSteadiness(healedAt world.Time) {
	if len(r.healed) == len(r.Servers) {
		return
	}
	r.require(finishes, reshapeTime, func() bool { return r.Now() > healedAt+world.Promptly && r.Leader() != nil && r.whole() })
	leader := r.Leader()
	if leader == nil {
		return
	}
	for _, s := range r.Servers {
		r.heal(s)
	}
	if r.RunUntil(time.Second, func() bool { return !leader.InOffice() }) {
		r.Violate(steady, "%s has lost office", leader)
	}
}
