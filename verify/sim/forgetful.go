package sim

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// A rollback does harm only together with several other things, which the usual draw of faults seldom brings together.
// These runs have little else, and clusters large enough for a vote to be in flight without having decided anything.

var forgetfulFaults = []*fault{
	{"lost writes", (*run).loseWrites},
	{"forgotten write", (*run).forgetAWrite},
	{"restored blocks", (*run).restoreBlocks},
	{"moved and back", (*run).moveAndBack},
	{"forgotten in flight", (*run).forgetInFlight},
	{"forgotten in flight", (*run).forgetInFlight},
}

func (r *run) drawForgetfulness() {
	r.faults = append(r.faults[:1], forgetfulFaults...)
	r.faultEvery = pick(r, 500*ms, 1500*ms)
	r.turmoil = min(r.turmoil, 5000*ms)
	r.sizes = []int{3, 4, 5, 5, 5, 7}
	r.Replica.BareMajority = r.Chance(0.4)
	r.NoSyncMarkers = r.Replica.BareMajority && r.Chance(0.7)
}

// newWrite registers a new name, since one that exists would be refused without an entry in the log.
func (r *run) newWrite() *pb.Call { return register(fmt.Sprintf("writer%d", r.Now())) }

// forgetAWrite has a bare majority commit a write, and cuts all power before anybody has saved a record of who holds it. One of
// them returns without it. Often no tail can be passed at first, so that it must wait for a holder to be elected.
func (r *run) forgetAWrite(s *world.Server) bool {
	leader, voters := r.Leader(), shuffled(r, r.intact(r.sets()[0]))
	if leader == nil || !s.Up() {
		return false
	}
	voters = slices.DeleteFunc(voters, among([]*world.Server{leader, s}))
	for _, laggard := range voters[:min(len(voters), (len(r.sets()[0])-1)/2)] {
		laggard.PowerOff()
		r.lift(r.between(100*ms, 500*ms), laggard.Start)
	}
	image := s.Disk()
	leader.Call(r.newWrite(), func(*pb.Answer) {
		r.lift(0, func() {
			if s.Up() && r.mayRollBack(s, image) {
				r.blackout(s)
				r.rollBack(s, image)
				r.eachLink(func(from, to *world.Server) { from.To(&to.Machine).NoEntries = true })
				r.lift(r.between(0, 1500*ms), func() { r.eachLink(func(from, to *world.Server) { from.To(&to.Machine).NoEntries = false }) })
			}
		})
	})
	return true
}

// moveAndBack runs a snapshot of a server's disk elsewhere, where a bare majority commits a write with it. Then it goes back to its
// first machine, where it may never have stopped. The laggards return, while the other holders of that write are away.
func (r *run) moveAndBack(s *world.Server) bool {
	if !s.Up() || s.InOffice() {
		return false
	}
	image, first := s.Disk(), s.Move()
	return r.lift(r.between(20*ms, 400*ms), func() {
		leader := r.Leader()
		if leader == nil {
			return
		}
		others := slices.DeleteFunc(shuffled(r, r.intact(r.sets()[0])), among([]*world.Server{leader, s}))
		laggards := others[:min(len(others), (len(r.sets()[0])-1)/2)]
		for _, laggard := range laggards {
			laggard.Kill()
			r.lift(r.between(100*ms, 500*ms), laggard.Start)
		}
		leader.Call(r.newWrite(), func(*pb.Answer) {
			r.lift(0, func() {
				if s.Up() && s.ID() == image.Identity.Id && r.mayRollBack(s, image) {
					for _, holder := range append(others[len(laggards):], leader) {
						r.pause(&holder.Machine)
					}
					if r.tally.Rollbacks++; r.Chance(0.5) {
						s.Return(first)
					} else {
						s.MoveBack(first)
						s.Start()
					}
				}
			})
		})
	})
}

// forgetInFlight has a leader or a candidate be heard by one server alone. It is frozen with that one's acknowledgement
// or vote, which is then forgotten. When it thaws, it can reach only some of the servers.
func (r *run) forgetInFlight(collector *world.Server) bool {
	s := r.victim(nil)
	if s == collector || !s.Up() || !collector.Up() {
		return false
	}
	if !collector.InOffice() {
		r.transfer(collector)
	}
	image := s.Disk()
	unheard := func(from, to *world.Machine) bool {
		among := []*world.Machine{&s.Machine, &collector.Machine}
		return slices.Contains(among, from) && !slices.Contains(among, to)
	}
	r.Intercept = func(m *world.Message) world.Fate {
		if m.From == s && m.To == collector && promises(m, image) {
			r.lift(r.Latency.Max, func() { r.freezeAndForget(collector, s, image) })
		}
		if unheard(&m.From.Machine, &m.To.Machine) && !r.over {
			return world.Drop
		}
		return world.Pass
	}
	return r.lift(80*ms, func() { r.Intercept = nil })
}

// promises reports whether a message has a vote, or acknowledges more than the disk holds.
func promises(m *world.Message, disk *world.Disk) bool {
	return slices.ContainsFunc(m.Raft(), func(sent *raftpb.Message) bool {
		kind := sent.GetType()
		return !sent.GetReject() && (kind == raftpb.MsgVoteResp || kind == raftpb.MsgAppResp && sent.GetIndex() > disk.Last())
	})
}

func (r *run) freezeAndForget(collector, s *world.Server, image *world.Disk) {
	if !s.Up() || !collector.Up() || collector.Paused() || !r.mayRollBack(s, image) {
		return
	}
	r.Intercept = nil
	collector.Pause()
	r.rollBack(s, image)
	s.Start()
	r.lift(r.between(0, 100*ms), func() {
		r.partition("a split", func(other *world.Server) bool { return other == collector || other != s && r.Chance(0.35) })
		r.lift(r.between(0, 400*ms), collector.Resume)
	})
}
