# squeezes-lose-leases: servers with the CPU for six heartbeats a ttl still lose leases

**Partly fixed.** Of the first 120 seeds of `tenure-lab squeeze`, 4 lost leases, and CI had been given a looser limit so that it passed.
Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

**Causes, and fixes.** [squeezes.md](squeezes.md#a-second-attempt) has six. A starved server now takes shorter turns, asks for its gap sooner, and drops relayed calls that have waited a second. A renewal does not wait behind a write on a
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

[The scheduler](scheduler.md), and sessions at every server, left two of the first 200 seeds that lose leases, of eight: 61 and 169, both by name as a squeeze begins.

## On real servers, with no election

2,000 nodes sent 20,000 heartbeats and 1,000 writes a second, for 20,000 shards with a ttl of 3 s. Three servers of one core ran for 6 ms in each 100, for 10 s. The machine was shared, and the lab voided some of the runs on two cores.
Every run had a wait of over 2 s.

| build | leases lost, on eight cores | on two cores |
|---|---|---|
| servers of `0faa6d88` | 0 | 75 |
| `3e8504e4` | 10,147 | 24,756; 392; 23,508 |
| just before `642901b5` | 1,280; 0 | 0 |

It is untraced, and we do not know whether the rows differ by more than chance. We suspected [the follower's refusal](bug-writes-stay-with-a-deposed-leader.md), which is new in the second row.
But four of these runs would have logged it, two that lost leases among them, and none did.

We then ran whole builds, each with its own fleet, on eight cores of the same busy machine. The last four pairs were in turn. **The older build is no better,** so this is no regression that we can show.

| build | leases lost |
|---|---|
| `0faa6d88` | 13,250; 19,951; 20,663; 19,939 |
| `69ddf734` | 19,973; 19,956 |
| that, with [a longer limit on silence](bug-stuttering-majority.md) | 0; 0; and in turn with the first, 21,792; 8,487; 2,571; 0 |

A later profile of such a run (1,234 leases lost) had next to no handshakes. Answers came in waves, with whole seconds that had almost none. A server on one core passes a call through several goroutines, and the store's flushes and the collector
take slices of 10 ms between them, which at a sixteenth of a core is 170 ms each. We take that for the cause, and did not prove it.

It is not the number of heartbeats. In `workloads/bench/heartbeat-overload.yaml`, servers with 30% of a core were offered 80,000 a second and carried 27,000. Nodes merged the rest. In one run no lease was lost, the longest wait was 0.81 s,
and renewals' p99 was 43 ms in the first second after.
