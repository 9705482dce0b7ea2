# The fault tests that changed with the redesign for scale

**Problem.** The redesign replaced routing, the inbox and the queue before the log, and changed or removed the tests that named them. A test may only be replaced by one as strict, and its author is a poor judge of that.
So every test, story, planted bug and part of the lab that was modified or deleted since `131e656d` was read again, apart from the work that changed it. Where the old test could be run on the new code, it was.
New tests were not reviewed. The figures come from a shared machine.

## Strictness that was lost, and is restored

| test | what was lost | now |
|---|---|---|
| `TestADetourEndsWithTheTerm` | it went with the detours, and its scenario with it | back as `TestWritesReturnToAStuckFollowerInANewTerm`, with the same limits and ten seeds |
| `TestNodesAreSharedEvenlyAmongFollowers` | its successor counted sessions, and nothing counted where calls go | back as `TestCallsAreSharedEvenlyAmongFollowers`, with the same 40%. The two followers had 189 and 211 nodes |
| `TestASuspectedSessionIsTriedAgainInANewTerm` | 10 ms had become 100 ms. The old check cannot hold, since calls now avoid the leader | old slowness may again cost only 10 ms, against the same story with none. The 80 ms that remain go to finding the other server stuck |
| `TestStandsLeaveTheInboxFasterThanTheyAreApplied` | it went with `Quota` | back, on the inbox, with the same numbers |
| `TestAStormOfGrantsLeavesNoRenewalOrWriteWaiting` | 1,800 renewals and 2,200 writes had become 800 and 1,000 | both loads are played |
| `region-paused.yaml` | it left `make scenarios` after a run failed, and was in no list of known issues | it is under [full-size-waits](../bugs/full-size-waits.md), in the README and in `make known` |

### The lab's gate

[The gate](node-cost.md) let every node of a process start before any stood. Real nodes stand as soon as they have joined, so the servers were spared the stands while the fleet rejoined. Stands now go first.
These runs are of `large-restart.yaml` under TLS, cut to 5,000 nodes, 500,000 shards and a core for each server:

| order | rejoin, s | unled, s | longest wait, ms | requests given up |
|---|---|---|---|---|
| starts first | 2.4, 2.3 | 5.0, 5.1 | 333, 409 | 0, 0 |
| stands first | 3.3, 3.0 | 5.5, 5.5 | 448, 408 | 7, 0 |
| the same, void because the lab fell behind | 4.1 | 5.8 | 1,050 | 59 |

Another run with stands first was stopped while it was being judged. It was the worst: two thirds of the shards were held 7 s after the start, and 44 requests were given up.
So figures for a restart that were measured with starts first are too good.

