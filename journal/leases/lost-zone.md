# A lost zone of 667,000 shards

**A failover keeps its canvass, bid, invitation and accept. It is made cheap by sharing each message among many shards, and by laying out memory so that cache misses overlap.**
With [a count that outlives its leader](last-seen.md), a zone of 20,000 nodes is led again in 4.2 to 4.8 s, where 15,000 took 17.6.

## The problem, and the least that it could cost

A third of 2 million shards fall vacant between 2.0 and 3.0 s after the fault, so a limit of 6 s leaves 4 s, in which the leader's loop also carries its usual load. It took 8.6 µs a shard at best.

- **Messages.** Each of 13,333 survivors has about 100 of those shards, each from another dead node. The least is one bid and one accept from each: 27,000 calls, and 0.3 s of the loop.
- **Bytes.** Each name crosses the leader's link about eleven times among five servers: 180 MB, which is 0.15 s of a 10 Gbit/s link.
- **Memory.** On the machine that we used, a miss that depends on the last costs 150 to 280 ns, and an independent one 8 to 26. A shard is visited about eight times, in some 60 cache lines. That is 0.7 µs if all the misses overlap, and 12 µs if none does.
- **Instructions.** We guessed 1.5 µs with the rules of choice as they are.

So the floor is about 2.5 µs a shard, or 1.7 s in all. We reached 4.5.

## What each change gained

`BenchmarkFailover` times the loop alone, for 19,998 nodes and 2 million shards. **These are single runs on a machine with a load of 35 to 120 on 32 cores, so a difference under 1 µs is noise.** Each row has those above it.

| change | µs a shard | grants a call |
|---|---|---|
| before | 17.3 | 0.95 |
| at most 50,000 calls a second | 11.3 | 7.9 |
| a batch's shards, vacancies and candidates fetched together; candidates inside their shard; expiries followed by node | 6.1 | 7.9 |
| *the benchmark's clock now follows the loop's work* | | |
| a glance for each node, in one cache line | 5.8 | 17.6 |
| answered notices not looked through again; records fetched in batches | 5.5 | |
| huge pages | 5.1, 5.3 | |
| records encoded by the store; a bid finds its vacancy without its shard; no read of a block's first byte | 4.5 | |

Huge pages alone, side by side on cores of their own, took an earlier version from 7.2 to 5.3. The later changes were not measured apart: expiries ahead of notices, runs of 16 tokens, fences fetched together, and a window that follows the round trip.

With real processes, 20,000 nodes and 5,000 routers, and whatever else had changed by then:

