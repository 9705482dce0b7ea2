# What a node's own process costs

## The problem

The lab runs 20,000 real clients on 8 to 12 cores, and a run is void if it falls behind. We expected the cost for each shard to be what limits it, in a zone's failover.

The workload here is a fifth of the large ones: 4,000 nodes and 400,000 shards on two cores. Every figure is from one run on a shared virtual machine, profiled with `perf`.

| | the lab's cost | at full size, on 12 cores |
|---|---|---|
| calm, in plain text | 0.31 cores, or 31 µs for a request or a heartbeat. A third is system calls, and a fifth is Go's scheduler | 1.6 cores |
| calm, under TLS, in three processes | 0.75 to 0.85 cores | about 4 cores |
| a zone's failover | about 5 µs for each shard that changes hands: two canvasses and a grant | 0.3 s |
| a whole fleet's restart, under TLS | 28 CPU-s, or 7 ms for each node | 12 s |

So the guess was wrong. The failover fits, and it is the restart that does not. The least that a node's start can cost is two handshakes of about 0.4 ms, and its hundred grants.

## What each change gained

| change | rejoin, s | unled, s | late | |
|---|---|---|---|---|
| [kept candidacies](../leases/kept-candidacies.md) alone | 13.6 | 13.5 | 0.5% | void. Handshakes took 8.5 CPU-s, and the nodes made nearly three each |
| [cheaper handshakes](../serving/handshakes.md#a-fleet-of-20000); a node waits for the CPU before it starts | 8.3 | 8.2 | 2.5% | void. Handshakes took 3 CPU-s |
| one gate for all costly work; bids and invitations gather in lists | 5.2 | 8.3 | under 0.1% | valid |

The changes within a row were not measured apart.

The lab had made handshakes take turns inside the dial. A node took that wait for a server that does not answer, and dialed every other one too. Some then waited so long that the server hung up.

Turns for handshakes left notices and stands to fill the run queue, and heartbeats waited behind them. Now whatever is costly passes one gate, each piece behind all that is ready to run: a read of 320 bytes or more, a node's stand,
its start, and its second handshake, in that order of urgency. Nothing is held across the work, so a paused node cannot block the gate.

The gate has a price. An answer that waits there counts against the servers, where it would have voided the run: with the lab's cores full for 7 s, one run had a p99.9 of 813 ms for renewals. The report still says for how long
the cores were full. When the figures above were measured it put stands after starts, which favoured the servers. [That has been undone](changed-tests.md#the-labs-gate).

In the client, a shard's canvass took about eleven operations on maps, and now takes five. A finished stand is no longer kept in memory, which was 80 bytes for each candidacy. Both together are a few percent of a restart, by the profile.

## Not done

- Writing to the socket from the flush would spare a goroutine's wake for each request, about a sixth of the cost in calm. But a busy node would lose its batching, and a worker that is busy does not pay for waking.
- The maps of `holder/leases` and `holder/grants` cost about 3% of a restart. That is the code on which safety rests, so it was left alone.
- `storm-cold-start.yaml` is void on two cores, where its steady load alone takes 1.35. It is valid on ten.
- Loading the state was left as it is. At 100,000 keys a second the leader used two of its three cores, and the lab three of its seven.
