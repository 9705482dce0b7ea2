package main

import (
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
)

// A check holds a record against one promise. journal/runs/audit.md says where each promise is made.
type check struct {
	name      string
	test      func(*evidence, *tally)
	forgeries []func(*evidence) // Each plants a violation, for the test to find.
}

func newCheck(name string, test func(*evidence, *tally), forgeries ...func(*evidence)) check {
	return check{name, test, forgeries}
}

var checks = []check{
	newCheck("one-holder", oneHolder, forgeLongHold, forgeAcceptOfHeld),
	newCheck("lease-lasts", leaseLasts, forgeEarlyVacancy),
	newCheck("lease-expires", leaseExpires, forgeUndyingLease, forgeUndyingAccept, forgeUndyingWithHeartbeats, forgeUndyingDespiteSum, forgeUndyingByElections),
	newCheck("heartbeats-keep-all", heartbeatsKeepAll, forgeUnkeptLease),
	newCheck("lists-tell-all", listsTellAll, forgeHiddenOrphan, forgeDeadOrphan, forgeWrongSum),
	newCheck("kept-only-if-sound", keptOnlyIfSound, forgeKeptDespiteSum, forgeKeptDespiteRevocation),
	newCheck("revoked-is-stale", revokedIsStale, forgeRevokedRenewal, forgeHiddenRevocation),
	newCheck("revoked-for-cause", revokedForCause, forgeNeedlessRevocation, forgeLateRevocation),
	newCheck("revoked-is-waited-out", revokedIsWaitedOut, forgeHastyRevocation, forgeEndlessRevocation),
	newCheck("late-holder-loses", lateHolderLoses, forgeLateHolderStays),
	newCheck("margin-is-left", marginIsLeft, forgeNoMarginLeft),
	newCheck("slowness-costs-no-lease", slownessCostsNoLease, forgeSlowLapse),
	newCheck("holders-resume", holdersResume, forgeNewToken),
	newCheck("tokens-rise", tokensRise, forgeOldGrant),
	newCheck("token-names-one-grant", tokenNamesOneGrant, forgeSharedToken, forgeOneTokenForTwo),
	newCheck("token-is-revision", tokenIsRevision, forgeOneRevisionForTwo),
	newCheck("stale-token-refused", staleTokenRefused, forgeStaleSuccess, forgeLifeAfterDeath),
	newCheck("borrowed-token-refused", borrowedTokenRefused, forgeBorrowedSuccess),
	newCheck("old-incarnation-refused", oldIncarnationRefused, forgeZombie, forgeZombieAccept),
	newCheck("lease-reads-current", leaseReadsCurrent, forgeStaleLeaseRead),
	newCheck("held-is-true", heldIsTrue, forgeHeld),
	newCheck("metadata-linearizable", metadataLinearizable, forgeStaleRead),
	newCheck("writes-fenced", writesFenced, forgeLateWrite),
	newCheck("repeats-act-once", repeatsActOnce, forgeSecondEffect),
	newCheck("ended-acquire-too-old", endedAcquireTooOld, forgeSecondWin),
	newCheck("acquire-acts-once", acquireActsOnce, forgeSecondWin),
	newCheck("used-id-never-wins", usedIDNeverWins, forgeRenewalWins, forgeLateAcceptWins),
	newCheck("accept-answers-each", acceptAnswersEach, forgeShortAnswer),
	newCheck("accept-repeats-agree", acceptRepeatsAgree, forgeLateAcceptWins, forgeForgottenAccept),
	newCheck("accept-tells-its-own", acceptTellsOnlyItsOwn, forgeOthersToken),
	newCheck("accept-renews-nothing", acceptRenewsNothing, forgeRenewingRepeat),
	newCheck("only-invited-win", onlyInvitedWin, forgeIntrusion, forgeUninvitedAccept),
	newCheck("furthest-chosen", furthestChosen, forgeBetterBids, forgeNoBids),
	newCheck("no-laggard-chosen", noLaggardChosen, forgeLaggards),
	newCheck("drained-furthest-wins", drainedFurthestWins, forgeDrainedIsFurthest),
	newCheck("plans-lose-nothing", plannedWorkLosesNothing, forgeLaggards),
	newCheck("vacancies-filled", vacanciesFilled, forgeLongVacancy),
	newCheck("pollers-served", pollersServed, forgeLongVacancy, forgeOthersYield),
	newCheck("candidacies-survive", candidaciesSurvive, forgeLostCandidacy, forgeNoInvitations),
	newCheck("pause-keeps-shard", pauseKeepsShard, forgeGrantInPause),
	newCheck("retired-is-not-granted", retiredIsNotGranted, forgeRetiredGrant),
	newCheck("forgotten-is-stale", forgottenIsStale, forgeForgottenGrant, forgeReusedIncarnation),
	newCheck("certificates-bind", certificatesBind, forgeImpostor, forgeImpostorsGrant),
	newCheck("acknowledged-survives", acknowledgedSurvives, forgeLostWrite),
	newCheck("refused-has-no-effect", refusedHasNoEffect, forgeFalseRefusal),
	newCheck("watch-complete", watchComplete, forgeGap, forgeNeedlessRelist, forgeUnwatchedAccept),
	newCheck("one-sequence", oneSequence, forgeFork),
	newCheck("learner-then-joint", learnerThenJoint, forgeLeap),
	newCheck("one-change-at-a-time", oneChangeAtATime, forgeOverlap),
	newCheck("changes-survive", changesSurvive, forgeLostChange),
	newCheck("reshape-awaits-links", reshapeAwaitsLinks, forgeHastyReshape),
	newCheck("one-leader-a-term", oneLeaderATerm, forgeSecondLeader),
	newCheck("status-current", statusCurrent, forgeStaleStatus),
	newCheck("no-majority-no-answer", noMajorityNoAnswer, forgeSilenced, forgeCutOffRelay, forgeLateRelay, forgeRetiredRelay, forgeRemovedAnswer),
	newCheck("relayed-answers-current", relayedAnswersCurrent, forgeStaleRelay),
	newCheck("never-two-majorities", neverTwoMajorities, forgeSplitBrain),
	newCheck("removed-disturbs-nobody", removedDisturbsNobody, forgeDisturbance),
	newCheck("lost-disk-new-id", lostDiskNewID, forgeOldID),
	newCheck("answered-in-2s", answeredInTime, forgeSlow("s1")),
	newCheck("completed-in-2s", completedInTime, forgeSlow(""), forgeIdleRevocation),
	newCheck("stuck-leader-replaced", stuckLeaderReplaced, forgeStuckLeader),
	newCheck("client-refuses-in-time", clientRefusesInTime, forgeSlowRefusal),
	newCheck("refusals-carry-hints", refusalsCarryHints, forgeNoHint),
	newCheck("nodes-rediscover", nodesRediscover, forgeLostNode),
	newCheck("state-file-current", stateFileCurrent, forgeStaleStateFile),
	newCheck("carries-on", carriesOn, func(e *evidence) { e.troubles = append(e.troubles, "forged") }),
}

