package main

import (
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"
)

// A check holds a record against one promise. docs/audit.md says where each promise is made.
type check struct {
	name  string
	test  func(*evidence, *tally)
	forge func(*evidence) // Plants a violation, for the test to find.
}

var checks = []check{
	{"one-holder", oneHolder, forgeLongHold},
	{"lease-lasts", leaseLasts, forgeEarlyVacancy},
	{"lease-expires", leaseExpires, forgeUndyingLease},
	{"holders-resume", holdersResume, forgeNewToken},
	{"tokens-rise", tokensRise, forgeOldGrant},
	{"token-names-one-grant", tokenNamesOneGrant, forgeSharedToken},
	{"stale-token-refused", staleTokenRefused, forgeStaleSuccess},
	{"borrowed-token-refused", borrowedTokenRefused, forgeBorrowedSuccess},
	{"old-incarnation-refused", oldIncarnationRefused, forgeZombie},
	{"lease-reads-current", leaseReadsCurrent, forgeStaleLeaseRead},
	{"held-is-true", heldIsTrue, forgeHeld},
	{"metadata-linearizable", metadataLinearizable, forgeStaleRead},
	{"writes-fenced", writesFenced, forgeLateWrite},
	{"repeats-act-once", repeatsActOnce, forgeSecondEffect},
	{"ended-acquire-too-old", endedAcquireTooOld, forgeSecondWin},
	{"acquire-acts-once", acquireActsOnce, forgeSecondWin},
	{"used-id-never-wins", usedIDNeverWins, forgeRenewalWins},
	{"acknowledged-survives", acknowledgedSurvives, forgeLostWrite},
	{"refused-has-no-effect", refusedHasNoEffect, forgeFalseRefusal},
	{"watch-complete", watchComplete, forgeGap},
	{"one-sequence", oneSequence, forgeFork},
	{"learner-then-joint", learnerThenJoint, forgeLeap},
	{"one-change-at-a-time", oneChangeAtATime, forgeOverlap},
	{"changes-survive", changesSurvive, forgeLostChange},
	{"one-leader-a-term", oneLeaderATerm, forgeSecondLeader},
	{"status-current", statusCurrent, forgeStaleStatus},
	{"no-majority-no-answer", noMajorityNoAnswer, forgeSilenced},
	{"never-two-majorities", neverTwoMajorities, forgeSplitBrain},
	{"removed-disturbs-nobody", removedDisturbsNobody, forgeDisturbance},
	{"lost-disk-new-id", lostDiskNewID, forgeOldID},
	{"answered-in-2s", answeredInTime, forgeSlow("s1")},
	{"completed-in-2s", completedInTime, forgeSlow("")},
	{"refusals-carry-hints", refusalsCarryHints, forgeNoHint},
	{"nodes-rediscover", nodesRediscover, forgeLostNode},
	{"carries-on", carriesOn, func(e *evidence) { e.troubles = append(e.troubles, "forged") }},
}

// A tally counts the cases in which a promise could have been broken, and keeps those in which it was.
type tally struct {
	cases      int
	violations []string
	remark     string
}

// expect counts one case. The witnesses are printed if it is a violation.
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

// judge prints a line for each check, and reports whether all passed.
func judge(r *record) (passed bool) {
	const shown = 3
	passed = true
	e := weigh(r)
	fmt.Printf("\n%d calls, %d grants, %d configurations\n", len(r.calls), len(e.grants), len(e.configurations))
	for _, c := range checks {
		t, verdict := c.run(e), "ok"
		switch {
		case len(t.violations) > 0:
			verdict = fmt.Sprint(len(t.violations), " VIOLATIONS")
		case t.cases == 0:
			verdict = "NOT EXERCISED"
		case len(c.run(e.forged(c.forge)).violations) == 0:
			verdict = "MISSED A FORGERY"
		}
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

func where[T any](items []T, keep func(T) bool) (kept []T) {
	for _, item := range items {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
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
