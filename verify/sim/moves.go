package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// In these runs an operator moves servers to other machines by snapshots of their disks, while reshapes and the usual faults go on.
// The machines that were left keep their disks, their sync markers and their frozen processes, and are run again later.
//
// The operator keeps the rule of docs/design/restarts.md, and moves no server until the last has been seated and is ready.

var movingFaults = []*fault{
	{"a move", (*run).move},
	{"a move", (*run).move},
	{"a move is undone", (*run).undoMove},
	{"a move is undone at once", (*run).undoMoveAtOnce},
	{"originals run", (*run).runOriginals},
}

type moves struct {
	moving    *world.Server // The last to have moved, until it is ready.
	originals []original    // One for each server at most.
	// While the originals run in the place of the cluster, this puts it back.
	endRerun func()
}

// An original is the machine that a server has left.
type original struct {
	world.Image
	of   *world.Server
	disk *world.Disk
}

func (r *run) drawMoves() {
	r.faults = slices.Concat(r.faults[:min(len(r.faults), pick(r, 0, 1, 3))], movingFaults)
	r.faultEvery = pick(r, 150*ms, 500*ms)
	r.turmoil = min(r.turmoil, 5000*ms)
	r.sizes = []int{3, 3, 3, 4, 5, 5}
	r.keeping = pick(r, 0, 0.9, 1)
	r.asking = r.Chance(0.3) // Then no reshape is ever asked for.
	r.nodes, r.shards, r.workEvery = 2, 1, pick(r, 200*ms, 1000*ms, 5000*ms)
	r.Replica.BareMajority, r.NoSyncMarkers = false, false
	r.every(10*ms, r.watchMove)
}

// watchMove goes on to the next server as often as not, the moment that it may.
func (r *run) watchMove() {
	s := r.moving
	if s == nil || r.Config().Server(s.ID()) != nil && (!s.Up() || !s.Seated() || !s.Status().Ready) {
		return
	}
	if r.moving = nil; !r.over && r.Chance(0.5) {
		r.move(r.victim(nil))
	}
}

func (r *run) move(s *world.Server) bool {
	if r.moving != nil || r.endRerun != nil || !s.Up() || !r.mayRollBack(s, s.Disk()) {
		return false
	}
	r.moving = s
	r.takeOriginal(s)
	first := s.Move()
	r.originals = append(r.originals, original{first, s, s.Disk()})
	return true
}

// takeOriginal returns a server's original, if it has one, and forgets it.
func (r *run) takeOriginal(s *world.Server) (first original, found bool) {
	i := slices.IndexFunc(r.originals, func(o original) bool { return o.of == s })
	if i < 0 {
		return original{}, false
	}
	first = r.originals[i]
	r.originals = slices.Delete(r.originals, i, i+1)
	return first, true
}

// restart runs the original again: it thaws, or its process is started, or its machine is booted.
func (r *run) restart(o original) {
	r.tally.Rollbacks++
	if r.Chance(0.4) {
		o.of.Return(o.Image)
		return
	}
	if o.of.MoveBack(o.Image); r.Chance(0.3) {
		o.of.PowerOff()
	}
	o.of.Start()
}

// spareVoters draws as many voters as can be away while the leader commits with the server.
func (r *run) spareVoters(leader, s *world.Server) []*world.Server {
	others := slices.DeleteFunc(shuffled(r, r.intact(r.sets()[0])), among([]*world.Server{leader, s}))
	return others[:min(len(others), (len(r.sets()[0])-1)/2)]
}

// undoMove is for any move, however long ago. The laggards are stopped, and know all of it.
func (r *run) undoMove(*world.Server) bool {
	leader := r.Leader()
	if leader == nil || len(r.originals) == 0 {
		return false
	}
	s := pick(r, r.originals...).of
	laggards := r.spareVoters(leader, s)
	for _, laggard := range laggards {
		laggard.Kill()
		r.lift(r.between(100*ms, 500*ms), laggard.Start)
	}
	r.writeAndUndo(leader, s, laggards, func() {})
	return true
}

