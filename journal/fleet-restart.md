# A whole fleet's restart

**`large-restart.yaml` is bound by the leader's loop. It takes about 9 s on a Xeon and 13 to 14 s on an EPYC, and misses its aim of 8.** [The sweep's failures](full-size-runs.md) were no regression.
Its late heartbeats and lost leases came from a fault in the lab. With three servers on the EPYC it failed its one run, before that fault was mended.

EPYC figures are from quiet VMs of 32 cores, and Xeon figures from a shared machine. Full-size runs had TLS, and were cut to about 30 s. Each figure is one run.

## Was it a regression?

| on the EPYC | verdicts | unled, s | longest wait, s | leases lost |
|---|---|---|---|---|
| `0faa6d88`, which took 10.6 s on the Xeon | void | 14.2 | 1.96 | 0 |
| the present code, with the fetching below, on the same VM | void | 13.2 | 1.55 | 8 |
| and the wider window | pass | 13.7 | 1.12 | 0 |
| the same, on another VM | void, pass | 13.9, 13.7 | 2.05, 1.39 | 149, 0 |
| with a first change to the lab's gate, which did nothing | void, pass | 13.9, 14.1 | 1.75, 1.76 | 0, 0 |
| that, with three servers | **fail** | 17.2 | endless | 0 |

We never saw the sweep's 16 s again with five servers. Only its host is known to differ.

## Where the time goes

On the EPYC the fleet takes 4 s to start, which fills its twelve cores. The leader then takes about 5.5 million bids at 0.9 million a second, and makes 2 million grants at 0.4 million a second.
At half size on the Xeon its loop is never idle, and takes 4.2 to 5.4 µs a shard. [The floor](lost-zone.md) is about 2.5 with two bids, and here there are nearly three.

| of the loop | |
|---|--:|
| bids and the choice | 26% |
| accepts: checking, applying and reviewing | 19% |
| waking vacancies, and beginning their canvasses | 18% |
| notices | 7% |
| confirming candidacies | 6% |

A node's requests are timed from one ttl after its start, whether or not it has joined. So the longest wait is at least the rejoin less 3 s, and a rejoin of 5 s fails the run. The requests that are given up, and not timed, are those of nodes that took over 3 s to join.

## What each change gained

| change | measured by | before | after |
|---|---|---|---|
| All three cache lines of a vacancy are fetched ahead, and so are the shards that a returning node wakes | `BenchmarkRestart`, µs a shard, side by side on the EPYC | 4.5, 4.6, 4.9 | 3.9, 4.1, 4.2 |
| The log may hold more grants while syncs are slow | 400,000 shards with syncs of 60 ms, s unled, in turn on the Xeon | 3.3, 3.5, 5.2 | 2.3, 2.4, 2.7 |
| Handshakes wait at the lab's gate | 3,400 nodes on two cores of the Xeon: the longest heartbeat, ms | 1,157 | 110 |
| | requests sent late | 553 | 0 |
| | s unled | 5.2 | 4.2 |

The first does not show above the noise of whole runs. Huge pages now cover 4 GB of the heap and not 2, since it reaches 3.4. That was not measured apart.
With all of these, one full-size run on the Xeon passed with 9.1 s unled, a longest wait of 0.46 s, and no read or write given up. One with three servers passed there with 12.2 s and 0.75 s.

**Slow syncs.** Placement's window held 16,000 grants, counting those in the log. When the stores flushed in one run, commits took a quarter of a second, and the loop was more than half idle for 2 s.
What waits for a disk is no queue for the loop, so the log may now hold one more window for each 25 ms of a sync, up to six. We did not go by the time of a commit, since that would also widen it on a full link. The EPYC's disk was quick, so it gained nothing there.

**The gate.** [It was made to hold only reads of 800 bytes](fleet-in-a-reshape.md#the-collapse), and TLS reads a handshake in smaller pieces. So up to a thousand handshakes were ready to run at once, and sessions that did wait at the gate got 5 ms for each pass over them.
Now a connection's first read waits too, behind the work of nodes that have joined and ahead of those that have yet to start. Sleeping for a millisecond after each turn as well helped on starved cores, and gained nothing otherwise (4.5 s unled). It was left out, since it also spares the servers.

## Not taken

- **Ask no latecomer once a candidate without a position has bid.** In the benchmark that saved a twentieth of the bids, and made the loads less even.
- **Ask candidates that keep no positions one at a time.** It would save two bids of three for the lab's nodes, and nothing for a database that has positions. Not built.
- **Close a dead process's sessions when its successor comes.** They stay for a minute. Each of three servers then has 13,300 dead ones and 6,700 new, which is over its limit, and it sheds unfinished handshakes first.
  The Xeon's three servers did log that they were short of room. We have not measured what that costs.

## Leases of one second

The sweep's 1.65 s in `fast-failover.yaml` did not come again, and is untraced. One run on the EPYC took 1.21 s. Four losses of a zone and the leader on the Xeon took 1.14 to 1.21 s.

We did find one way to such a figure. A server opened its ports before it loaded its state, and a node whose connection is accepted waits for up to a second before it tries another. When a zone came back with its server, some nodes waited for that load,
and their shards were unled for 0.64 and 0.69 s where others took 0.37. The ports now open after it.

## Wrong guesses

- That the EPYC was slow for its disk. Accepts there took under 100 ms.
- That handshakes were holding up notices *at* the gate. We first only changed their rank, and a trace then showed that none ever reached it.

## The whole workloads, at `c9171e98`

Each ran once, unchanged, on 32 Xeon cores whose idle time went to a search of seeds. `large-restart.yaml` with `--tls` **failed**: 15.15 s unled, and a rejoin of 6.0 s, which had requests given up. No lease was lost.
We do not know how much of the distance from 9.1 s is the search's. `fast-failover.yaml` passed with 1.20 s.

An EPYC then took 20.0 s, and we suspected [the hold](bug-full-links-lose-leases.md#what-was-kept). On the Xeon, with `state_mb` 1, no server's gap passed 500 ms, and the restart took 12.7 s with the hold and 12.4 s with it compiled out.
So it is not the cause there. The 20 s are untraced.