// A tally counts the cases in which a promise could have been broken, and keeps those in which it was.
type tally struct {
	cases      int
	violations []string
	remark     string
}

// expect counts one case. The sync markers are printed if it is a violation.
func (t *tally) expect(ok bool, witnesses ...any) {
	t.cases++
	if !ok {
		text := ""
		for _, w := range witnesses {
			text += fmt.Sprintf("\n      %v", w)
		}
		t.violations = append(t.violations, text)
	}
}

func (c check) run(e *evidence) (t tally) {
	c.test(e, &t)
	return t
}

// verdict runs the check on the evidence, and then on each forgery.
func (c check) verdict(e *evidence) (tally, string) {
	t := c.run(e)
	switch {
	case len(t.violations) > 0:
		return t, fmt.Sprint(len(t.violations), " VIOLATIONS")
	case t.cases == 0:
		return t, "NOT EXERCISED"
	}
	for i, forge := range c.forgeries {
		if len(c.run(e.forged(forge)).violations) == 0 {
			return t, fmt.Sprint("MISSED FORGERY ", i+1)
		}
	}
	return t, "ok"
}

// judge prints a line for each check, and reports whether all passed.
func judge(r *record) (passed bool) {
	const shown = 3
	const atOnce = 8 // Each has a forged copy of the evidence, of about half a gigabyte.
	e := weigh(r)
	fmt.Printf("\n%d calls, %d grants, %d configurations\n", len(r.calls), len(e.grants), len(e.configurations))
	tallies, verdicts := make([]tally, len(checks)), make([]string, len(checks))
	var running sync.WaitGroup
	turns := make(chan struct{}, min(atOnce, runtime.NumCPU()))
	for i, c := range checks {
		turns <- struct{}{}
		running.Go(func() { tallies[i], verdicts[i] = c.verdict(e); <-turns })
	}
	running.Wait()
	passed = true
	for i, c := range checks {
		t, verdict := tallies[i], verdicts[i]
		passed = passed && verdict == "ok"
		fmt.Printf("%-24s %7d cases  %s  %s\n", c.name, t.cases, verdict, t.remark)
		for _, v := range t.violations[:min(shown, len(t.violations))] {
			fmt.Println("    violation:", v)
		}
	}
	return passed
}

func is[Request proto.Message](c call) bool {
	_, ok := c.request.(Request)
	return ok
}

func first[T any](items []T, wanted func(T) bool) *T { return &items[slices.IndexFunc(items, wanted)] }

// replies yields the calls that succeeded with a reply of one type.
func replies[Reply proto.Message](calls []call) iter.Seq2[call, Reply] {
	return func(yield func(call, Reply) bool) {
		for _, c := range calls {
			if reply, ok := c.reply.(Reply); ok && !yield(c, reply) {
				return
			}
		}
	}
}

// where returns nil if it keeps nothing. It counts first, since to grow a list of calls was an eighth of the judging.
func where[T any](items []T, keep func(T) bool) []T {
	var places []int
	for i := range items {
		if keep(items[i]) {
			places = append(places, i)
		}
	}
	return each(places, func(i int) T { return items[i] })
}

func groupBy[T any, K comparable](items []T, key func(T) K) map[K][]T {
	groups := map[K][]T{}
	for _, item := range items {
		groups[key(item)] = append(groups[key(item)], item)
	}
	return groups
}

// inOrder gives each call, in order of start, with the highest ranked of those that had ended before it began.
func inOrder(calls []call, rank func(call) uint64, f func(c, before call)) {
	ended := slices.SortedFunc(slices.Values(calls), func(a, b call) int { return int(a.end - b.end) })
	var highest *call
	for _, c := range calls {
		for ; len(ended) > 0 && ended[0].end < c.start; ended = ended[1:] {
			if highest == nil || rank(ended[0]) > rank(*highest) {
				highest = &ended[0]
			}
		}
		if highest != nil {
			f(c, *highest)
		}
	}
}
