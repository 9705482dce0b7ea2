# squeezes-lose-leases: servers with the CPU for six heartbeats a ttl still lose leases

**Partly fixed.** Of the first 120 seeds of `tenure-lab squeeze`, 4 lost leases, and CI had been given a looser limit so that it passed.
Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

**Causes, and fixes.** [squeezes.md](../proof/squeezes.md#a-second-attempt) has six. A starved server now takes shorter turns, asks for its gap sooner, and drops relayed calls that have waited a second. A renewal does not wait behind a write on a
suspected session, only gossip revives a server that has hung up, and a node that is answered again abandons its dials. CI's 40 seeds pass under the search's own limit, and `make squeeze` holds them to it again.

**Tests.** `TestAServerThatIsFarBehindAsksForTheWholeGapAtOnce`, `TestRelayedCallsThatTheirRelayWillGiveUpTakeNoRoomInATurn`, `TestARenewalDoesNotWaitForAWriteOnASuspectedSession`, `TestOnlyGossipRevivesAServerThatHasHungUp` and
`TestANodeThatIsAnsweredAgainSparesAStarvedServerItsHandshake`.

**Cost.** A new leader that lags for a moment asks for a gap too. With these rules the longest write in `fast-failover.yaml` took 0.47 to 0.68 s, where it took about 0.3. That was measured on the unreleased branch, and not again here.

**A seventh cause.** In seed 98 a leader that went on leading renewed nothing for three seconds. Each node kept two heartbeats in its queue, which therefore stood at more than the 1.5 s after which a call is refused; a refusal costs as much as a renewal, and
brings another copy. A node now has one renewal at a time with a server that asks for a gap: `TestAServerThatIsBehindHasOneRenewalFromANodeAtATime`. The cost is that a lease must outlast two round trips for as long as its server is behind.

| of the first 200 seeds | break a rule | lose leases | lapses in seeds 61, 98, 123, 127, 173 and 190 |
|---|--:|--:|--:|
| before | 10 | 6 | 2,225 |
| **one renewal at a time, at any gap** | 6 | 4 | 89 |
| the same, only at the largest gap | 9 | 6 | 198 |
| heartbeats a sixth of the ttl apart, at a gap of 400 ms or more | not run | not run | 346 |
| a quarter | not run | not run | 296 |

**An eighth cause.** In seeds 26 and 78 the servers held 34 calls for each node, where 32 are allowed. Abandoned relayed calls were dropped only by the loop, whose turns took seconds, so each starved leader in turn kept a copy of every call.
Whoever receives gossip now drops them too (`TestAbandonedCallsLeaveTheInboxThoughTheLoopIsHeldUp`).

**What was left.** Seeds 61, 127, 173 and 190 still lost 8, 7, 14 and 60 leases. The first three do so in the first three seconds of the squeeze, which we take to be the calls that nodes send before they hear of any credit.
Seed 155 is calm too late. So was 83, in which a leader that had been starved
served no write for 2 s after its CPU returned, and was then deposed.
If the leader is lost while a majority is starved, each step of the election waits for a starved loop, and a short lease that is renewed by name has less than that in hand.
`TestStarvedServersThatLoseTheirLeaderLoseNoLease` in `verify/sim/squeeze` shows it.

## A third attempt

This took the 44 seeds among the first 330 that squeeze the leader to between 6 and 12 heartbeats in a ttl. Eight lose leases, in two ways.

**By name, as a squeeze begins** (61, 123, 127, 169, 173). Nodes have sent several calls each before they hear of any credit, and the wait reaches 1.4 s. That is all that a lease of 2 s has in hand when its turn comes. In 61 and 123 the ttl is 4 s, and the leader is lost as well. Nodes that keep their leases by
heartbeats, which is the default, did not lose any in this way.

**At a fiftieth of the CPU** (190, 280, 314). The leader's queue stands at the age at which calls are refused. Each node has a renewal with two or three servers, and a refusal costs the leader what an answer does. Some nodes are refused for a whole ttl.
In 190 and 314 one follower has all of its CPU, and the starved leader stays. Handing over to it is the cure that is left, and has not been tried.
Which seeds fail shifts with every change of the schedule. Seed 81 has since joined these, with 2,159 lapses among 3,000 leases: its starved follower used to accuse the leader in the first moment, and now happens not to for 9 s.

| tried | seeds that fail |
|---|--:|
| nothing | 8 of 44: 5 by name, and 3 at a fiftieth |
| relayed calls are dropped after 0.5 s in the inbox, and not 1 s | 11 of 44 |
| while a renewal is late, each heartbeat names all of its node's leases | 6 of 44: 3 by name |
| and so does each renewal | 4 by name |
| and it is sent at once | 7 by name |
| after a refusal, one renewal at a time across all sessions | 3 at a fiftieth, with 450 lapses where there were 720 |
| after a refusal, a pause in proportion to the ttl | 3 at a fiftieth |
| both | 4 at a fiftieth |

None ends either way of failing, and a difference of two seeds is within what any change to the schedule makes. So none was kept.

## With the scheduler

[The scheduler](../serving/scheduler.md), and sessions at every server, left two of the first 200 seeds that lose leases, of eight: 61 and 169, both by name as a squeeze begins.

## On real servers, with no election

2,000 nodes sent 20,000 heartbeats and 1,000 writes a second, for 20,000 shards with a ttl of 3 s. Three servers of one core ran for 6 ms in each 100, for 10 s. The machine was shared, and the lab voided some of the runs on two cores.
Every run had a wait of over 2 s.

| build | leases lost, on eight cores | on two cores |
|---|---|---|
| servers of `0faa6d88` | 0 | 75 |
| `3e8504e4` | 10,147 | 24,756; 392; 23,508 |
| just before `642901b5` | 1,280; 0 | 0 |

It is untraced, and we do not know whether the rows differ by more than chance. We suspected [the follower's refusal](writes-stay-with-a-deposed-leader.md), which is new in the second row.
But four of these runs would have logged it, two that lost leases among them, and none did.

We then ran whole builds, each with its own fleet, on eight cores of the same busy machine. The last four pairs were in turn. **The older build is no better,** so this is no regression that we can show.

| build | leases lost |
|---|---|
| `0faa6d88` | 13,250; 19,951; 20,663; 19,939 |
| `69ddf734` | 19,973; 19,956 |
| that, with [a longer limit on silence](stuttering-majority.md) | 0; 0; and in turn with the first, 21,792; 8,487; 2,571; 0 |

## A queue that stood at the timeout

A model that tested `6091f358` took the seeds among the first 1,000 that afford 6 to 12 heartbeats, but for those that squeeze one follower, or servers of two cores with no election. It followed single nodes, and counted what each server refused.

**Cause.** The first second of a deep squeeze leaves a queue that is older than a call's 1.5 s. The loop refused each such heartbeat as it took it in, at the cost of serving it, and its node joined the same queue again. So the queue never shortened.
In seed 701 the leader refused 14,680 of the 17,200 heartbeats that had queued from its own sessions, at a mean age of 2.3 s, and half of all shards stayed unled until the squeeze ended.

**Fix.** A session's heartbeat is not charged for its wait for the loop (`Call.timedFrom`). Three rules of the node were mended too. A hedge left waiting tokens behind, and then kept them from its session.
A renewal that had been kept for 1.5 s still waited out the whole of its hint. And a silent session was hung up after 2.5 s though another server asked for a gap, which cost a starved server a handshake.

| seeds that lose leases, and their lapses | 63 of seeds 1 to 500 | 58 of seeds 501 to 1,000 |
|---|--:|--:|
| before | 11; 1,484 | 13; 13,942 |
| the node's three, and hedges that wait out two gaps | not run | 12; 14,066 |
| those, and a node that has been renewed late stays away for up to a heartbeat | not run | 10; 10,611 |
| **the node's three, and the server's** | 8; 473 | 12; 2,586 |

So the server's rule is what counts. Beside it the node's three lessened the lapses of eight chosen seeds by about a third, in a trial that also had the last rule below.

| also tried | why not |
|---|---|
| a heartbeat may wait for up to 5 s in any queue, the leader's included | the copies that nodes send at the onset then all stay. Seed 367 lost 1,318 leases, for 332 |
| a node stays away for as long as its renewal took | the best of the node's rules, with 6 of the 63. But the leader suspects a node that misses two heartbeats |
| hedges wait out two gaps | it cured the seeds on which we chose it, and hardly any other. A third server is dialed later |
| while a renewal is late, the next names all leases | no clear gain, as before |
| the inbox drops relayed renewals by their whole age | a small gain, and it would drop all that come by a link with a round trip of a second |

**Cost.** A heartbeat may be open for its wait in the inbox and 1.5 s more. That passes 2 s only if the loop is half a second behind.
We cut `fast-failover.yaml` down to its lost zone, with 100 MB of state, and ran it in turn on 32 quiet cores. No lease was lost. Shards were unled for 1.36, 1.37 and 1.39 s before, and 1.39, 1.41 and 1.36 s after.
On a machine with a load of over 100 the whole workload lost 330,441 and 79,315 leases after, where one earlier run of `6091f358` had lost none. Those were not in turn, and we take it for the load.

**Tests.** `TestAStarvedLeaderWorksOffAQueueThatIsOlderThanTheTimeout` in `verify/sim/squeeze`, `TestOnlyASessionsHeartbeatOutlastsALongWaitForTheLoop` in `internal/core/replica`, and `starved_test.go` in `internal/core/holder`.

**What is left.** Nearly as many seeds lose some leases, 61 among them. Those that we followed do so at the onset or in an election. Before and after have not been compared on real servers that are starved.
