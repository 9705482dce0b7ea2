package comparison

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// A change that gives a working voter's place to a newcomer trades a witness for a copy. If the copy's source was wrong, too few witnesses
// might be left to say so. So the leader first has the whole state compared, one slice straight after another, and the change waits.

// A review is such a pass, for one configuration in one term.
type review struct {
	config    uint64
	termBegan mono.Instant
	began     mono.Instant
	covered   spans
}

// losesWitness reports whether a change is about to do that, and all of its newcomers have their states.
func (c *Comparer) losesWitness() bool {
	members := c.state.Members
	if members.Change().GetPhase() != pb.Change_CATCHING_UP {
		return false
	}
	servers := members.Config().Servers
	return slices.ContainsFunc(servers, func(s *pb.Server) bool { return s.Leaving && c.takesPart(s.Id) }) &&
		slices.ContainsFunc(servers, func(s *pb.Server) bool { return s.Joining }) &&
		!slices.ContainsFunc(servers, func(s *pb.Server) bool { return s.Joining && !c.takesPart(s.Id) })
}

func (c *Comparer) takesPart(id uint64) bool {
	return id == c.env.ID || c.peers.Live(id) && c.peers.Get(id).Gossip.GetStage() == pb.Description_MEMBER
}

// Reviewing reports whether a change must wait. It does not wait for a leader that has ceased to hash its own state.
func (c *Comparer) Reviewing() bool {
	r := &c.review
	over := r.covered.cover(everyKey) || c.env.Since(max(r.began, c.ownAt)) > defaultEvery
	return c.losesWitness() && (r.config != c.state.Members.Config().Number || !over)
}

// hurries reports whether a review wants the next slice now. That is when all have agreed on the last, or have had the time to judge it.
func (c *Comparer) hurries(termBegan mono.Instant) bool {
	r, config := &c.review, c.state.Members.Config()
	if c.losesWitness() && (r.config != config.Number || r.termBegan != termBegan) {
		*r = review{config: config.Number, termBegan: termBegan, began: c.env.Now}
		return true
	}
	if !c.Reviewing() {
		return false
	}
	hashed := c.own != nil && c.ownAt > c.orderedAt
	withholds := func(s *pb.Server) bool {
		theirs := c.digestOf(s.Id)
		sameBuild := proto.Equal(c.peers.Get(s.Id).Gossip.GetBuild(), c.env.Build)
		return s.Id != c.env.ID && c.takesPart(s.Id) && sameBuild && (theirs == nil || theirs.Sum != c.own.Sum)
	}
	if agreed := hashed && !slices.ContainsFunc(config.Servers, withholds); !agreed && c.env.Since(max(c.orderedAt, c.ownAt)) < timing.Stall {
		return false
	}
	if hashed {
		r.covered = r.covered.with(c.slice())
	}
	return c.Reviewing()
}
