package leader

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/registry"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A transferrer moves leadership to a chosen voter (Raft thesis, section 3.10). Proposals are held meanwhile,
// but renewals go on.
type transferrer struct {
	*Post
	followers *followers
	proposals *proposals

	to       uint64 // raft.None unless a transfer is under way.
	since    mono.Instant
	asked    bool
	notUntil mono.Instant
	failures int // Each gives the next more time, in case the links are slow.

	keptAt uint64 // The revision that followed an operator's last request for us to lead.
	recall bool   // That request followed a transfer of this term.
}

func (t *transferrer) underWay() bool { return t.to != raft.None }

// handOver moves leadership into the new set of voters. Until one of them can take it, we go on serving.
//
// A hand-over that goes wrong costs two terms, and the next leader may be one that is leaving too. So each serves for
// longer first, by how many terms the joint configuration has seen.
func (t *transferrer) handOver(led time.Duration) {
	const maxDoublings = 4
	failed := (t.Raft.Role().Term - t.State.Members.Entry.GetTerm()) / 2
	if failed == 0 || led >= timing.TransferBackoff<<min(failed, maxDoublings) {
		t.start(t.successor(raft.None), "it is being removed")
	}
}

func (t *transferrer) tick() {
	switch {
	case t.Disks.Stopping():
		t.start(t.successor(raft.None), "it is stopping")
	case t.Peers.ShutOut(t.Env.ID) != 0: // Until another would serve more callers, we serve those that have connections.
		if to := t.successor(raft.None); t.proven(to) && t.Peers.ShutOut(to) < t.Peers.ShutOut(t.Env.ID) {
			t.start(to, "new callers cannot reach it")
		}
	case t.Disks.UsuallySlower(t.Env.ID): // Every write waits for our disk, though too briefly to be held against us.
		if to := t.successor(raft.None); t.proven(to) {
			t.start(to, "its disk is much slower than the others'")
		}
	case t.Requests.RoundTrip() >= timing.SameRegion: // The callers of a voter that is cut off from us would be slow to dial a far one.
		t.start(t.bridge(), "another server reaches more voters")
	}
	t.advance()
}

// proven reports whether a server has kept up for longer than it could have without our entries, and has not lately failed as leader.
// A quick disk may be behind a bad link, and a slow leader is better than one that commits nothing.
func (t *transferrer) proven(id uint64) bool {
	since, keepsUp := t.followers.keepingUp[id]
	return keepsUp && t.Env.Since(since) > t.followers.maxLag(id)+t.Disks.UsualCommit() && !t.Election.Failed(id)
}

// bridge returns a server that could lead all the voters that we do, and one that we have lost, or raft.None.
func (t *transferrer) bridge() uint64 {
	for _, s := range t.State.Members.Config().Servers {
		if t.followers.hearsMore(s.Id) && t.proven(s.Id) && !s.Leaving && t.successor(s.Id) == s.Id {
			return s.Id
		}
	}
	return raft.None
}

// successor chooses who should lead instead, or returns raft.None. An operator may allow only one.
func (t *transferrer) successor(only uint64) (best uint64) {
	voters := slices.Concat(membership.Deciders(t.State.Members.Config())...)
	slices.SortFunc(voters, func(a, b *pb.Server) int { return cmp.Compare(a.Id, b.Id) })
	var bestRank []uint64
	for _, s := range voters {
		wanted := s.Id == only || only == raft.None && (!s.Leaving || t.Disks.Stopping())
		if !wanted || !t.maySucceed(s.Id) {
			continue
		}
		// One that looks well may still fail, so each is tried in turn.
		rank := []uint64{1, ^uint64(t.Peers.ShutOut(s.Id)), ^t.transfers[s.Id], ^t.Election.Turn(s.Id), t.Raft.Progress(s.Id).Match}
		if s.Leaving {
			rank[0] = 0
		}
		if slices.Compare(rank, bestRank) > 0 {
			best = s.Id
			bestRank = rank
		}
	}
	return best
}

// maySucceed requires that the voter has applied the configuration and the seats in force, or it would ignore the request
// and hold us up for nothing. It must also reach the majorities that would elect it.
func (t *transferrer) maySucceed(id uint64) bool {
	if id == t.Env.ID || !t.Peers.InTouch(id) || !t.followers.keepsUp(id) {
		return false
	}
	if t.shutsOutMore(id) && !t.Disks.Stopping() {
		return false
	}
	config := t.State.Members.Config()
	if t.Peers.Get(id).Gossip.Applied.GetIndex() < t.State.Members.Entry.GetIndex() || t.Disks.Outclassed(id) || t.Peers.Choked(id) && !t.Peers.Choked(t.Env.ID) {
		return false
	}
	return membership.IsQuorum(config, func(other uint64) bool { return t.Peers.Linked(id, other) && t.Raft.Counts(other) })
}

