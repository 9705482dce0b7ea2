# Scheduling under overload

Every figure here is from a machine that other work shared, and most are single runs. "Two cores" means that three servers and the fleet shared two, and the lab voided some of those runs for its own lateness.

## The problem

Past 80,000 heartbeats a second the leader suspected live nodes whose heartbeats were in its own inbox. A turn's intake was set by `Quota`, which had a rule for each bad run. Relayed heartbeats shared a lane and a queue
with a storm's accepts and stands. Only registrations and stands were paced into the log. And nothing noticed a full link, since nothing waits in a server when the queue is in front of it.

Scheduling need cost no more than a map lookup and two queue operations for each direct call, and the same for a whole relayed envelope. `BenchmarkInbox` takes 260 ns a call among 20,000 callers, and allocates nothing.

## A queue is no evidence

| option | |
|---|---|
| suspect nobody while credit is in force | A prototype. A storm of grants keeps credit in force, which is just when dead nodes must be suspected |
| stop the clock of leases while behind | Every delay would add to a dead node's ttl for good. Not built |
| **judge silence as of the oldest unanswered renewal** | Chosen. It has no threshold, and the delay is given back when the queue drains |

A relay counts a renewal until its answer is back, so one number covers its sockets, both inboxes and the link. It is believed for 1.5 s at most, or one sick follower would stop failovers. Leases of a suspected node end by the clock.
The rule only ever puts an expiry off, so the exhaustive model, which lets one come at any time after its deadline, did not change.

The first version put a node's next visit off by the whole lag of that moment. A spike then delayed a suspicion for long after it had passed, so the visit now comes within 250 ms.

With 2,000 nodes that sent 20,000 heartbeats a second, a ttl of 3 s, and servers that ran for 6 ms in each 100 for 10 s (two cores), `131e656d` lost 7,436 leases. With all of this page none was lost in two runs, and credit was
open again within 2 s. Writes were given up meanwhile in both versions: 1,810 before, and 1,285 and 626 after.

## The inbox and the log's window

Both use one queue, `backpressure.Fair`, and the inbox is now the same code in the server and the simulator. The window counts a call until it is *stored*, since writes wait behind the store's queue too. Each sort of work has a share of its own,
and not a turn at a common window, because expiries pass no window and would have filled a common one.

The window's sizes are fixed. One that followed the log's delay was worked out and not built: expiries and Pebble's stalls lengthen that delay too, and would have shrunk the writes' share to its floor in every storm.

| step, with what had landed by then | squeezes that break a rule, of the first 120 |
|---|--:|
| `131e656d` | 3 |
| a queue is no evidence | 2 |
| sessions at every server, and reads at followers | 1 |
| the fair inbox; a relay gets 16 times what the direct callers have in a round | 7 |
| a relay gets one for each direct caller | 5 |
| the same with turns of half the size | 8 |
| the window, and renewals as vectors | 5 |
| followers pass on the leader's gap | 3 |
| writes leave with heartbeats | 2 |
| replies go first, and a relay gets what direct callers have had | 1 |

Of the first 200 seeds, 9 broke a rule at `131e656d` and 3 do now: 61, 155 and 169. A difference of two seeds is within what any change of the schedule makes.

**Wrong guesses.**

- *A relay's quantum could be a multiple of the number of callers.* At 16 times, a backlog of relayed calls starved direct ones, and a leader with the CPU for 48 heartbeats in a ttl lost leases. At one time, callers that flooded starved the relay.
- *A leader's replies are one more flow.* Under a flood they waited a second at the follower, behind new calls, and their own calls timed out in doubt. Three floods on two cores had 0, 41,376 and 1,883 requests given up. With replies first, one had none.
- *The least delay still shows a standing queue.* Under fair queueing a quiet node's write is always quick, so the credit opened while others waited a second. The governor now also takes the age of the oldest write before the log.
- *Followers need only the leader's window.* Once few nodes have a session at the leader, the rest never heard that it was starved, and hedged: up to 1.7 times their calm rate of messages.
- *A weight is a weight.* Taking in an accept costs a small part of applying it. With 200,000 of 600,000 shards lost, a ttl of 3 s and servers of one core:

