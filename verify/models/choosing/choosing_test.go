package choosing

import (
	"flag"
	"testing"
)

var (
	walks = flag.Int("walks", 100, "how many random walks TestTheRuleHoldsInLongRandomRuns takes in each setting")
	deep  = flag.Bool("deep", false, "have TestTheRuleHoldsInEveryState go one grant further, which takes many gigabytes")
)

var (
	twoOfAll = Quorum{everybody, 2}
	one      = new(uint64(1))

	async        = Setting{Name: "async", Budget: Budget{Grants: 3, Writes: 2, Losses: 1, Stops: 1, Accepts: 1}}
	bounded      = Setting{Name: "max_lag", MaxLag: one, Budget: Budget{Grants: 3, Writes: 3, Losses: 1, Readings: 1, Accepts: 1}}
	asyncRestore = Setting{Name: "async, restored", Budget: Budget{Grants: 3, Writes: 3, Stops: 1, Restores: 1}}
	foreign      = Setting{Name: "foreign data", Foreign: true, Budget: Budget{Grants: 3, Writes: 2, Losses: 2}}
	paused       = Setting{Name: "paused", Paused: true, Budget: Budget{Grants: 3, Writes: 3, Losses: 2, Restarts: 1, Stops: 1}}
	quorum       = Setting{Name: "2 of 3", Quorum: twoOfAll, Budget: Budget{Grants: 3, Writes: 2, Losses: 1, Restarts: 1, Readings: 1, Stops: 1}}
	quorumHeir   = Setting{Name: "2 of 3, accept-loss", Quorum: twoOfAll, Budget: Budget{Grants: 3, Writes: 2, Losses: 2, Accepts: 1}}
	forgetful    = Setting{Name: "2 of 3, unsure offsets", Quorum: twoOfAll, Forgets: true, Budget: Budget{Grants: 3, Writes: 2, Losses: 1, Restarts: 1}}
	allAck       = Setting{Name: "3 of 3", Quorum: Quorum{everybody, 3}, Budget: Budget{Grants: 3, Writes: 2, Losses: 2, Readings: 1}}
	changing     = Setting{Name: "changing quorum", Quorum: twoOfAll, Changes: true, Budget: Budget{Grants: 2, Writes: 2, Losses: 1, Readings: 2}}
	syncRestore  = Setting{Name: "quorum, restored", Quorum: twoOfAll, Changes: true, Budget: Budget{Grants: 2, Writes: 2, Readings: 2, Restores: 1}}
	strays       = Setting{Name: "2 of 3, strays", Quorum: twoOfAll, Strays: true, Budget: Budget{Grants: 3, Writes: 2, Losses: 1, Stops: 1}}
	bare         = Setting{Name: "bare", Bare: everybody, Budget: Budget{Grants: 3, Writes: 4, Losses: 1, Stops: 1, Accepts: 1, Words: 2}}
	bareBounded  = Setting{Name: "bare, max_lag", MaxLag: one, Bare: everybody, Budget: Budget{Grants: 3, Writes: 4, Readings: 1, Stops: 1, Words: 1, Restores: 1}}
	mixed        = Setting{Name: "bare to epochs", Bare: everybody, Upgrade: true, Budget: Budget{Grants: 3, Writes: 3, Stops: 1, Accepts: 1, Words: 1}}
	relapsing    = Setting{Name: "epochs to bare", Bare: 1, Upgrade: true, Relapse: true, Budget: Budget{Grants: 3, Writes: 2, Stops: 1, Words: 1}}

	settings = []Setting{async, bounded, asyncRestore, foreign, paused, quorum, quorumHeir, forgetful, allAck, changing, syncRestore, strays, bare, bareBounded, mixed, relapsing}
)

func expectSound(t *testing.T, result Result) {
	t.Logf("%d states, %d choices", result.States, result.Grants)
	if result.Broken != "" {
		t.Error(result.Story())
	}
}

func TestTheRuleHoldsInEveryState(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes two minutes of one core")
	}
	for _, s := range settings {
		if !*deep {
			s.Grants--
			s.Writes = min(s.Writes, 2)
		}
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			expectSound(t, s.Exhaust())
		})
	}
}

func TestTheRuleHoldsInLongRandomRuns(t *testing.T) {
	for i, s := range settings {
		s.Budget = Budget{Grants: 10, Writes: 16, Losses: 3, Restarts: 3, Readings: 6, Stops: 3, Accepts: 2, Restores: 1, Words: 8}
		s.Strays = s.Bare == 0
		if s.MaxLag == nil && s.Quorum.Copies == 0 {
			s.Readings = 0
		}
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			expectSound(t, s.Wander(uint64(i), *walks))
		})
	}
}

func TestEachFlawBreaksAProperty(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute of one core")
	}
	for _, c := range []struct {
		flaw   Flaw
		in     Setting
		broken string
	}{
		{OffsetsAlone, async, lostLive},
		{NoCeiling, foreign, lostLive},
		{AnyOfferWins, async, lostLive},
		{SpentIsPassedOver, async, lostLive},
		{OffersRaiseKnown, quorum, needlessWait},
		{NoKnownPosition, async, lostOwed},
		{LagIgnoresEpochs, bounded, lostTooMuch},
		{AcceptanceDropsKnown, async, lostOwed},
		{AcceptanceKeepsKnown, async, needlessWait},
		{PauseNeedsNoSecond, paused, lostInAPause},
		{OneVoteFewer, quorum, lostConfirmed},
		{RestartedMembersCount, quorum, lostConfirmed},
		{UnsureVotesByItsLeast, forgetful, lostConfirmed},
		{UnsureWinsByItsMost, forgetful, lostConfirmed},
		{UnsureDeclines, forgetful, needlessWait},
		{NoVoteOfAll, quorumHeir, needlessWait},
		{QuorumWithoutPosition, changing, lostConfirmed},
		{DatedWhenLogged, quorum, lostConfirmed},
		{FinalOutlastsAGrant, quorum, lostConfirmed},
		{NobodyIsMarked, bare, lostLive},
		{MarkedComesLast, bare, lostLive},
		{LevelProves, bare, lostLive},
		{AGrantProves, bare, lostLive},
		{EpochsCountAtOnce, mixed, lostLive},
		{BareNumbersMayReturn, relapsing, lostLive},
		{TokenAfterWrites, async, lostLive},
		{TokensRestartOnLoad, asyncRestore, lostLive},
		{DatabaseWeakensFirst, changing, lostConfirmed},
		{ConfirmsAfterTheLease, quorum, lostConfirmed},
		{SilentRollback, quorum, lostConfirmed},
		{RestoreAcrossAChange, syncRestore, lostConfirmed},
		{CopiesFromAFork, bare, lostLive},
		{OldForkIsPutBack, bare, lostLive},
		{RestoreAcrossAFork, bareBounded, lostLive},
		{LedWheneverOneIsSafe, quorum, needlessWait},
		{LedWheneverOneIsSafe, bare, needlessWait},
	} {
		t.Run(string(c.flaw)+"/"+c.in.Name, func(t *testing.T) {
			t.Parallel()
			c.in.Flaw, c.in.Seek = c.flaw, c.broken
			result := c.in.Exhaust()
			if result.Broken == "" {
				t.Fatalf("nothing broke in %d states", result.States)
			}
			t.Log(result.Story())
		})
	}
}
