# Positions crowd out a Go node's heartbeats

**Fixed,** when [renewals got their own way](../serving/own-way.md). Its tests pass. The rest of this page is from before that.

**Found by** CI at 671975ec, in the lane `race`. The same commit had passed on another machine.

**How it showed.** In `TestACandidateForThousandsOfShardsGetsThemAll`, `Close` said that the cluster did not answer. With four copies of the race build on two busy cores, the test failed in 12 runs of 16.
Nine failed as in CI, one failed so in `Stand`, and in two no lease came for 30 s.

**Causes.** There were two.

1. Each reading of a position has a goroutine, and each took the node's lock to give its answer. So did each release of a `Close` that had taken over a second. Once a Go mutex has had a long wait it is handed on in order of arrival, and on a busy
   machine each handover waits for the kernel's scheduler. A dump showed 3,896 goroutines in that queue after 15 s. The heartbeats were in it too, so the leader took the node for silent, dropped its bids, and asked again.
2. The test's three servers share a process with the node, and shared it with three other tests. Under the race detector the node's 4,196 goroutines kept them from running, and they accused their leader. Without the detector `Close` takes
   0.16 s; with it 1.0 to 1.4 s on idle cores, and 1.4 to 8 s on busy ones. `Close` may fail after 2 s with no leader, and the program is told to call it again.

**Fix.** Goroutines that come in crowds share one turn at the lock (`client/crowd.go`). That alone left the unchanged test failing in 3 runs of 10 on the crowded cores, by the second cause.
So the test, and that of a dense node's margin, now run with no other test in their process. Their calls, limits and assertions are the same.

**What we took back.** For a while those tests called `Stand` or `Close` again after `ErrNoAnswer`, under the race detector alone. A model that checked the change found that less strict. It also counted the absence of other tests as less load, which we kept.

**Wrong guess.** That `Close` charged the wait for a request to hand over against the wait for its releases. That wait was zero in each failure.

**Not tried.** A second lock in front of the first, which would let heartbeats pass, but leave a handover for each reading.

**Test.** `TestPositionsThatComeTogetherTakeOneTurnAtTheNodesLock` in `client`. Without the fix, 300 goroutines wait for the lock.

## What is left

A model that tested 6fe61428 gave a node two shared cores of a busy machine, with busy loops beside it, and readings of up to 50 ms. Heartbeats were due every 0.5 s.

| shards, ttl, busy loops | 6fe61428 | 41cb1156 |
|---|---|---|
| 20,000, 3 s, 8 | a gap of 1.3 s, and no lapse | 2.8 s, and 4,190 lapses |
| the same with a `max_lag` | 36,014 lapses | 25,136 |
| 50,000, 10 s, 8 | 6.6 s, and 6,910 led after 45 s | 6.6 s, and 6,455 |
| 20,000, 10 s, 4, with a `max_lag`: all led in 20 s | 0 runs of 5 | 3 of 5 |

With 10,000 shards and four loops all were led in 2 s. The runs that stalled made up to 800,000 readings, so the leader seems to ask again faster than it is answered. That was not traced, and has no test.

We ran the last row again, in eight alternating pairs with and without the shared turn. All were led in a median of 7.3 s with it and 5.4 s without, and one run of each did not finish in 20 s. So the fix may cost time there:
an answer that waited for the lock used to keep a repeated question from starting another reading. We kept it for the lapses that it spares, and for `Close`, whose longest gap went from 1.3 to 1.6 s to between 0.7 and 1.0 s.

## The first names filled every call

We traced those stalls later. The runs that stalled had led about 4,096 shards, which is one call's worth. Bids left in order of name, and the leader asked again about shards that it had yet to hear of, or held. So the first names were
read again and sent again, and the later ones never left the node. Now the bids for which a call had no room go first, and a shard whose bid is among those is not read again.

One node shared two cores with eight busy loops, and its readings took up to 50 ms. The servers were f716d47a's, on a third core. The two builds of the node ran alternately, for 20 s each, on a machine that others were using.

| shards and ttl | f716d47a | with the change |
|---|---|---|
| 20,000, 3 s, with a `max_lag` | None was led at the end of any of three runs. They had 4,422, 28,793 and 13,809 lapses. | All were led in 3.7, 5.1 and 3.7 s, with no lapse. |
| 50,000, 10 s | 7,426, 2,048 and 3,856 were led. | 7,097 and 20,480 were led in two runs, and all in 9.3 s in the third. |

The rest of the change to readings, which gave them one timer in place of one each, did not help by itself: in one run of each row, 10,672 and 4,468 were led.

**It is still open** for a node that cannot make its readings as fast as they are asked for. With a `max_lag`, one run of 50,000 shards lost all of its leases, and so did one of 20,000 beside sixteen busy loops.
The test of the part that is fixed is `TestADenseNodeBidsForEveryShardThoughItIsAskedAgainAndAgain`.
