package replicated

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// A restored cluster grants nothing for this long.
const embargo = 61 * time.Second

// afterABackup lets every node stand, saves the cluster's state, and has a burst of faults that the saved state knows nothing of.
// A holder may then be left on a fork, and some standbys fall behind. The cluster can be held only to what it knew before, and to the quorums.
func (r *run) afterABackup(save func()) {
	r.backedUp = true
	r.Run(settlingTime + r.standing)
	if !r.RunUntil(recoveryTime, func() bool { return r.Leader() != nil }) {
		return
	}
	save()
	r.burst()
	r.requireRecovery()
	if p := pick(r, r.shards...).primary(); p != nil && r.Chance(0.7) {
		r.fork(p, time.Second)
		for _, each := range p.node.replicas {
			each.astrayUntil = r.Now() + r.ttl + 3*settlingTime
		}
		r.Run(r.ttl + settlingTime)
		r.requireRecovery()
	}
	for _, s := range r.shards {
		r.strayAll(s, 0.5, 10*time.Second)
	}
	r.Run(world.Promptly + r.between(0, time.Second))
	for _, s := range r.shards {
		s.debts = debts{confirmed: s.confirmed, owed: s.empty, measured: s.empty}
		s.handover, s.unrecorded = handover{}, true
	}
}

// restore founds a new cluster on an old backup. The nodes move to it one by one, and some only after it has begun to grant.
// Shards that declare their quorums may be newer than the backup.
func (r *run) restore() {
	var backup world.Backup
	if r.afterABackup(func() { backup = r.Leader().Backup(r.failsafe) }); r.Err() != nil {
		return
	}
	if !slices.ContainsFunc(r.shards, func(s *shard) bool { return s.declared == nil }) && r.Chance(0.7) {
		backup = r.blank
	}
	r.tally.Restores++
	for _, n := range r.nodes {
		n.process.Kill()
		n.stamp = nil
		r.restartLater(n, embargo+r.between(-2*time.Second, pick(r, 0, 20*time.Second)))
	}
	r.Restore(backup)
	if r.failsafe {
		r.Run(world.Promptly)
		r.insist(&pb.OldNodesStoppedRequest{IfNoneSince: r.date()})
	}
	r.awaitMending()
}

// loseHistory puts every server's disk back. Some nodes are away. Once another has shown the loss, the operator stops them all and accepts it.
func (r *run) loseHistory() {
	var disks []*world.Disk
	r.afterABackup(func() {
		for _, s := range r.Servers {
			disks = append(disks, s.Disk())
		}
	})
	if r.insist(&pb.RegisterRequest{Node: "news"}); r.Err() != nil { // So that there is some history to lose.
		return
	}
	r.tally.Histories++
	r.Run(time.Second)
	for _, s := range r.Servers {
		s.PowerOff()
	}
	r.Run(r.ttl + time.Second)
	for _, n := range r.nodes[1:] {
		if n.unary || r.Chance(0.5) {
			n.process.Kill()
			r.restartLater(n, r.between(10*time.Second, 25*time.Second))
		}
	}
	r.forked = true
	r.Fork()
	r.DismissSpec()
	for i, s := range r.Servers {
		s.RestoreBlocks(disks[i])
		s.Start()
	}
	r.acceptLostHistory()
	r.awaitMending()
}

func (r *run) acceptLostHistory() {
	r.await(recoveryTime, func() bool { return r.Leader() != nil && r.Leader().Status().Cluster.GetLostHistory() != nil })
	r.Run(r.between(0, 2*r.ttl))
	for _, n := range r.nodes {
		n.process.Kill()
		r.restartLater(n, r.between(time.Second, pick(r, 2*time.Second, 15*time.Second)))
	}
	r.insist(&pb.AcceptLossRequest{LeasesEnded: true})
	if r.forked = false; !r.FollowAgain() {
		r.Violate("panic", "the loss of history was not accepted") // Until it is, the world heeds no other kind of violation.
	}
	for _, s := range r.shards {
		s.unrecorded = true
	}
}

// insist repeats an operator's call until its answer is final.
func (r *run) insist(request proto.Message) {
	final := false
	for end := r.Now() + recoveryTime; !final && r.Now() < end && r.Err() == nil; r.RunUntil(world.Promptly, func() bool { return final }) {
		r.ask(request, func(a *pb.Answer) {
			r.Logf("", "the operator asks for %T, and is told %v", request, a)
			final = a != nil && !a.GetRefusal().GetReason().Transient()
		})
	}
}