func (t *transferrer) shutsOutMore(id uint64) bool {
	return t.Peers.ShutOut(id) > t.Peers.ShutOut(t.Env.ID)
}

func (t *transferrer) start(to uint64, why string) {
	if t.underWay() || to == raft.None || t.Env.Now < t.notUntil {
		return
	}
	t.to = to
	t.since = t.Env.Now
	t.asked = false
	t.transfers[to]++
	t.Env.Note(slog.LevelInfo, "transferring leadership", "to", t.Peers.Name(to), "because", why)
}

func (t *transferrer) advance() {
	if !t.underWay() {
		return
	}
	waited := t.Env.Since(t.since)
	drained := t.proposals.none() || waited > timing.TransferDrain || t.Disks.Wait() > timing.Stall
	// The successor stores what it lacks, is told to campaign, and stores its vote.
	takes := t.Peers.Timeout(t.to)<<min(t.failures, 2) + 3*(t.roundTrip+t.Disks.UsualSync(t.to))
	switch {
	case !t.asked && drained:
		t.asked = true
		t.since = t.Env.Now
		t.Raft.Transfer(t.to)
	case t.asked && waited > takes:
		t.Raft.CancelTransfer()
		t.Env.Note(slog.LevelWarn, "the leadership transfer was not taken up", "to", t.Peers.Name(t.to))
		t.to = raft.None
		t.notUntil = t.Env.Now.Add(timing.TransferBackoff)
		t.failures++
	}
}

// decide serves an operator's request, or returns nil. The call then stays open until another leader is known.
// Once a voter may have been told to campaign the call cannot be refused, since that message may yet arrive.
func (t *transferrer) decide(c *requests.Call, leaderState *registry.LeaderState) *pb.Answer {
	name, only := c.GetTransfer().Name, uint64(raft.None)
	if name != "" {
		voters := slices.Concat(membership.Deciders(t.State.Members.Config())...)
		i := slices.IndexFunc(voters, func(s *pb.Server) bool { return s.Name == name })
		if i < 0 && c.InDoubt {
			return nil
		} else if i < 0 {
			return pb.Refuse(pb.Reason_INVALID, "no voter is named %q", name).Answer()
		}
		only = voters[i].Id
	}
	to := t.successor(only)
	late, tooOld := leaderState.Judge(c.Call, "the choice of leader", t.keptAt, false)
	switch {
	case only == t.Env.ID:
		return t.stay(c, leaderState, late)
	case late && c.InDoubt:
		return nil
	case late:
		return tooOld.Answer()
	case c.GetTransfer().IfTerm != 0 && c.GetTransfer().IfTerm != t.Raft.Role().Term:
		return pb.Refuse(pb.Reason_TOO_OLD, "the leader has changed since the term given; look at the cluster's status again").Answer()
	case to == raft.None && !c.InDoubt && only != raft.None && t.shutsOutMore(only):
		return pb.Refuse(pb.Reason_INVALID, "new callers cannot reach %s: %s", name, t.Peers.Checkup(only).Why).Answer()
	case to == raft.None && !c.InDoubt && t.Env.Since(c.Arrived) > timing.CallTimeout/2:
		return pb.Refuse(pb.Reason_NO_QUORUM, "the voter to hand over to is down or behind").After(t.Requests.Policy.RetryHint()).Answer()
	}
	t.start(to, "an operator asked")
	c.InDoubt = c.InDoubt || t.underWay()
	return nil
}

// stay serves a request for us to lead. One that has a date overtakes the transfers of this term that are on their way, so it
// moves the revision past their dates before it is answered. One that is itself late would only overtake newer ones.
func (t *transferrer) stay(c *requests.Call, leaderState *registry.LeaderState, late bool) *pb.Answer {
	term := c.GetTransfer().IfTerm
	if c.Date() != nil && !c.InDoubt && !late && (term == 0 || term == t.Raft.Role().Term) {
		t.keptAt = leaderState.Revision() + 1
		t.recall = t.underWay() || t.failures > 0
		leaderState.Propose(&wire.Command{Kind: &wire.Command_Step{Step: &wire.Step{Kind: wire.Step_BARRIER}}}) // Of no configuration, and so void.
	}
	c.InDoubt = c.InDoubt || c.Date() != nil
	if c.InDoubt && (leaderState.Revision() < t.keptAt || t.underWay()) {
		return nil
	}
	if c.InDoubt && t.recall { // A voter may yet read that it should campaign. That is void only in a later term.
		t.Election.StandAgain()
		return nil
	}
	return t.Requests.WhoLeads()
}
