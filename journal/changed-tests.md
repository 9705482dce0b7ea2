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
| `region-paused.yaml` | it left `make scenarios` after a run failed, and was in no list of known issues | it is under [full-size-waits](bug-full-size-waits.md), in the README and in `make known` |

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

The gate has since been given [turns of 5 ms, and holds fewer reads](fleet-in-a-reshape.md#the-collapse). Its order is the same, and the servers are sent work sooner. That let handshakes pass it by mistake, and [they now wait again](fleet-restart.md#what-each-change-gained), between stands and starts.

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

The holder's stories are transcripts, and changed with [the routing](routing.md). Two show a cost. A server that dies while a session to it is idle is given up after 8.2 s, and not 3.2 s.
And after the leader's loss its session is replaced 7.5 s later, and not 4.2 s, so that story runs 3 s longer. No call waits in either, but the node has one session for that long.

## Tests that were wrong

- `TestAStreamIsServedOnlyOnTheWordOfAConfirmedLeader` forbade a follower to serve a backup. It now requires that backup to hold the write acknowledged just before. A server that is cut off must still refuse.
- `TestANodeThatRestartsNamesItsShardsOnlyIfTheyHaveChanged` expected a full page, which the contract does not promise. It now counts every page.
- One seed had stopped showing [runs-of-terms](bug-runs-of-terms.md), which is not fixed. The test now searches for it.

## A second reading

These were compared with the tests that they replaced, line by line.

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

The two limits that the second reading found looser are back, as tests that are expected to fail: [burst-takes-several-turns](bug-burst-takes-several-turns.md) and [deposed-leader-is-tried-first](bug-deposed-leader-is-tried-first.md).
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

## A fourth reading

This covers the rest of the second table, the tests that were wrong, and the audit's newer checks. The lab's gate and the listing of `region-paused.yaml` have still had one reading.

| test | verdict |
|---|---|
| the other tests of `Quota` and of the inbox | one scenario had been lost: 900 writes after a long turn of applying. It is back under its old name, with its numbers, and passes. Two tests pinned an equal share for writes, and their successor asks only for a 25th of a turn. That is looser, and is [burst-takes-several-turns](bug-burst-takes-several-turns.md) |
| `TestAFloodOfStandsHoldsUpNoOtherNodesStand`, the test of `enrolment`, the squeezes' bounds, releases in the record, `Confirm`, the lab's routers and its `Close`, the three retired bugs | as the table says |
| `TestASlowLinkConnectsAndStaysUp`, `TestEveryServerRefusesAtTheSameLimits` | stricter. The first holds the control lane for longer, and the second has one more refusal |
| `relay_through_an_election`, and the two tests that were wrong | the same answers and counts are required |
| the power cuts' log limit | the same checks, but a run meets the fixed limit half as often |
| the search for runs-of-terms | it takes any broken promise for that bug, as the one seed did |
| `forgeLostChange` | as strict. `changes-survive` looks only at requested changes, so the healings that are dropped too cannot be what it finds |
| the audit's `upkeep.go` | it replaced nothing. No forgery reached the time limit of `dead-are-replaced`, and nothing compared an upgrade's answer with its request. Both are added. The first healing is allowed 9 s, though it has no rest to wait out |

## A fifth reading

This covers every change to a test, planted bug, workload or the lab since `e5991674`, by a reader who wrote none of them. No limit or seed of a workload changed, and nothing had to be restored.
Every new or changed planted bug was hunted, with all those in `lastseen`, where the check on gossip's intervals could have hidden one. All 33 were found.

| change | verdict |
|---|---|
| "Narrow the lab's links only once the state is loaded" | the timed period has the same links, faults and limits, but no longer inherits a backlog. A fleet's first start on narrow links is no longer played, and it [had stalled](bug-full-links-lose-leases.md). No limit judged that part, and `narrow-links.yaml` still restarts its whole fleet on them. With the old order and the hold, one run of a quarter of the large fleet held every shard after 6.5 s, and later lost leases in the failover. The start was not tried at full size |
| "Make the lab's handshakes wait at the gate again" | it changes no limit and no check. It does change the pace at which servers meet handshakes, so figures for restarts with TLS are not comparable across it |
| `TestFullSizeWorkloadsKeepTheirLimits` | stricter. Any failure used to pass for the known bug, since every verdict names `wait_max_ms`. Five workloads must now pass |
| `TestEveryChangeOfAViewIsNewsAndANewRouteIsUrgent`, deleted | it went with the ranks of news. `TestAStreamIsToldWhenTheSameLeaderIsElectedAgain` keeps its case of a new term. The simulator does not model the slow pace, so we stopped four leaders in turn under 12,000 nodes: the longest wait was 87 ms, and 81 ms at `e5991674` |
| `TestAServerThatIsResumedFromAnImageCutsNoLeaseShort` | its four cases stay, with the renewal 10 ms sooner, and there are eight more |
| `TestASpareWhoseDiskHangsGivesWayToTheNext` | stricter. It is no longer expected to fail, and no operator helps |
| `probes_are_not_repeated` | it allows one append where it allowed two, and still finds `probes-repeated` |
| `count_starts_again_after_a_skipped_term` | the old story stays, and a second is added |
| `tails-pile-up` | it moved to a test that counts the copies. Its old story is unchanged, and still finds `queued-entries-show-life` |
| `TestPagesThatAreCutShortMissNothingAndRepeatNothing` | it lost only the reader that was deleted |
| the simulator's corners, `Kin` and `FirstWindow`; the order of a hunt | additions. Seeds under `Kin` draw as before, and a hunt still ends with all the first seeds |
| the audit's rebalance and its forgeries; the other new tests and stories | they replaced nothing |
| "Ask for no hold at a server that has few calls" | the full link's test now has the calls that fill it, and the same assertions. An idle link that jitters must now pass, and a busy one is the expected failure |

The simulator's ledger now notices a term's winner at once. It used to go by the winner's first entry, which a second winner repeats exactly. In seed 5413, under `--restart majority`, a disk that was put back voted twice,
which that option allows. The ledger missed the second leader, and so blamed a true answer to an operator. Under the default rule the new check can only find more.

A reader who did not write that change agrees. It removes no check, and a run keeps its first violation. By default nothing is ever excused, so the simulator is only stricter.
Under `--restart majority` an excused second winner now ends the run when it wins, and not when it takes office. The rest of such a run goes unchecked. A second winner with no excuse fails there too.

The planted bugs `finished-census-ends-a-run` and `one-reboot-passes-for-flapping` now name a story and a unit test, which no change to the core can redraw. The tests of their seeds stay as they were.

`TestARetiredServerThatStartsAgainServesNoBannedCertificate` now tries after each of three starts. With one, its planted bug escaped once on a crowded machine. The first try is as before. `TestFullSizeWorkloadsKeepTheirLimits` has `large-restart.yaml` too. A reader who wrote neither change read both tests, without running them, and finds each as strict as before. The first keeps its last check, that nothing was written. The second runs its nine older workloads with the same arguments and verdicts. As before, a workload that is expected to miss a limit on waiting can hide another failure in the same run. The planted bug `loser-undoes-a-census` still takes away the loser's whole turn. It now names a story, which finds it, and the test of its seed stays as it was.
