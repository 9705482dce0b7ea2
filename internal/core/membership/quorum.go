package membership

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
)

// Outgoing returns the voters from before any change in flight.
func Outgoing(c *pb.Configuration) []*pb.Server {
	return filter(c.GetServers(), func(s *pb.Server) bool { return s.Role == pb.Voter && !s.Joining })
}

// Incoming returns the voters that there will be after any change in flight.
func Incoming(c *pb.Configuration) []*pb.Server {
	return filter(c.GetServers(), func(s *pb.Server) bool { return !s.Leaving })
}

// Deciders returns the sets of which a decision needs a majority: two while joint, otherwise one.
func Deciders(c *pb.Configuration) [][]*pb.Server {
	switch {
	case c.GetJoint():
		return [][]*pb.Server{Outgoing(c), Incoming(c)}
	case slices.ContainsFunc(c.GetServers(), func(s *pb.Server) bool { return s.Role != pb.Voter }):
		return [][]*pb.Server{Outgoing(c)}
	}
	return [][]*pb.Server{c.GetServers()} // The usual case, which is asked at every tick, copies nothing.
}

// Margin returns how many of the servers that are up may fail, leaving a majority of every set. It is
// negative if some set has no majority.
func Margin(up func(id uint64) bool, sets ...[]*pb.Server) int {
	margin := pb.MaxVoters
	for _, set := range sets {
		margin = min(margin, count(set, up)-majority(set))
	}
	return margin
}

// MeetEveryMajority reports whether no decision could be made without one of the given servers.
func MeetEveryMajority(c *pb.Configuration, among func(id uint64) bool) bool {
	return !slices.ContainsFunc(Deciders(c), func(set []*pb.Server) bool { return count(set, among) <= len(set)-majority(set) })
}

// Forever is the wait for a server that is not there.
const Forever = time.Duration(math.MaxInt64)

// QuorumWait returns how long it takes to hear from a majority of every set, given the wait for each server.
func QuorumWait(c *pb.Configuration, wait func(id uint64) time.Duration) (longest time.Duration) {
	for _, set := range Deciders(c) {
		waits := make([]time.Duration, 0, pb.MaxVoters)
		for _, s := range set {
			waits = append(waits, wait(s.Id))
		}
		slices.Sort(waits)
		longest = max(longest, waits[majority(set)-1])
	}
	return longest
}

// IsQuorum reports whether the given servers could decide by themselves.
func IsQuorum(c *pb.Configuration, among func(id uint64) bool) bool {
	return Margin(among, Deciders(c)...) >= 0
}

func majority(set []*pb.Server) int { return len(set)/2 + 1 }

func count(set []*pb.Server, in func(id uint64) bool) (n int) {
	for _, s := range set {
		if in(s.Id) {
			n++
		}
	}
	return n
}

func tolerance(up func(id uint64) bool, sets ...[]*pb.Server) *pb.ReshapeResponse_Tolerance {
	t := &pb.ReshapeResponse_Tolerance{Servers: uint32(max(0, Margin(up, sets...)))}
	all := slices.Concat(sets...)
	for _, s := range all {
		zone := filter(all, func(other *pb.Server) bool { return other.Zone == s.Zone })
		survives := func(id uint64) bool { return up(id) && !contains(zone, id) }
		if s.Zone != "" && !slices.Contains(t.Zones, s.Zone) && Margin(survives, sets...) >= 0 {
			t.Zones = append(t.Zones, s.Zone)
		}
	}
	return t
}

// ConfState is a configuration as the Raft library starts from it.
func ConfState(c *pb.Configuration) *raftpb.ConfState {
	cs := &raftpb.ConfState{AutoLeave: new(false)}
	if c.Joint {
		cs.Voters = ids(Incoming(c))
		cs.VotersOutgoing = ids(Outgoing(c))
	} else {
		cs.Voters = ids(Outgoing(c))
		cs.Learners = ids(without(c.Servers, Outgoing(c)))
	}
	return cs
}

// ConfChanges takes the Raft library from one configuration to the next. The changes are worked out at
// apply, from our own state, so the two can never disagree.
func ConfChanges(from, to *pb.Configuration) (changes []*raftpb.ConfChangeV2) {
	switch {
	case from.Joint:
		return []*raftpb.ConfChangeV2{{}} // The empty change leaves.
	case to.Joint:
		return []*raftpb.ConfChangeV2{{
			Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
			Changes: slices.Concat(
				each(raftpb.ConfChangeAddNode, Incoming(to)),
				each(raftpb.ConfChangeRemoveNode, without(to.Servers, Incoming(to)))),
		}}
	}
	// Learners go one at a time, because the library would make a joint change of several.
	for _, single := range slices.Concat(
		each(raftpb.ConfChangeRemoveNode, without(from.Servers, to.Servers)),
		each(raftpb.ConfChangeAddLearnerNode, without(to.Servers, from.Servers)),
	) {
		changes = append(changes, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{single}})
	}
	return changes
}

func each(change raftpb.ConfChangeType, servers []*pb.Server) (singles []*raftpb.ConfChangeSingle) {
	for _, s := range servers {
		singles = append(singles, &raftpb.ConfChangeSingle{Type: change.Enum(), NodeId: new(s.Id)})
	}
	return singles
}

func ids(servers []*pb.Server) (ids []uint64) {
	for _, s := range servers {
		ids = append(ids, s.Id)
	}
	return ids
}