| | longest unled, s | longest wait, s |
|---|---|---|
| `Quota` | 3.56 | 0.33 |
| turns of 640 | 3.95, 3.82, 3.36 | 0.38, 0.37, 0.32 |
| turns of 2,816 | 3.30, 3.27 | 0.56, 0.33 |
| turns of 640, and no window | 3.26, 3.27 | 0.35, 0.36 |
| **turns of 640, in which a grant counts for a quarter** | 3.30, 3.61, 3.50 | 0.49, 0.46, 0.33 |

Long turns hurt starved servers, which have no grants to make, so a grant now counts for a quarter at intake. The runs vary about as much as the rows differ. They do not show that the window gains anything in a failover, and it may cost two tenths of a second.

## A full link

The kernel's own estimate of the round trip would have needed no protocol, but includes delayed acknowledgements and exists only on Linux. The round trip of relayed renewals includes the leader's loop, and so would have set a gap in every storm.
So links time echoes, which wait for no loop. A process that is short of CPU delays them too, and is then taken to lag, which it does.

750 nodes wrote 4,500 times a second through links of 4,500 packets a second (two cores). The second row had five times the shards.

| | longest wait | given up | elections |
|---|--:|--:|--:|
| `131e656d` | never answered | over 2,400 | 2 |
| a queue in the link sets the gap | never answered | over 580 | 2 |
| and servers space their writes to each other by it | 4.7 s | 0 | 0 |
| and a node's writes leave with its heartbeats | 1.2 s, 1.0 s | 0 | 0 |

We had taken the nodes for the cause. But with the largest gap in force the leader's link stayed full, of the servers' own packets: a round for each millisecond, on five lanes, to each follower.
A server that runs in slices spaces nothing, since it would sleep through its slice.

## Memory

Large answers had a bound for each caller, and in sum only the ledger's, which closes connections. Each caller's allowance now shrinks as the sum grows from 64 MB, and is gone at 128 MB.
Small unary calls are held in the ledger, which bounds their memory. Nothing bounds their time in sum but each caller's pace.

## Workloads, cut down

Each had servers of one core, on eight cores in all unless it says otherwise. The storms, `flood` and `overload` ran before replies went first.

| | | longest wait, s | leases lost |
|---|---|--:|--:|
| `storm-cold-start`, a half | pass | 0.27 | 0 |
| `storm-many-shards`, a quarter | pass | 0.56 | 0 |
| `storm-short-leases`, a quarter | renewals' p99.9 is 512 ms, over 500 | 0.55 | 0 |
| `flood`, a half | pass | 0.99 | 0 |
| `overload`, a half | a write waited too long | 2.34 | 0 |
| 150 nodes with 10,000 candidacies each; a third and the leader are lost | pass | 0.38 | 0 |
| a fifth of 1,250 nodes wake with stale tokens | pass | 0.25 | 0 |
| the same on two cores | renewals' p99.9 is 614 ms | 1.53 | 0 |
| `squeeze`, a half | pass | 1.25 | 0 |
| the same on two cores | void | 3.05 | 0 |

## What went, and what stayed

`Quota`, the inbox's sweep, `leader/enrolment.go`, the bucket for stands and the simulator's own inbox went, and nine constants with them. Fourteen came. The files concerned grew from 971 lines to 1,306, besides 131 for echoes and
the age of renewals. **So there are fewer mechanisms, and not less code.** Three limiters stayed:

- **A caller's share of open calls** is the bound on its memory. A fair queue orders, and bounds nothing.
- **The narrow credit after a refusal** needs its ten seconds. Taken from what a session has open, it would be lifted by the last answer, just before the refused calls came back together.
- **A node's debts for costly calls** limit a rate, which taking turns does not. And a heartbeat with a complete list never reaches the log's window.
