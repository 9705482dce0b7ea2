package lifecycle

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/timing"
)

// A server that needs a snapshot fetches it itself, from a follower if it can.
type snapshots struct {
	download *pb.Download
	// When only some of the voters were first found able to give one.
	fewSourcesSince mono.Instant
}

// Join orders a newcomer's first state, which must have the configuration that lists it.
func (l *Life) Join() {
	if l.stage == pb.Description_JOINING && l.peers.Hint() != nil {
		l.orderSnapshot(l.peers.Hint().Index)
	}
}

// catchUp acts on the leader's word that it no longer has the entries that it thinks we need.
func (l *Life) catchUp(trimmed uint64) {
	if l.raft.Hard().GetCommit() < trimmed {
		l.orderSnapshot(trimmed)
	} else {
		l.raft.ReportCommit() // We have installed one since.
	}
}

// orderSnapshot asks for a state that has reached an index.
func (l *Life) orderSnapshot(index uint64) {
	servers := l.peers.Known().Servers
	sources := slices.DeleteFunc(slices.Clone(servers), func(s *pb.Server) bool {
		g := l.peers.Get(s.Id).Gossip
		return s.Id == l.env.ID || !l.peers.Live(s.Id) || g.GetStage() != pb.Description_MEMBER || g.Stored < index
	})
	// Until the leader has been heard, any source could be it.
	leader := l.Leader()
	if len(sources) == 0 || leader == raft.None {
		return
	}
	// Until the followers have, the choice would fall on the quickest to speak, and so would that of every
	// other newcomer.
	unheard := func(s *pb.Server) bool { return s.Role == pb.Voter && s.Id != l.env.ID && !slices.Contains(sources, s) }
	l.rankSources(sources, leader)
	if !slices.ContainsFunc(servers, unheard) || l.waitedForFollowers() {
		l.env.Out.Snapshot = &effects.SnapshotOrder{Sources: sources, MinIndex: index}
	}
}

// rankSources puts the best first. It shuns a copy that has differed from a witness, spares the leader if it can, and then the links between zones.
// Equally good sources are dealt out to the newcomers in turn. All go by the configuration's order, so
// they choose differently without a word between them.
func (l *Life) rankSources(sources []*pb.Server, leader uint64) {
	cost := func(s *pb.Server) (cost int) {
		g := l.peers.Get(s.Id).Gossip
		slow := time.Duration(g.DelayNanos) > timing.Stall
		for _, bad := range []bool{g.Digest.GetDisputed(), slow, s.Id == leader, s.Zone != l.self.Zone} {
			cost <<= 1
			if bad {
				cost++
			}
		}
		return cost
	}
	slices.SortStableFunc(sources, func(a, b *pb.Server) int { return cmp.Compare(cost(a), cost(b)) })
	best := slices.DeleteFunc(slices.Clone(sources), func(s *pb.Server) bool { return cost(s) > cost(sources[0]) })
	known := l.peers.Known()
	newcomers := slices.DeleteFunc(slices.Clone(known.Servers), func(s *pb.Server) bool { return s.Role == pb.Voter })
	turn := max(0, slices.Index(newcomers, known.Server(l.env.ID)))
	for i := range best {
		sources[i] = best[(turn+i)%len(best)]
	}
}

func (l *Life) waitedForFollowers() bool {
	l.snapshots.fewSourcesSince = cmp.Or(l.snapshots.fewSourcesSince, l.env.Now)
	return l.env.Since(l.snapshots.fewSourcesSince) > 4*timing.Gossip
}

func (l *Life) Downloading(d *pb.Download) { l.snapshots.download = d }
func (l *Life) Download() *pb.Download     { return l.snapshots.download }

// Wants reports whether a snapshot may be installed. One that is not ahead of the commit index is of no
// use, and could take the state back behind what this server has applied.
func (l *Life) Wants(index uint64) bool {
	if l.raft == nil {
		return l.stage == pb.Description_JOINING && !l.ended
	}
	return l.Member() && !l.raft.Leads() && index > l.raft.Status().GetCommit()
}