| workload | machine | longest unled, s |
|---|---|---|
| the fault alone, before the count was inherited | Xeon, crowded | 8.29, 8.05 |
| the same | EPYC, quiet | 7.38, 7.63, 7.87 |
| with the count | EPYC, quiet | 6.59, 6.61, 7.23 |
| with the later changes to the hot path | Xeon, nearly quiet | 5.75 |
| `large-fleet.yaml` | EPYC, quiet | 6.54, 6.10, 5.87, all void. The first lost 24,132 leases |
| the same, a little later | EPYC, quiet | 5.84, 5.59, 6.10, all void |
| the same, cut to 50 s | Xeon, nearly quiet | 5.85, a pass |
| whole, with [a second look](#a-second-look-at-the-loop), [cheaper turns](../serving/turns.md) and [a cheaper lab](../proof/fleet-in-a-reshape.md) | Xeon, ahead of other work | 4.76, 4.19, 4.47, all passes |
| the fault alone, with three servers | the same | 4.72, a pass |

In the run of 5.75 s the first lease ended at 2.05 s and the last at 4.3, and the loop was never idle until 5.7. Of its time, 19% went on new vacancies, 15% on bids, 19% on accepts and their grants, and about a quarter on the usual load.

The other large workloads then passed once each on the Xeon, and [the manual](../runs/one-machine.md#the-largest-sizes) has their figures. The whole `main-job.yaml` passed there with 3.25 cores, a median of 3.5 ms and a longest wait of 173 ms.
In several runs on both machines, the leader changed with no fault while the state was being loaded, at over 150,000 writes a second with five servers on one disk. Where we saw the log, it was accused of getting nothing done. [Its store probably stood still for a flush](../disks/flood-of-writes.md).

## Why the runs on the EPYC are void

When a sixth server starts, the lab's fleet goes from twelve cores to eight, and there it needs nearly all eight in calm. In the same second every session is told of the new configuration, and the nodes and routers of the server that is leaving begin to dial.
The lab sent 18,000 to 54,000 requests late, and renewals waited 1.1 to 2.4 s. We take the lost leases of one run to have the same cause, but did not see its record.

Two changes were tried together, on a shorter story: routine views go to idle sessions at a quarter of the rate, and a large worker has two threads. The lab's cores in calm went from 7.9 to 6.8, and its late requests from 29,000 to 7,500 and 8,300.
**Those runs were still void.** In three more runs the host withheld most of the CPU. Two never began, and in the third every lease lapsed.

What is left to try: a node's goroutine for writing costs a wake-up for each call, and scheduling is a fifth of the fleet's time. Nodes also hedge when they are themselves late, which may prolong the burst.

## A second look at the loop

The profile was flat: a third of the time waits for memory, and no other function has over 3%. Three sets of small changes were timed in turn, four times each, with `BenchmarkFailover` ("together") on a shared machine. Each row has those above it.

| change | µs a shard: least; median; most |
|---|---|
| before | 2.55; 2.99; 3.79 |
| records and changes of holder are made in place | 2.49; 2.77; 3.06 |
| the last run of tokens stays open, the agenda has its times, and a new accept is not searched for among the old | 2.53; 2.87; 3.08 |
| the chooser's nodes are in blocks, a canvass of two reads two cache lines, and the wait for returning nodes is ruled out early | 2.30; 2.82; 3.52 |

That is 5 to 10% in all, and no step is outside the noise. `lost-zone.yaml` took 6.11 s before and 4.51 s after, in one run each, but most of that must be the machine: the same benchmark took from 2.6 to 4.9 µs within the hour.

Two more were weighed. The processor's own prefetch instruction, in assembly, took a loop like ours from 100 ns to between 84 and 107, which is not worth unsafe code. Inviting a shard's only live candidate without a canvass would save a third of
the bids when replicas are placed at random, but a replica that cannot give its position would then be promoted.

## Options that were not built

| | why not |
|---|---|
| The bid is also the request for the lease | It saves the invitation and the check of the accept, about a fifth of the loop's work. But older nodes need the present way for good, so there would be two, and a lease would begin with up to 2 s of its 3 gone |
| Lists are sent while the holder is only suspected, and later confirmed | Once the count is inherited, only half a second is idle before the first expiry, so little can be moved there |
| Choosing on another core | It is half of the loop's work, and the leader has a core to spare. But it reads the table, so it would need a copy of its own. This is the next large step, if 4 s is wanted |

## Vacancies that wait

With replicas placed at random, 75,000 shards have all three in the lost zone. They used to be polled for ever. Now such a vacancy marks its candidates, and sleeps until one is live.
While a whole fleet comes back, a choice is put off for the candidates that have not. Each such shard was canvassed again every 400 ms, in vain. It is now canvassed only once the wait would be over.

## Wrong guesses

- **That the cost was all in each shard.** When a zone's leases run out over a second, a leader that keeps up sends a notice for nearly every shard. The first profile had 700,000 calls.
- **That reading ahead is free.** The short loops are still a quarter of the time. One of them missed twice for each shard, because Go checks a pointer to an array for nil by reading its first byte.
- **That a window of fixed size suits any network.** At 16,000 grants to a round trip, regions 150 ms apart would have needed 25 s. That is reasoned, and a test in the simulated storm holds it.
- The benchmark first took its own start for an outage, and so measured the wait for returning nodes. That showed the canvasses in vain.
