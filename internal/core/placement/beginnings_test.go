package placement

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/verify/known"
)

// These are the choices that come just as a shard, a reign or a version begins.

// The shard was made and led in the lost history. n2 has lost its disk since, and n3 never had anything.
func TestEmptyMembersStartNoShardThatALostHistoryMayHaveLed(t *testing.T) {
	f := declaring(t)
	f.acceptLostHistory()
	member := &pb.Candidacy{Shard: "a", Quorum: twoOfThree}
	f.stand(member, "n2", "n3")
	f.waits("it waits for n1", time.Minute, mute, 0, 0)
	f.stand(member, "n1")
	f.epochs["n1"] = 900
	f.goesTo("n1", time.Second, 500, 0, 0)
}

func TestEmptyMembersPassOverNoDataFromBeforeTenure(t *testing.T) {
	bug, f := known.Bug(t, "empty-members-start-a-shard"), declaring(t, "n2", "n3")
	if holder := f.answer(20*time.Second, mute, 0, 0); holder != "" {
		bug.Errorf("%s leads with nothing, though n1 has yet to say what it has", holder)
	}
}

// unread is a fleet at the oldest version, in which n2 has led since n1 died, and n3 follows it.
func unread(t *testing.T) *fleet {
	f := newFleet(t)
	f.leaderState.GoBy(wire.RulesAt(wire.Oldest))
	f.acquire("n1", "a")
	f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2", "n3")
	f.epochs = map[string]uint64{}
	f.store("n1", "n2", "n3")
	f.failOver().answer(10*time.Second, mute, 50, 50)
	return f
}

// formerPrimaryReturns has n2 and n3 die, and returns whoever leads once n1 is back.
func (f *fleet) formerPrimaryReturns() string {
	f.proveDead("n2")
	f.proveDead("n3")
	f.restart("n1")
	return f.answer(time.Minute, 1000)
}

func TestAnUpgradeHasTheHoldersReadThoughNothingElseHappens(t *testing.T) {
	f := unread(t)
	f.run(10 * time.Second)
	f.told = nil
	f.leaderState.GoBy(wire.Rules)
	f.run(probeEvery / 2)
	f.expect("n2 canvass a")
	f.answer(tick, mute, 50)
	if holder := f.formerPrimaryReturns(); holder != "" {
		t.Errorf("%s leads without the last reign", holder)
	}
}

func TestNoReignIsLostBeforeTheUpgrade(t *testing.T) {
	bug := known.Bug(t, "gaps-before-the-upgrade")
	if holder := unread(t).formerPrimaryReturns(); holder != "" {
		bug.Errorf("%s leads without the last reign", holder)
	}
}

func TestNoReignIsLostThatEndsBeforeItsFirstReading(t *testing.T) {
	bug := known.Bug(t, "unread-reign-is-lost")
	if holder := paired(t).failOver().formerPrimaryReturns(); holder != "" {
		bug.Errorf("%s leads without the last reign", holder)
	}
}
