# Misses of the cache, and wakings

**Four small changes save about 7% of the servers' cores on a Xeon. The targets for cores by name, for the median by name and for the peak of writes are still missed.**
The profile is flat, and on the EPYC most of it is the kernel waking other cores.

Unless stated, a figure is one run of `workloads/bench/steady.yaml` for 6 s, by name. The *Xeon* is 16 cores of a shared VM, with work of a lower priority on the same cores, so its waits mean little.
The *EPYC* is a VM of 32 cores that ran nothing else, but whose host often withheld CPU.

## The problem

By name the servers took 3.5 to 3.8 cores of the EPYC, against a target of 3.0. The least is what the kernel takes to read and answer 70,000 messages a second, with the log and the store.

| cores, by `perf`, before these changes | Xeon | EPYC, disturbed |
|---|---|---|
| the kernel's sends to nodes | 0.43 | 1.7 to 2.0 |
| its reads from them | 0.09 | 0.2 to 0.3 |
| other system calls, and Go's scheduler | 0.60 | 1.2 to 1.4 |
| sessions and accounts | 0.33 | 0.44 to 0.52 |
| the inbox | 0.06 | 0.08 to 0.10 |
| parsing | 0.14 | 0.14 to 0.16 |
| the rest of the loop | 0.57 | 0.58 to 0.66 |
| all else | 0.35 | 0.34 to 0.43 |

In one profile of the EPYC, 29% of all samples fell where the kernel lets interrupts in again, as it does after waking another core. Over loopback a server pays for waking the node that it writes to,
and the lab's fleet there has 20 cores that keep falling asleep. We take that for the cause of the first row, but did not show it.

On the Xeon the servers' threads were switched 19,000 times a second. A call cost about three packets, and 27% of all were bare acknowledgements.
Over the first 90 s of `main-job.yaml`, with 2 GB and all its faults, the servers took 2.8 cores there. Compactions were 0.07 of that, and snapshots 0.03, so the steady load is what counts.

## Each change

| | what it gained by itself, in cores |
|---|---|
| A pass, a delivery and a writer's batch ask for all their sessions' memory first (`internal/prefetch`) | sessions and accounts went from 0.30 to 0.22 |
| The inbox does not sort its first 128 calls of a class by caller, since one turn takes them all | from 0.05 to 0.02, and on the EPYC from 0.08 to 0.025 |
| Reads and vectors are parsed in place, and the leader makes no object for an empty answer | about 0.02, which is near the noise |
| Links and the poller make their system calls without telling the scheduler (`internal/nowait`) | nothing on the Xeon. On the EPYC it was lower in five pairs of six, below |

| cores, three runs of each in turn | before | the first three changes | all four |
|---|---|---|---|
| Xeon, by name | 2.72, 2.70, 2.64 | 2.58, 2.42, 2.51 | 2.58, 2.48, 2.44 |
| EPYC, by name | **3.92**, 4.64, 4.75 | | 4.07, 3.90, **3.79** |
| EPYC, riding | **2.85**, 2.73, 3.57 | 3.13, 3.49, **2.70** | 2.80, 3.64, **2.42** |
| EPYC, heartbeats alone | **1.17**, 1.43, 1.34 | 1.32, 1.38, **1.12** | 1.07, 1.32, **1.07** |
| EPYC, peak writes, in thousands a second | **391**, 349, 378 | | 294, 360, **404** |

Only the EPYC's figures in bold are from turns in which the host withheld under 15 s of CPU. In the others it withheld 196 to 626 s, so the ranges overlap, and **the gain on the EPYC is not proven**.
The later programs there also have other changes of the same hour. In the quiet turns a renewal's median by name was 2.96 ms before and after, and riding it went from 2.41 to 2.23.
On the Xeon the peak was 333,000 and 315,000 before, and 297,000 and 315,000 after, on a shared disk. So the peak has not moved.

### What they cost elsewhere

- A caller that finds the inbox empty may have 128 calls served before another's, where it had 16.
- The prefetch is ten lines of assembly, and does nothing but on amd64.
- The runtime's monitor may sleep until the next of Go's timers or ordinary system calls, and preempts nothing meanwhile. Pulses and echoes wake it every 20 ms.

## What lost

| | result |
|---|---|
| Each lane's reader waits in the kernel, on a thread of its own ("Wait for envelopes on the reader's own thread"). It was timed with the pass and the tick sleeping in the same way | On the EPYC the scheduler fell from 0.43 cores to 0.25, but other system calls rose from 1.04 to 1.51: 5.06 cores against 4.61. On the Xeon, 2.81 against 2.64 |
| A relay's calls in a sorted list ("Keep a relay's calls in the order of their tickets") | 0.056 cores before and after |
| A node's receipts in one object, fetched ahead ("Keep a node's receipts in one piece of memory") | 0.054 before, and 0.053 after |
| Huge pages for the program's own code | 2.24 against 2.30 on the Xeon, and 4.51 against 4.54 on the EPYC |
| A build guided by a profile | 4.30 against 4.54, and with huge pages and those threads 4.97 against 5.06, both on the disturbed EPYC. That is within the noise, and every package would be compiled again |
| Reno for BBR on sessions; 100 replies written by a turn, or 200 by a writer; 0.2 ms of slack; two processors; a pass every 3 ms | None could be told from the noise, on the disturbed EPYC and with those threads |
| A pass every 1.5 ms, not 2 | In the quiet turn **the median by name was 2.49 ms against 2.96**, for 3.89 cores against 3.79. In the disturbed ones it took 4.38 and 4.56, against 4.07 and 3.90 |

The last would just meet the target for the median. It was left because the cores are further from theirs, and because a third more envelopes have not been tried with 20,000 nodes or on narrow links.

## Wrong guesses

- **That the runtime's poller wastes a waking.** It does wake a second thread. But while that one naps nobody is waiting, so it seems that several envelopes share a waking, where a thread for each lane is woken for every one.
- **That a map's share of a profile is what replacing it saves.** In two cases of three the time only moved.
