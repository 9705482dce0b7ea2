package failsafe

import (
	"flag"
	"testing"
)

var (
	runs    = flag.Int("runs", 20_000, "how many runs TestTheProtocolHolds plays in each setting")
	stories = flag.Int("stories", 40, "how many seeds of each timed story to play")
	tell    = flag.Bool("tell", false, "print each flaw's counterexample")
)

var (
	acquired = Setting{Name: "any node may acquire"}
	quorum   = Setting{Name: "2 of 3", Quorum: true}
	lossy    = Setting{Name: "history is lost", LosesHistory: true}
)

func TestTheProtocolHolds(t *testing.T) {
	for _, s := range []Setting{acquired, quorum, lossy} {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			r := s.Search(*runs, "")
			if r.Broken != "" {
				t.Fatalf("seed %d: %s\n%s", r.Seed, r.Broken, r.Story)
			}
			t.Logf("%+v", r.Tally)
			if min(r.Grants, r.Releases, r.Words, r.Retracted, r.LedOn) == 0 || s.LosesHistory && r.Embargoes == 0 {
				t.Error("the runs covered too little")
			}
		})
	}
}

func TestEachFlawBreaksAProperty(t *testing.T) {
	const mostRuns = 60_000
	expect := func(s Setting, broken string, flaws ...Flaw) {
		for _, s.Flaw = range flaws {
			s := s
			t.Run(string(s.Flaw), func(t *testing.T) {
				t.Parallel()
				r := s.Search(mostRuns, broken)
				if r.Broken == "" {
					t.Fatal("nothing broke")
				}
				if t.Logf("seed %d: %s", r.Seed, r.Broken); *tell {
					t.Log(r.Story)
				}
			})
		}
	}
	expect(acquired, twoHolders,
		SponsorsAreNames, LeaderChangesSponsors, ChangeWhileLeaning, PromisesCountInAChange, LateChangeCounts, ChangeWhileUnrenewable,
		NoFence, NewProcessPromisesAtOnce, OnePromiseFewer, CountsFromThePromise, HolderIgnoresDrift, AnyLeaseCounts, PromisesRevive, ReleasedLeaseIsKept,
		RosterBeforeTheSuspicion, NewProcessHasPromisedNothing, AnyRoundCounts, AnybodyMayRetract, RoundOutlastsAClearing, PromiseIsNotWaitedOut,
		LeaderIgnoresDrift, NoRetractions, RetractionEndsTheLease, WordEndsTheLeaseAtOnce, FalseWord, SponsorIsPutBack, BerthIsCloned)
	expect(quorum, lostConfirmed, ReadsWithTheRetraction)
	expect(lossy, twoHolders, EmbargoNeedsNoWord)
}
