# Why the lab's fleet fell behind in a reshape

**A node writes its calls straight to the socket. The lab's large workers work in rounds of 2 ms, and its gate can no longer starve.** Figures are from shared machines, and each is of one run unless several are given.

## The problem, and the least that it could cost

Runs of `large-fleet.yaml` [were void](../leases/lost-zone.md#why-the-runs-on-the-epyc-are-void) from the second in which the sixth server started, and one lost 24,132 leases.
We profiled a quarter of it on a Xeon: 5,000 nodes and 1,250 routers, for 17 s with a reshape in them. The nodes took about 100 µs for each call, and the routers a fifth as much again.

| part of the nodes' time | |
|---|---|
| Go's scheduler and its monitor | 27% |
| writing and reading sockets | 17% |
| the deciding core | 17% |
| saving the list of servers | 4%, but 19% in the reshape's first 1.5 s |
| saving the stamp | 2% |

So the sockets alone put the floor near 18 µs, and with the core it is about 35. The rest is flat: a node is out of every cache each time that it runs.

## What each change gained

| change | nodes' samples | the lab's cores in calm |
|---|---|---|
| before | 11,085 | 1.56 |
| direct writes; a directory for each node's files | 10,614 | 1.47 |
| *from here the workers are larger, and there are 2,000 routers* | | 1.54 |
| rounds | 8,516 | 1.20 |

That is a quarter less, **where a half was wanted.** With 2,000 nodes and no routers, the changes together took the lab from 0.42 cores to 0.27, and the renewals' median from 2.3 ms to **3.7**.
At full size on an EPYC the lab took 3.8 to 5.2 cores in calm, where it had taken 6.8 to 7.9 on another day.

**Direct writes** (`internal/network/spool`) replace each session's goroutine for writing. A write is offered to the socket once, and a goroutine is started only for what is left. Writes that come within 100 µs of each other also go by that goroutine, so a busy node still batches.
With 256 callers of one node, on two cores with its server, a lookup took 11.7, 13.0 and 12.8 µs before, and 11.5, 10.9 and **16.9** after.

**Rounds** (`verify/lab/fleet/rounds.go`) keep the runtime from waking a thread for each packet and timer. They add up to 4 ms to a request, which counts against the servers, so only workers of 1,000 nodes or more use them. A round that lasts 15 ms gets a second thread.

## The collapse

Being cheaper did not cure it. With both changes, three full-size runs of 40 s were void, on a host that withheld 290 to 640 s of CPU from each. Two of them, one under TLS, never recovered and lost nearly every lease.

We put that down to [the lab's gate](node-cost.md). It took a read of 320 bytes for costly, which by our estimate a view of six servers is, and it let one such read through for each pass of the whole run queue. On full cores a pass is long, so sessions waited there with the answers to their renewals behind them.
Their nodes then hedged and dialed, which kept the cores full, and each new session began with another view. This is reasoned from the code and the reports. We did not see a collapsed worker's stacks.

The gate now lets work through for 5 ms at a time, and a read is costly from 800 bytes. With that went three smaller changes, which were not measured apart:

- A worker that is behind has two threads, and not four.
- A process spells a configuration as JSON once for all its nodes.
- Workers collect the garbage of loading before the timed period.

With 10,000 nodes and 1,250 routers on three cores, which fall to two when the sixth server starts:

| | verdict | late, of 285,000 | longest wait | routers' lag |
|---|---|---|---|---|
| before | void | 1,780 | 897 ms | 0.41 s |
| after | pass | 235 | 227 ms | 0.09 s |

The builds differ in some changes to the servers too.

Half of `large-fleet.yaml`, on 16 cores with three servers of three and under TLS, was valid, with 0.03% late. It lost no lease, and left shards unled for 4.7 s. **It failed, because a router of the whole map was 1.32 s late** in the failover.
In the record, small routers had the same revisions about half a second sooner, and so at times did one of the five large ones. All five decoded in one process, beside 1,250 others, so each group of routers now has processes of its own.
The next run had 3 requests late and 4.5 s unled, and **failed too**: a small router was 1.79 s late when the zone returned, and the lab had kept routers from running for 1.0 s. They also filled in 13.6 s, and not 4.1.
We suspect the rounds, since the runtime adds no thread while it collects.

**One whole `large-fleet.yaml` was then run, and never began.** Only 791 of 5,010 routers filled. The host withheld 868 s of CPU, and the cause is untraced.

Routers were then taken out of the rounds. Three whole runs on a Xeon all passed, with 19, 0 and 0 requests late of 5.5 million. The lab took 3.0 to 4.0 cores, and routers filled in 3.5 to 7.4 s and were at most 0.47 s late.
In two of those runs one handover during the reshape left its shard unled for 1.4 s, which is as long as a canvass waits for a silent node. That is untraced.

## Wrong guesses

- **That the writer's wake-up was a sixth of the cost.** It was about 4%. The scheduler's time went on waking for packets and timers.
- **That choosing homes made the burst.** Its hashes were under 1% of the profile, and were left alone.

## Not done

A node that is itself late by less than 250 ms still hedges, although the answer may be in its socket. To put the hedge off at each late wake would put it off for ever in a node that is always short of CPU.