The gate has since been given [turns of 5 ms, and holds fewer reads](fleet-in-a-reshape.md#the-collapse). Its order is the same, and the servers are sent work sooner.

## Changed, and as strict

| test | why it stands |
|---|---|
| `TestTooManyCandidaciesAreRefusedAndHoldUpNoHeartbeat` | the refusals were those of a bucket that is gone. The same stands must still leave the session read, and now none may be refused |
| `TestAFloodOfStandsHoldsUpNoOtherNodesStand` | it has taken over that bucket's purpose. Five of the flood's thirty go first, the limit is ten, and a planted bug names it. Nothing now caps one node's rate of stands but its share of open calls and its turn |
| the other tests of `Quota` and of the server's inbox | each scenario is in `core/hosting`. One case is not: a whole storm in one turn when nothing was applied, which pinned turns of 100 ms. A turn now takes 640 calls |
| the test of `enrolment` | `TestACallKeepsItsPlaceInTheWindowUntilItIsStored`. The window counts by the log's index, so a call's timeout cannot reach it |
| the squeezes' scaled bounds | `Turn` takes the place of `Intake`, which was scaled too, and `LogPace` is scaled like every bound that is sized for a fleet. No rule, load or seed changed. Seed 155 was added under calm-returns-late |
| releases in the simulator's record | a shared release ends a holding when it is sent, as a single one does. The judge does not read the doubt that is set on a stale one |
| the model's check of `Confirm` | its callers now use only the index, and that is held to what had been applied before the call. Reads at followers are still held to the revision |
| the lab's routers taking turns to list | the wait is inside the time that is measured, and the servers are asked as before |
| a stopping node's `Close` in the lab | it ends after the 5 s at which a process is killed. What is not released runs out, and the record shows it |
| `TestASlowLinkConnectsAndStaysUp` | it waits for the other lanes to open before it counts dials, but holds the control lane to one connection throughout |
| `relay_through_an_election` | it drops replies too, since a relayed renewal would otherwise be answered before the election |
| `TestEveryServerRefusesAtTheSameLimits` | a restarted node's candidacies are now kept, and count until the leader evicts them |
| the power cuts' log limit | half of the starts have the elastic limit, which is the default, and half the fixed one |
| three planted bugs that were retired | their mechanisms are gone, and their tests stay. The 17 mended guards that name simulated tests are all still found |

The holder's stories are transcripts, and changed with [the routing](../serving/routing.md). Two show a cost. A server that dies while a session to it is idle is given up after 8.2 s, and not 3.2 s.
And after the leader's loss its session is replaced 7.5 s later, and not 4.2 s, so that story runs 3 s longer. No call waits in either, but the node has one session for that long.

## Tests that were wrong

- `TestAStreamIsServedOnlyOnTheWordOfAConfirmedLeader` forbade a follower to serve a backup. It now requires that backup to hold the write acknowledged just before. A server that is cut off must still refuse.
- `TestANodeThatRestartsNamesItsShardsOnlyIfTheyHaveChanged` expected a full page, which the contract does not promise. It now counts every page.
- One seed had stopped showing [runs-of-terms](../bugs/runs-of-terms.md), which is not fixed. The test now searches for it.

## A second reading

These were compared with the tests that they replaced, line by line. The rest of the tables above has had one reading only.

| test | verdict |
|---|---|
| `TestWritesReturnToAStuckFollowerInANewTerm`, `TestCallsAreSharedEvenlyAmongFollowers`, `TestStandsLeaveTheInboxFasterThanTheyAreApplied` | the same scenarios and limits |
| `TestAStormOfGrantsLeavesNoRenewalOrWriteWaiting` | the old load is played after a long turn of applying, and no longer after none. That case would fail, with 539 renewals and 34 writes taken, since a turn now takes 640 calls |
| `TestASuspectedSessionIsTriedAgainInANewTerm` | as strict about old slowness. The absolute limit is 100 ms and was 10, as said above |
| `TestVeryManyCandidaciesHoldUpNoHeartbeat`, as the first of the second table is now called | the same stands, and none may be refused |
| `TestAMassExpiryIsPacedByTheLog` | the same assertions. It now has enough leases and sweeps to reach the bound, so it is stricter |
| `TestAReaderSeesTheLeaderThroughAFollowerAndCanDoNoMore` | the same count is now sought at every server, since it is kept where the session is. The leader's metrics are still read through a follower |

The audit's `furthest-chosen` failed a sound choice once. The winner had bid 896 against 604, and that bid was answered 0.1 ms before the release from which the audit dated the vacancy. So only a second bid of 522 was seen.
The check now also takes a bid of the winner whose `canvassed_at` shows that it was for the same vacancy.

## A third reading

The two limits that the second reading found looser are back, as tests that are expected to fail: [burst-takes-several-turns](../bugs/burst-takes-several-turns.md) and [deposed-leader-is-tried-first](../bugs/deposed-leader-is-tried-first.md).
The change to `furthest-chosen` [stands](audit-of-upkeep.md#a-second-reading-of-the-newer-checks). The tests that changed after `0faa6d88` were then read as diffs. Most only follow a new name or signature. These do more:

| test | verdict |
|---|---|
| `TestOnlyTheWritesOfACrowdAreGathered` | it allows 52 entries where it allowed 30, since writes are now gathered for 2 ms. It pins that setting, and has no fault |
| `TestGarbageIsAllowedForWhatMustBeMarked` | one figure follows the collector's new setting. It has no fault either |
| `TestAFloodSlowsTheStoreAndNeverStopsIt` | the flood grew from 24 to 32 MB. The old one failed 1 run of 150, by ending too soon, and the new one none. The limit on one update is unchanged, under more load. That the flood lasts 10 s is now easier to meet |
| the Python client's tests | the same faults and limits, on the package. The answers that are cut short had gained `Connection: close`, and have lost it again. `TestThePythonClientNeverSharesAShard` passes a client that counts every answered heartbeat as a renewal, and so did the old one, in three runs of three. `TestThePythonClientEndsALeaseWhenTheRulesSay` fails that and four like it |
| the lab's large workers | they work in rounds, pass the gate for 5 ms at a time, and keep each group of routers apart. No limit changed, but the load's timing did, so figures from before and after are not strictly comparable |
| the simulator's check that healing rests | stricter: turning healing off no longer excuses a rest |
| the model of a count's inheritance | stricter: it adds a server that is resumed from an image |

Two later changes had a second reader. `TestNodesThatKnowOfLostHistoryWaitForTheOperator` now waits for the metrics to count three barred nodes, since they can trail the status by 20 ms, and a single look failed one run in eight.
It demands the same count, and no promise bounds that delay. `python_cuts.py` lost a header that it had gained when the client became a package, and is again as it was.

## Changes with version 9

Models that had not written these changes read them as diffs from `e5991674`, and ran none of the tests. A verdict marked † is an earlier reader's. Those that said "weaker" were checked again against the code.
Several are changes to a fault test's limit or workload. Most of those follow [the new rules of choice](../leases/five-rules-of-choosing.md), which is a reason for them and does not make them as strict.

| test | verdict |
|---|---|
| the audit's limit on a vacancy | **Weaker.** It is 9 s and was 4 s, on the 8 of 16 offered shards that have a decliner. The 5 s are the documented wait, but they are allowed for every vacancy there, whatever its cause. The other 8 keep 4 s and have lost their decliner. `furthest-chosen` judges only vacancies under 200 ms, so it skips every choice that waited for the decliner |
| the audit's pollers and drained intruder | **Weaker.** They bid 0, where they bid at random. The old checks were outdated, but the workload was eased and the checks were not taught the new rule. The audit no longer meets a poller that is behind in a move, or a drained intruder that is ahead |
| the simulator's `drawPosition` | **Weaker**, say two readers. A node that is asked again within a second bids the highest position, during faults too, so none stays behind. The trial `handover-to-a-laggard` covers that by true positions, under far fewer faults |
| the model of `FindLeases` | **Weaker.** It lets any paused shard be listed as unled. For a vacant one that nobody stands for it takes the answer's own `holder_expected`, and does not check that the shard is kept for anybody |
| `TestARestoredKeyspaceGoesBackInNoNumber` | It was weaker †, and is mended. The old one required a bug. That a restored lease can be kept alive, and that the refusals end, was checked only under a flag that nothing passed. CI now waits that minute out |
| `TestNoCallWorksThroughTheWholeTable` | **Weaker** †, and not mended. It fills in the soundings by hand, so it does not bound the work of sounding out in a drain |
| `count_outlives_its_leader`, `count_outlives_a_zone`, `TestOneElectionProlongsNoDeadNodesLease` | **Weaker** †. They were right. Two are deleted and one is [expected to fail](../bugs/election-before-suspicion.md), as the cost of [a fix](../bugs/resumed-server-forgets-renewals.md). The cases of safety are kept |
| `learner_does_not_desert` | It was slightly weaker, said two readers, and is mended. The faults are the same, but the term is read at the phase `left`, before the change has settled. The one later change of leader must be a handover |
| `patroni-move` | **Weaker in part** †. It has more faults, but has lost `--no-pause`, which showed that it can fail, and the standby that was left running on etcd |
| `loser_waits_longer_on_a_slow_network` | Eased from 40 to 30 ms †. It was not in `e5991674`. The case of 40 ms is kept, and is expected to fail |
| `python_node.py`, `TestThePythonClientTakesHalfARefusalForNoAnswer` | Nearly as strict †. Losses have the same rates but are now per copy, so hedging hides more of them. An error's text is no longer checked |
| `migration_is_undone` | It was weaker †, and is mended: a new case moves each server once the last is ready |
| `python_deadlines.py` | It was weaker †, and is mended: the first answer to an accept is lost again |
| `TestTheFurthestIsNotPassedOverForLostCalls` | Stricter, with up to five lost calls. The mute bidder is now rightly waited for. The missing case † of a hung holder beside a decliner has been added |
| placement's other tests | Outdated, and as exact about the new rules. Four deleted tests have their counterparts in `waiting_test.go`. Three of those bounded a wait that is now longer or has no limit, which is a recorded cost |
| the lease table's tests of a known position and of an accepted loss | Outdated, and as exact. A full table now refuses a new shard and keeps the position. The revision must go to the clock |
| the rest of the simulator's model | As strict, and stricter about late orders. It no longer tells a planned release from one with no reason, and does not check three new fields that explain a lease |
| the simulator's bans | A wider workload: some are dated at version 9, and there is a third cut-off time. Every old call can still be drawn, though old seeds play differently |
| the simulator's ledger, wall clock and look at a throttled server | As strict. The ledger excuses nothing new unless history has forked, and has two more checks. The clock no longer goes back at each restart. The look waits as the real one does † |
| the simulator's `requireHolders` | The same limit. A shard that has been seen led is no longer called overdue by a list that is up to 100 ms old |
| `followers_look_up_reads` | As strict, say two readers. A read beside an unanswered release may see the old holder, and an added read after the answer must see none |
| `TestADeathIsReportedAndAGoodbyeIsNot` | As strict, say two readers. It ages every link, since all now open at once |
| the scheduled backups in `deploying_test.go` | The old one required [a bug](../bugs/prune-keeps-the-future.md). The new one is as exact about every file |
| `TestAnAsideSaysWhichConfiguration…` | It gains a whole reshape and drops a step that comes to nothing †. That is sound only if no leader logs such a step |
| `…DoesNotKeepANodeFromTheNewCluster` | Its limit rose from 3 s to `patience` †, which hides no capture |
| the tests of hung spares, images, lost histories, witnesses, repairs, balancing and PostgreSQL's moves, `patroni-swap`, and Python's others | Outdated or mechanical, and as strict or stricter † |

No second reader has judged the deleted model of a count's inheritance, the 15 deleted planted bugs, most of those that were edited, or the last changes to Patroni's set-up in `verify/failover`.

## Changes with floors and doubts

These are their author's own account of the changes that came with [floors and doubts](../leases/floors-and-doubts.md). They mend five rows of the table above. Four models that tested those changes have read them. One judged the audit still **weaker** than at e5991674 in two ways: its drained intruder is always hindmost, and its decliner is on 8 shards of 16, which may get 5 s more.

| test | change |
|---|---|
| the audit's judgement of a choice | Two new checks go by true positions, at every grant and under every fault. With the floor taken out, `plans-lose-nothing` failed 1 case of 118. With the wait for a silent candidate taken out, `no-laggard-chosen` found nothing in 24,387: no fault of the audit silences one bidder alone |
| the audit's limit on a vacancy | It is 4 s again. The 5 s more are left for the first vacancy, and one that met a fault, an election or a node that may have had its tries, on the 8 shards with a decliner |
| the audit's pollers and drained intruder | They bid true positions. About every other move's target is behind for up to 300 ms. The intruder is never the furthest, but the replicas that the operator drains often are |
| the simulator's `drawPosition` | It is random all through the turmoil, as at e5991674. Replicas catch up only afterwards, when progress is required |
| the model of `FindLeases` | A paused shard that nobody stands for may be listed only as kept for a node that is known, and to which it is pinned if it is pinned to any |
| `TestNoCallWorksThroughTheWholeTable` | It sounds the shards out, and bounds that work too |
| the trials | Three are new, and each fails with its cure taken out. `handover-to-a-laggard` may now have a demotion of 8 s, which is added to its limit. `paused-primary-returns-empty` may have the standbys down, and its best standby now has every write, or the shard would rightly stay unled |
| `TestAMoveEndsWithAHolderThatDidNotYield` | A revocation no longer makes an earlier move accept a loss. A new row has the old outcome, for a move that says so |
| `TestPlannedWorkDoesNotEndAtAHistoryThatWasGivenUp` | It now plays the failover that gives the writes up. Without one, its two cases were those in which [the furthest replica was passed over](../bugs/drained-furthest-is-passed-over.md) |
| four uses of `lease move` in `verify/e2e` | They accept a loss, and now say so |
| four planted bugs about choosing | One no longer compiled, two had become harmless, and one escaped its trial. They are planted anew, or have a test of their own |
| the trials' operator | It asks the next leader too, within the same 2 s. In seed 469 the trial killed the leader just as that was asked for a drain, and then waited for its answer. The seed, the faults and the limits are as they were |
| three tests of doubts, none of them in e5991674 | They required a wait for an operator, which [has been removed](../leases/floors-and-doubts.md#doubts). One is deleted, one now requires that the replica comes last, and one is expected to fail |
| the trial `abandoned-primary-returns`, which is not in e5991674 | **Weaker** than when it was written: its successor now goes on writing after the return. The idle case is [open again](../bugs/abandoned-primary-wins.md) |
| `TestNothingEndsAtAHistoryThatWasGivenUp`, which is not in e5991674 | **Weaker** in the same way |
| the trial `abandoned-primary-returns`, and four tests of doubts, none of them in e5991674 | Where a doubted replica was passed over with no second word, they now require [a wait](../leases/floors-and-doubts.md#a-doubt-is-a-reason-to-wait) and its reason. As before, that replica must not be chosen |
| `TestAFormerHolderThatHasJustRejoinedMaySucceedAHolderThatStops` | It plays the rolling restart that it was written for, and no longer a crash. After a crash the shard waits |
| `TestAFloorDoesNotBindPositionsThatStartAgainAtAPromotion`, which is not in e5991674 | **Weaker**: its holder now leads for a minute first. Without that it demanded [a loss](../bugs/old-successor-drops-the-floor.md) |

## Changes with thin links, launchers and frozen servers

A model that had written none of these read them at `41cb1156`, and ran the tests of `6091f358` on that code.

| test | verdict |
|---|---|
| `TestALargeWriteOnThinLinksSucceedsByRetrying` | Stricter. The old test passes with its mark off. The new one keeps its rate and its 10 s, adds two rates, and forbids an election |
| `TestMostRelayedWritesSucceedWithRoundTripsNearASecond` | The old test, at 900 ms, passes with its mark off. The expected failure has moved to 950 ms. Its successor at 900 ms requires every write to succeed by one retry, but is **weaker in one way**: it does not limit how many first tries are refused |
| `TestNoAncestorIsTiedToTheFuse` | As strict, with more cases. Two old cases fail, since they had `flock` stand for a database, and it now counts as a launcher. A renamed shell with a worker plays both, and must be refused |
| `TestASearchOfCommandLinesNamesOnlyTheDatabase` | As exact, about [another rule](../bugs/database-passes-for-a-launcher.md). The old test fails: a shell that reads its input was spared, and is now tied |
| `TestServersThatAreFrozenForSecondsSettleOnALeader` | Sound. The old test stopped at its first bad world. All 1,378 were played again: none breaks a rule, one has 8 terms and five have 7. The 40 that are kept would miss a relapse that was rare and did not lengthen other runs |
| the two tests of `internal/cli/loss_test.go` | Each now has a planted bug, and fails with it. They test two functions, and not that the command calls them |

Three expected failures pass whether or not their bug shows. Those of `calm-returns-late` and `pg-resumed-memory-image` showed theirs. The three seeds of `sick-leaders-in-a-row` no longer did. Nine of some 2,500 worlds with their troubles do, and the test now also plays three of those.
None can be required to fail: one runs on the real clock, and a change to the core redraws the other two.

## The spec of a late retirement

`357756d3` let the simulator's spec accept `TOO_OLD` for any retirement of an unheld shard, once any revision followed its date. It now accepts that only if the shard itself has been used since,
or if a leader that could have answered started from a later state. The planted bug `needless-late-retire` shows the difference: seed 188 finds it.
Each of that commit's seven tests has since been seen to fail, six with a planted bug and one with the code from before it.

The spec now [judges retired shards too](../bugs/late-retire-undoes-keep-metadata.md), and allows the refusals that the new rule makes. Seed 188 still finds that planted bug.
`TestARetirementSparesAWriteThatIsJustAheadOfItInTheLog` now takes its date while the shard is held. Its assertion is the same, and it fails with `held-shards-retirement-is-logged`. A model that had not written the change checked it.

The simulator's check that a shard with a candidate gets a holder was wrong for a lease that is too long to be waited out. If that ran out while the check still waited for another shard, its shard was overdue at once: in seed 402000000382, a millisecond after it fell vacant.
Such a shard now has the same limit as any other, from the end of that lease. Nothing changes for the rest.

## Names and dates

| test | why it changed |
|---|---|
| `TestASecondProcessEndsTheFirst`, `TestASecondProcessWaitsOutTheFirstOnesLease`, `TestARestartOfEveryServerDoesNotBeginACountAgain`, `TestANodeCannotRepeatACostlyCallAtWill`, the end of Python's swap of all servers | [A live process keeps its name](../bugs/clone-deposes-the-primary.md), so the first is now cut off, frozen or dead before the second registers. The assertions are the same |
| `TestABanEndsSessionsAndWatchesUntilItIsLifted` | The banned process is dropped before the ban is lifted, since it would otherwise keep its name from the next |
| the audit's acceptors | They promise a heartbeat every 10 s, so they deregister, releasing nothing, before they register again. Only a deregistration that releases counts as a proof of death |
| the two tests of a forced retirement | Their first step now says that a deletion follows, so they run only at version 10. One has gained an election |
| `TestARetireThatIsRefusedHasHadNoEffect`, `TestRunningAFleetInJSON` | Their deletions have dates |
| "only a retired server answers" in `poll_test.go` | It takes 1.5 s and not 1.2, since the former configurations are asked for after 0.3 s |

## The gate

These are their author's own account. [The reasons and runs](gate-in-two-phases.md#tests-that-could-hide-a-bug) are with the gate's.

| test | change |
|---|---|
| `TestWithNoMajorityEveryCallIsRefusedInTimeWithAHint`, `TestADeadNodesShardIsFreedOnTime` | Their upper limits of time moved to `verify/sim/world/timely_test.go`, unchanged. The real servers' tests are renamed, and wait as long as any other |
| `TestServersThatAreFrozenInTurnElect` | Stricter: no stall excuses it |
| the audit's decliner | It is on all 16 shards again, and no vacancy gets over 4 s. It declines for half a second at a time, and not for good |
| `TestSeedsKeepThePromises` | With `-short` it plays 40 seeds, and does not judge their coverage. CI plays the 150 |
| `patroni-move` | Stricter. Without synchronous replication it excuses the rows of a primary that was replaced |

## Epochs and quorums

| test | change |
|---|---|
| the tests of pacing in `placement`, and the simulator's trials `some-fail` and `all-fail` | They have a `max_lag` and ordered numbers, since a replica that keeps failing is now passed over only within a bound. `the-furthest-keeps-failing` requires the wait without one |
| `doubts_test.go`, `floor_test.go` | `forks_test.go` and `known_test.go` play their stories, with epochs and with bare numbers |
| the trial `abandoned-primary` | The fork's node is killed, and not drained, since a drain is no longer a proof |
| the simulator's check that a shard with a candidate gets a holder | If the shard waits for a known position and none of its nodes gives positions any more, the operator accepts the loss. It must then be led within the same limit. At version 9, which refuses that, such a shard is excused (seed 9536) |
| `TestTheTokensOfFailedPromotionsKeepNobodyOutUnderAMaxLag` | It needs a `max_lag`, and requires the wait without one |

## A second reading of the changes since f716d47a

A model that had written none of the three sections on names and dates, the gate, and epochs and quorums read their changes as diffs. It also ran the 55 tests that had been deleted from `placement` on the new code.

| test | verdict |
|---|---|
| the deleted tests of `placement` | **Weaker,** and mended. Twelve still pass and had no successor by name, so they are back in `former_holders_test.go`. Of the rest, 22 no longer compile and were not judged one by one, 14 fail on the new rule's waits or on how an heir is asked, and 7 pass but are repeated elsewhere or test a mechanism that has gone |
| `TestARestartOfEveryServerDoesNotBeginACountAgain` | **Weaker,** and mended. A superseded node now falls silent first, so that case repeated another. A new one ends an incarnation that has not been silent |
| `TestADeadNodesShardIsFreedOnTime` | As strict in the simulator. For real servers only the audit bounds the wait, by the ttl and 2 s where this had the ttl and 1 s. That stays, since a busy machine misses the shorter limit |
| the audit's decliner | Its limit is stricter, and its workload easier: no replica declines for the whole 5 s. The simulator's trials have that |
| the audit's acceptors | They no longer register over an incarnation that has not ended. `verify/sim` does, and now drives both processes until one ends |
| the simulator's check that a shard gets a holder | It excuses only a wait for a known position that no running node could reach. Shards with a quorum are left to `verify/sim/replicated` |
| the trials and tests of pacing, `abandoned-primary`, `patroni-move`, `TestServersThatAreFrozenInTurnElect` | Stricter, or as strict about the new rule |
| the other tests of names and dates, `TestWithNoMajorityEveryCallIsRefusedInTime`, `TestSeedsKeepThePromises` | As strict. The poll's 1.5 s is a real cost, and is pinned as exactly |

These are that model's own changes. Another has read them, and found one weaker: the witness's test asserted nothing about a flipped bit in a checksum. It now requires that such a file vouches
for nothing in another setting, nor in its own if that setting's checksum is the damaged one.

| test | change |
|---|---|
| `TestAMoveDoesNotWaitForADatabaseThatItsDemotionHasStopped`, and the failed reading in `TestCloseReleasesNoShardWithoutItsLastPosition` and `python_bids.py` | They asked for [a loss](../bugs/stopped-database-loses-its-tail.md), and now require the wait |
| `TestAMajorityThatIsPutBackWithNoRebootIsNoticed` | It was expected to fail. [Tests of the real witness](../bugs/evidence-goes-unread.md) have taken its place |
| `TestOnlyATestimonyOfThisIDAndSettingIsRecalled` | A file of another setting must now give its count, and vouch for nothing. A flipped bit in the numbers must still void it, but one in either checksum no longer does |
| "a rollback, and a return to the disk before it" in `datadir` | The newer disk has no write more, since the older would now be refused before it could promise anything |

## A second reading of four later changes

A model that had written none of them read each beside the code that it tests.

| change | verdict |
|---|---|
| `TestEachMachinePlaysItsPart` has 45 s to load, and not 15 | As strict. The time is only an appointment between processes, and nothing is judged before it. On crowded cores under the race detector, loading took 20 s. It costs each run 30 s |
| the simulator's judge takes an equal release for a retry | **Weaker,** and mended. A retry may take the place of a release that is still in the log, so the change was needed. But it dated every later equal release from the first, even after the process had been told of a success, so a stale token could have been accepted unseen. A success now ends the excuse |
| `nodes` is exempt in `TestNoCallReachesOutsideItsPrefixes` | **Weaker,** and mended. The exemption is right, since the leader fences those names, but no test showed that, and it covered any later field of that name. It now names `Stop.nodes` alone, and `TestNoMethodOnAnyPortReachesOrRevealsAnotherTeam` asks to stop another team's node and its zone |
| the databases' rig waits before it wipes a primary | Right, and narrower. Until a restarted standby has been read again, the rule must wait for an operator, so the old fault asked for a loss. The new wait is bounded, and fails the run if it is not over. Real databases no longer meet a wipe in that moment. `TestAMemberThatHasRestartedCountsOnceTheHolderHasBeenReadAgain` has the wait, in simulated time |

## The failsafe's calls, and mass events

| change | why |
|---|---|
| `TestSeedsKeepThePromises` does not ask for the three calls of `failsafe.proto` | No node of that search has a berth. `TestTheFailsafeKeepsOneHolder` makes them, and now has 100 seeds and must meet a lost history |
| `TestNoCallWorksThroughTheWholeTable` counts the shards that can pass on by itself | The answer to a drain no longer counts them all while it is far from done, which the test now checks too |

## A second reading of the changes since ca4689a6

A model that had written none of them read, as diffs, every test, judge, rig, planted bug and lint rule that was changed. Those that only follow a name or a signature are left out.

| change | verdict |
|---|---|
| `rival_censuses` expects s1 to win | As strict. The faults and the 2 s are the same, and s1 is now rightly verified by a server that hears all. Its planted bug is still found |
| the test of lost-history-is-remembered tries 20 seeds | As strict. It is expected to fail, any seed that shows the stop counts, and it fails if none does |
| a stuck leader has 1 s in a mass event or a bare majority | **The promise is weaker,** and not mended. No existing test's limit changed, but the new ones allow 1.3 s where the others allow 0.8. The changelog now says so, and the README has it under [saturated-leader-stays](../bugs/saturated-leader-stays.md) |
| the databases' `awaitRecovery` restarts processes for a ttl | **Slightly weaker,** and it stays. A lease that lapsed in the fault does get its primary killed after the mending, so the old wait was wrong. But a needless kill in that ttl is repaired too. The count of lost writes and the limit on the wait are the same |
| `TestAcceptanceADriversQuorumIsKeptInStep` | Stricter. The quorum used to wait for a former member's server to die. That server must now be shut out while it runs, and a stranger must be refused |
| the test of a crashed Redis standby | Stricter about loss, since it is no longer expected to fail, and asks the rule itself. It used to want that standby to win, and now requires that nobody does unless a mark proves it. That wait is in the manual and the changelog |
| `gathering` is 5 ms | Stricter: a crowd may make 22 entries, and not 52. The test of waiting callers keeps its 2 ms. The longer wait is in the changelog |
| the end-to-end tests' `ask` retries a 429 | **Weaker,** and mended in part. It retried any 429, and now requires `OVERLOADED` with a hint. A needless refusal by a calm server still passes there, if a retry succeeds |
| `TestSeedsKeepThePromises` leaves out the failsafe's calls | As strict for every other call. The failsafe's search did not require a retraction to have succeeded, and now does. It judges holders, but package `spec` checks none of those three calls' answers |
| `TestNoCallWorksThroughTheWholeTable` | As strict. Its count came from the same `mayPassOn` before, and it has one more bound. That a large drain's `stranded` may be too low is in the changelog |
| the core may use `unsafe.Pointer`, `Slice` and `Sizeof` | **Weaker,** and mended. One file needs them, and only that may now use them |
| the core may import `tidwall/btree` | It stands. The one tree is made with no locks |
| the judge under the failsafe | Stricter: promises lengthen holdings, and no lapse is excused. Without the failsafe nothing changes |
| the model of choosing excuses an unsure replica's unconfirmed writes | Only the new setting has such replicas, and a confirmed write is never excused |
| the bans of a server, and backups in the clear | Their expected failures and one refusal went with the features that replace them. A backup with no key is still in the clear, with a warning |
| the demoted PostgreSQL's final position, `TestAnAuctionEndsAsACanvassWould`, MariaDB's stories, the simulator's equal releases | Stricter, or the same checks in more cases |
| the planted bugs, and `.ci` | Each patch follows its code and names the same tests. No lane is dropped |

These tests were new, and were eased soon after they were written.

| change | verdict |
|---|---|
| the lost link of two regions went from six seeds to two | **Weaker,** and mended. It has six again |
| the failsafe's end-to-end tests have a ttl of 6 s, and not 4 | Easier for promises to be on time. The outage is still a second longer than the ttl, so a lease without the failsafe would lapse |
| `drained-zone.yaml` lasts 75 s and not 60, and `brief.yaml` has eight cores a server and 30 s more | Their limits are the same, but their work is easier. Runs from before and after are not comparable |

### Bugs that had been marked as limits

Twenty-seven expected failures had become limits. A limit is what no participant can detect, or what only more machine would cure. These eight are neither, by their own pages, and are known issues again.

| bug | why it is one |
|---|---|
| [squeezes-lose-leases](../bugs/squeezes-lose-leases.md) | A starved leader stays beside a follower with all its CPU. Handing over is untried, and the losses on real servers are untraced |
| [calm-returns-late](../bugs/calm-returns-late.md) | The CPU is back, and one server's store is level, but that one is not elected |
| [saturated-leader-stays](../bugs/saturated-leader-stays.md) | A sign that may tell a sick leader from a busy one is untried |
| [old-pauses-keep-a-leader](../bugs/old-pauses-keep-a-leader.md) | The wait comes of a learnt timer, and the leader's lost entries could be seen |
| [short-gap-hides-freezes](../bugs/short-gap-hides-freezes.md) | An estimate is wrong, and no cure has been tried |
| [stuttering-majority](../bugs/stuttering-majority.md) | Only stalls of 3 s are shown to be hopeless. Leases lapse at 2 s, where a change that was not finished saved most |
| [large-write-on-thin-links](../bugs/large-write-on-thin-links.md) | The rate is assumed, and the page names the cure |
| [deposed-leader-is-tried-first](../bugs/deposed-leader-is-tried-first.md) | An earlier build met the limit, and the page names the cure |

[census-waits](../bugs/census-waits.md) stays a limit for the cases that have a proof. Its untraced pauses had left every list, and are now the known issue censuses-pause.
Of the other eighteen, four more are the price of safety, nine need a quicker disk, link or processor, two cannot be known without logging renewals, and three are contracts that the manual states: `Join`'s wait, a newcomer's silent port, and a full disk.
One corner of [power-cut-beside-a-vanished-voter](../bugs/power-cut-beside-a-vanished-voter.md), with six voters, may have a cure.

## With version 11

Each of these was wrong under a rule that version 11 changes on purpose.

| test | the rule | what it requires in its place |
|---|---|---|
| `TestAShardWhoseCandidatesHaveAllDiedIsUnled`, `TestACandidateForThousandsOfShardsGetsThemAll` | a shard whose nodes have stopped is unled | that it is counted, and in the first that retiring it ends that |
| the simulator's list of leases | a record outlasts its shard's nodes | that such a shard is listed, as one with a quorum is |
| `TestAnImportThatLeavesLessThanItsSourceHasFails` | a finished import brings no key back unasked | that refusal first, and the old one under `--overwrite` |
| the operator of `verify/powercut` | [a census waits for damaged data](../bugs/census-excuses-a-voter.md) | it accepts the risk if the servers wait only for a disk that the run has spoilt, and that is set aside as not whole. Seed 29 rolled a disk back and cut another server's power 0.3 s later, and the cluster waited. Any other wait still fails the run |
