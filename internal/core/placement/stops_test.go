package placement

import (
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/verify/known"
)

// diedInAPause is a fleet in which n1 has died while "a" was paused.
func diedInAPause(t *testing.T) *fleet {
	f := paired(t)
	f.pause()
	f.proveDead("n1")
	f.run(2 * time.Second)
	return f
}

func TestNoStandbyCanStopWhileItsShardHasNoPrimary(t *testing.T) {
	revoked, silent := paired(t), paired(t)
	revoked.commit(&wire.Command{Kind: &wire.Command_Revoke{Revoke: &wire.Revoke{Node: "n1", Tokens: []uint64{revoked.explain().Token}}}})
	silent.silent = []string{"n1"}
	silent.run(2 * time.Second)
	for name, f := range map[string]*fleet{"paused": diedInAPause(t), "revoked": revoked, "silent": silent} {
		if why := f.whyNotStop(1, "n2"); !strings.Contains(why, "may need the replica on n2") {
			t.Errorf("%s: the objection is %q", name, why)
		}
	}
	silent.silent = nil
	if silent.run(time.Second); silent.whyNotStop(1, "n2") != "" {
		t.Error("a standby cannot stop though the holder is back")
	}
}

func TestTheHolderOfAShardThatIsBeingSplitCannotStop(t *testing.T) {
	f := held(t)
	f.apply(pb.CallOf(&pb.RetireRequest{Shards: []string{"a"}, KeepMetadata: true}))
	if holder, standby := f.whyNotStop(1, "n1"), f.whyNotStop(1, "n2"); !strings.Contains(holder, "no successor") || standby != "" {
		t.Errorf("the objections are %q for the holder and %q for a standby", holder, standby)
	}
	if f.release("a"); f.whyNotStop(1, "n1") != "" {
		t.Error("it cannot stop after its release either")
	}
}

func TestADrainWaitsForAPausedShardThatMayNeedItsReplica(t *testing.T) {
	bug := known.Bug(t, "drain-approves-a-paused-shard")
	f := diedInAPause(t)
	if f.drain("n2"); f.unsettled("n2") == 0 {
		bug.Errorf("the drain of n2 is done, beside {%v}", f.explain())
	}
}

func TestABadStandbyIsNoSuccessorAfterAnElection(t *testing.T) {
	bug := known.Bug(t, "election-clears-a-bad-standby")
	f := lenient(t)
	f.answer((probesPerInquiry+2)*probeEvery, 1000, 100, 100)
	if f.whyNotStop(1, "n1") == "" {
		t.Fatal("the standbys were never found to be behind")
	}
	f.elect()
	if f.run(2 * risksRest); f.whyNotStop(1, "n1") == "" {
		bug.Errorf("the holder may be stopped, though its standbys are 900 behind under a max_lag of 10")
	}
}

// Both have n1's address, so nobody could follow n2.
func TestAStandbyWithAnothersAddressIsReported(t *testing.T) {
	bug := known.Bug(t, "machines-differ-unseen")
	f := newFleet(t)
	for _, node := range []string{"n1", "n2"} {
		f.apply(pb.CallOf(&pb.RegisterRequest{Node: node, Address: "10.0.0.1", IfNoneSince: new(f.leaderState.Revision())}))
	}
	f.acquire("n1", "a")
	f.stand(&pb.Candidacy{Shard: "a"}, "n1", "n2")
	f.run(2 * risksRest)
	if l := f.explain(); l.WhyAtRisk+l.WhyDegraded == "" && f.whyNotStop(1, "n1") == "" {
		bug.Errorf("nothing is said against {%v}", l)
	}
}
