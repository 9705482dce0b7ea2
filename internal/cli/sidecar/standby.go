package sidecar

import (
	"cmp"
	"errors"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/database"
)

// A chore is something that is done to a database with no lease. Only one is under way at a time.
type chore int

const (
	noChore chore = iota
	// attend examines the database if that is due, asks the cluster who holds the shard, and points the database at that node. Even one
	// that fails its examination is told to follow, since it may be waiting for a holder's writes, or have no data.
	attend
	rebuild
)

var (
	errRebuilding = errors.New("the database is being rebuilt")
	errPromoting  = errors.New("the holder does not lead yet")
)

// A standby decides what is done about a shard between its leases. It has no clock, and does nothing itself: keeper.tend carries its
// decisions out.
//
// A replica that has been read for a vacancy must take no more writes from the last holder. So that reading begins a new era, as a
// lease does, and the database follows only a holder that the cluster has named within the present era.
type standby struct {
	// follows and rebuilds say which chores the hooks or the driver can do. No chore is tried again sooner than soonest.
	follows, rebuilds bool
	soonest           time.Duration

	era    int
	leased bool
	// holder is another node, if the cluster has named one in this era, and following means that the database receives from it.
	holder    client.Route
	following bool
	// lost means that the database cannot follow that holder.
	lost, rebuilding bool
	// foreign means that its data is not known to be this shard's, so that no rebuild may erase it.
	foreign bool
	// unproven means that the database has not been seen to follow since hold began, or since it last had something wrong with it. A change
	// of holder mends nothing.
	unproven bool
	// trouble is why the database could not lead, and troubleSince is when that was first so.
	trouble      error
	troubleSince client.Instant
	// unexamined means that the cluster may not have heard of the database's present run.
	unexamined bool
	// A chore that fails is tried again at retryAt. Chores have been failing since failingSince.
	failingSince, retryAt client.Instant
	stance
}

// A stance is what the node's candidacy is to say about its replica.
type stance struct {
	unfit     bool
	condition client.ReplicaCondition
}

// granted begins a lease, and released ends it.
func (s *standby) granted() {
	s.forgetHolder()
	s.leased = true
}

func (s *standby) released() {
	s.forgetHolder()
	s.leased = false
}

func (s *standby) forgetHolder() {
	s.era++
	s.holder, s.following, s.lost, s.foreign = client.Route{}, false, false, false
	s.failingSince, s.retryAt = 0, 0
}

// heardOf takes a change of holder from a watch. That may be late, so it only makes the standby ask the cluster who holds the shard.
func (s *standby) heardOf(route client.Route) {
	if route.Token != s.holder.Token && !s.leased {
		s.forgetHolder()
	}
}

// requorum takes a new quorum, which a driver's settings may not suit, and which its Follow is given.
func (s *standby) requorum() {
	s.forgetHolder()
	s.unexamined = true
}

// died means that the database's process has ended. Whatever it comes back as may follow nobody, or may have been rebuilt.
func (s *standby) died(now client.Instant) {
	s.forgetHolder()
	s.examined(now, errDied)
}

// examined takes the outcome of any reading.
func (s *standby) examined(now client.Instant, trouble error) {
	if s.trouble == nil {
		s.troubleSince = now
	}
	if s.trouble != nil && trouble == nil {
		s.failingSince, s.retryAt = 0, 0
	}
	s.trouble = trouble
	if trouble != nil {
		s.following, s.unexamined = false, true
	}
}

// begin returns the chore that is due, or else when to ask again if nothing happens.
func (s *standby) begin(now client.Instant) (_ chore, at client.Instant) {
	next := attend
	switch {
	case s.awaitsRebuild():
		next = rebuild
	case !s.unexamined && (s.leased || s.following || !s.follows):
		return noChore, mono.Never
	}
	if now < s.retryAt {
		return noChore, s.retryAt
	}
	s.rebuilding = next == rebuild
	return next, now
}

func (s *standby) awaitsRebuild() bool { return s.lost && s.rebuilds && !s.foreign }

// An ending is how a chore went.
type ending struct {
	chore chore
	era   int
	// holder is the other node that the cluster has named, if any, and err is why the database does not follow that, or was not rebuilt.
	holder client.Route
	err    error
}

func (s *standby) end(now client.Instant, e ending) {
	s.rebuilding = false
	if e.err == errPromoting { // Nothing was done.
		s.retryAt = now.Add(checkEvery)
		return
	}
	if e.chore == rebuild { // Even one that has failed may have changed the data.
		s.examined(now, e.err)
		s.unexamined = true
	}
	if e.era != s.era {
		return
	}
	s.holder = e.holder
	s.following = e.chore == attend && e.holder.Token != 0 && e.err == nil && s.trouble == nil
	s.lost, s.foreign = errors.Is(e.err, database.ErrNeedsRebuild), errors.Is(e.err, database.ErrForeign)
	if e.err == nil && !s.unexamined {
		s.failingSince, s.retryAt = 0, 0
		return
	}
	// The wait adds at most a quarter to the time that the trouble takes to pass.
	s.failingSince = cmp.Or(s.failingSince, now)
	wait := min(max(now.Sub(s.failingSince)/4, s.soonest), checkEvery)
	if e.chore == rebuild && e.err != nil || s.lost && !s.awaitsRebuild() && !s.unexamined {
		wait = settleTime
	}
	s.retryAt = now.Add(wait)
}

// judge says whether the node is to stand as unfit. A vacant shard waits for a replica that is down and may be the furthest, but not for
// one that is unfit. So the node says that it is unfit only while another node holds the shard, or once the wait would be over.
func (s *standby) judge(now client.Instant) {
	noUseWaiting := s.holder.Token != 0 || now.Sub(s.troubleSince) >= timing.ReplicaWait
	s.unfit = s.why() != nil && (s.unfit || !s.leased && noUseWaiting)
	switch {
	case s.leased:
		s.condition = pb.Replica_CONDITION_UNSPECIFIED
	case s.lost || s.rebuilding || errors.Is(s.trouble, database.ErrNeedsRebuild):
		s.condition = pb.Replica_NEEDS_REBUILD
	case s.trouble != nil:
		s.condition = pb.Replica_DOWN
	case s.follows && s.holder.Token != 0 && s.failingSince != 0 && now.Sub(s.failingSince) >= timing.ReplicaWait:
		s.condition = pb.Replica_BEHIND
	case s.unproven && !s.following:
		s.condition = pb.Replica_BEHIND
	default:
		s.condition = pb.Replica_CONDITION_UNSPECIFIED
	}
	s.unproven = s.follows && s.condition != pb.Replica_CONDITION_UNSPECIFIED
}

// why returns what keeps the database from being a sound standby.
func (s standby) why() error {
	switch {
	case s.rebuilding:
		return errRebuilding
	case s.lost:
		return database.ErrNeedsRebuild
	}
	return s.trouble
}

// isReplica reports whether the database is a standby that can serve reads, as far as is known.
func (s standby) isReplica() bool { return !s.leased && s.why() == nil && (s.following || !s.follows) }
