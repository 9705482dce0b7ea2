package world

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

var censusSeeds = flag.Uint64("censuses", 500, "how many races TestNoCensusOverlooksACommit plays")

// A census can go wrong only if several things happen within its few milliseconds, and even then does harm only if the holders of an entry
// are away at the next election. The ordinary search seldom brings all that together. Here each seed begins with a forgotten
// acknowledgement, goes on with a few moves in any order, and ends with those holders cut off.
func TestNoCensusOverlooksACommit(t *testing.T) {
	t.Parallel()
	for seed := range *censusSeeds {
		r, trace := &race{World: New(seed + 1), fates: map[lane]Fate{}}, &strings.Builder{}
		r.Trace = trace
		if r.play(); r.Err() != nil {
			t.Fatalf("seed %d: %v\n%s", seed+1, r.Err(), trace)
		}
	}
}

type lane struct {
	from, to *Server
	lane     wire.Lane
}

// A race is between the census of a server with an old disk, and the commit of an entry that it has forgotten.
type race struct {
	*World
	fates       map[lane]Fate
	leader, old *Server
	others      []*Server
	leadersDisk *Disk // From before the entry.
}

func (r *race) play() {
	var names []string
	for i := range []int{3, 3, 3, 4, 5, 5}[r.Rand.IntN(6)] {
		names = append(names, fmt.Sprint("s", i+1))
	}
	r.Found(names...)
	r.Intercept = func(m *Message) Fate { return r.fates[lane{m.From, m.To, m.Lane}] }
	if !r.RunUntil(Promptly, func() bool { return r.Leader() != nil }) {
		r.Violate("a new cluster elects", "nobody leads")
		return
	}
	r.Run(100 * time.Millisecond)
	r.leader = r.Leader()
	followers := slices.DeleteFunc(slices.Clone(r.Servers), func(s *Server) bool { return s == r.leader })
	r.old, r.others = followers[0], followers[1:]

	r.acknowledgeAndForget()
	moves := []func(){r.silenceOthers, r.deliverEntries, r.restartLeader}
	extras := append(slices.Clone(moves), r.hearOne)
	for range r.Rand.IntN(3) {
		moves = append(moves, extras[r.Rand.IntN(len(extras))])
	}
	for _, i := range r.Rand.Perm(len(moves)) {
		moves[i]()
		r.Run(r.Draw(Range{10 * time.Millisecond, 30 * time.Millisecond}))
	}
	r.cutOffHolders()
	r.Run(500 * time.Millisecond)
}

func (r *race) set(from, to *Server, fate Fate, lanes ...wire.Lane) {
	for _, l := range lanes {
		r.fates[lane{from, to, l}] = fate
	}
	r.Release(func(m *Message) bool { return r.Intercept(m) == Pass })
}

// acknowledgeAndForget has one follower alone store an entry. The leader may not have stored it yet.
func (r *race) acknowledgeAndForget() {
	image := r.old.Disk()
	r.leadersDisk = r.leader.Disk()
	if r.Chance(0.7) {
		r.leader.Stall(Log)
	}
	for _, s := range r.others {
		r.set(r.leader, s, Hold, wire.Entries)
	}
	r.leader.Call(pb.CallOf(&pb.RegisterRequest{Node: "n"}), func(*pb.Answer) {})
	r.Run(15 * time.Millisecond)
	r.set(r.leader, r.old, Drop, wire.Control, wire.Entries)
	r.old.RestoreBlocks(image)
	r.old.Start()
	r.Run(r.Draw(Range{5 * time.Millisecond, 30 * time.Millisecond}))
}

func (r *race) silenceOthers() {
	r.Logf("", "%s hears no follower", r.old)
	for _, s := range r.others {
		r.set(s, r.old, Drop, wire.Control, wire.Entries)
	}
}

func (r *race) hearOne() {
	s := r.Servers[r.Rand.IntN(len(r.Servers))]
	r.Logf("", "%s hears %s", r.old, s)
	r.set(s, r.old, Pass, wire.Control)
}

// deliverEntries gives some followers the entry, and none of the gossip that would be evidence against the leader's disk.
func (r *race) deliverEntries() {
	for _, s := range r.others {
		r.set(r.leader, s, Drop, wire.Control)
		if r.Chance(0.8) {
			r.Logf("", "%s gets the entries of %s", s, r.leader)
			r.set(r.leader, s, Pass, wire.Entries)
		}
	}
}

// restartLeader gives it an old disk only where two are a minority. A disk that has synced nothing since is not old.
func (r *race) restartLeader() {
	switch {
	case (len(r.Servers) == 5 || r.leader.disk.writes == r.leadersDisk.writes) && r.Chance(0.6):
		r.leader.RestoreBlocks(r.leadersDisk)
	case r.Chance(0.7):
		r.leader.Kill()
	default:
		r.leader.PowerOff()
	}
	r.leader.Free()
	r.set(r.leader, r.old, Pass, wire.Control)
	r.leader.Start()
}

// cutOffHolders lets all who lack the last commit reach each other, and nobody else.
func (r *race) cutOffHolders() {
	lacks := func(s *Server) bool { return s.disk.Last() < r.Committed() }
	for _, from := range r.Servers {
		for _, to := range r.Servers {
			fate := Drop
			if lacks(from) && lacks(to) {
				fate = Pass
			}
			r.fates[lane{from, to, wire.Control}], r.fates[lane{from, to, wire.Entries}] = fate, fate
		}
	}
	r.Logf("", "the holders of entry %d are cut off", r.Committed())
}