// undoMoveAtOnce has laggards that are sent the SEAT of the copy, and hear nothing more until the original is back.
func (r *run) undoMoveAtOnce(s *world.Server) bool {
	leader := r.Leader()
	if leader == nil || leader == s || r.Intercept != nil || !r.move(s) {
		return false
	}
	laggards, deaf := r.spareVoters(leader, s), map[*world.Server]bool{}
	isStep := func(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChangeV2 }
	hasStep := func(m *raftpb.Message) bool { return slices.ContainsFunc(m.Entries, isStep) }
	r.Intercept = func(m *world.Message) world.Fate {
		if r.over || !slices.Contains(laggards, m.To) {
			return world.Pass
		}
		if deaf[m.To] {
			return world.Drop
		}
		deaf[m.To] = slices.ContainsFunc(m.Raft(), hasStep)
		return world.Pass
	}
	r.lift(r.between(20*ms, 80*ms), func() { r.writeAndUndo(leader, s, laggards, func() { laggards = nil }) })
	return r.lift(200*ms, func() { r.Intercept = nil })
}

// writeAndUndo commits a write that the laggards lack. The original then returns, while the other holders of that write are away.
func (r *run) writeAndUndo(leader, s *world.Server, laggards []*world.Server, then func()) {
	leader.Call(r.newWrite(), func(*pb.Answer) {
		r.lift(0, func() {
			first, found := r.takeOriginal(s)
			if !found || r.moving != nil && r.moving != s || s.ID() != first.disk.Identity.Id || !r.mayRollBack(s, first.disk) {
				return
			}
			for _, holder := range r.Servers {
				if holder != s && holder.Up() && !slices.Contains(laggards, holder) {
					r.pause(&holder.Machine)
				}
			}
			r.restart(first)
			r.moving = s
			then()
		})
	})
}

// runOriginals stops the cluster, and for a while runs the originals that were left in this configuration. They may be a majority, and
// every sync marker vouches for its disk, but they have never had their seats at one time. If they were all the voters, they could hold a census.
func (r *run) runOriginals(*world.Server) bool {
	config := r.Config()
	left := slices.DeleteFunc(slices.Clone(r.originals), func(o original) bool {
		return !o.of.Intact(o.disk.Identity.Id) || config.Server(o.of.ID()) == nil || o.disk.Identity.Configuration.GetNumber() != config.Number
	})
	left = shuffled(r, left)[:min(len(left), len(config.Servers)-1)]
	if r.moving != nil || r.Intercept != nil || r.Change() != nil || len(left) < 2 || len(r.intact(config.Servers)) < len(config.Servers) {
		return false
	}
	r.originals = nil
	var rest []*world.Server
	for _, s := range r.Servers {
		if s.Up() {
			s.Kill()
			rest = append(rest, s)
		}
	}
	var copies []world.Image
	for _, o := range left {
		copies = append(copies, o.of.Image())
		r.restart(o)
	}
	isOriginal := func(s *world.Server) bool {
		return slices.ContainsFunc(left, func(o original) bool { return o.of == s })
	}
	r.Intercept = func(m *world.Message) world.Fate {
		if isOriginal(m.From) != isOriginal(m.To) { // The end of an earlier fault may start one of the rest.
			return world.Drop
		}
		return world.Pass
	}
	r.endRerun = func() {
		r.Intercept = nil
		r.LoseLate()
		for i, o := range left {
			o.of.MoveOn(copies[i])
		}
		for _, s := range rest {
			r.lift(r.Latency.Max, s.Start)
		}
	}
	return r.lift(r.between(300*ms, 1500*ms), r.stopOriginals)
}

func (r *run) stopOriginals() {
	if end := r.endRerun; end != nil {
		r.endRerun = nil
		end()
	}
}
