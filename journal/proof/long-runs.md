# A run of an hour

No run had lasted more than six minutes, so nothing showed whether memory, disks, goroutines or waits creep. [The lab's page](../../docs/evidence/lab.md#a-long-run) says how to run one.

## The record

| option | result |
|---|---|
| A campaign of short runs | Each starts new servers, so nothing has time to creep |
| Thin the journals every three minutes, from outside | Built at `4ef5ed0`. An hour does not need it |
| **Thin once at the end, in place** | Chosen. The first rehearsal below wrote 334 MB of journals, and packing and judging them peaked at 381 MB. In proportion, an hour at full size takes 29 GB and 33 GB |

## What is compared

A server that is replaced hides its leak, so `s1` stays a voter and is never killed, and its memory and disk are the ones judged. Goroutines follow the callers, who move
between servers, so those of all servers are added up. Every reshape ends with three voters, or that sum would follow the size of the cluster. Medians of quarters pass over the faults.

The judge numbers nodes and shards from the plan, and knows of no deletion. Visitors are therefore real clients outside the record, and are only required to come and to go.

## Rehearsals

Each had two cores for the servers and the fleet together, on a shared machine whose load average moved between 18 and 164. None had a wrong answer or lost a lease, and none passed.
The table has the medians of the four quarters.

| | a twentieth, 14 minutes | a fiftieth with 15 visitors a second, 8 minutes | a twentieth with its disks in memory, 8 minutes |
|---|---|---|---|
| memory, MB | 407, 432, 455, 459 | 320, 437, 409, 401 | 372, 345, 364, 372 |
| disk, MB | 487, 592, 763, 639 | **177, 254, 304, 410** | 386, 650, 715, 597 |
| goroutines | 1,023, 1,005, 978, 1,035 | 816, 820, 849, 819 | 954, 1,020, 1,011, 1,062 |
| renewals' p99, ms | **13, 9, 14, 14** | **9, 7, 15, 24** | 82, 17, 26, 20 |
| writes' p99, ms | **31, 22, 31, 48** | **24, 11, 20, 37** | 95, 28, 31, 24 |
| verdict | failed for the figures in bold | the same, and for a visitor | void: the lab fell behind |

- **The waits are not settled.** They rose in the second while the machine grew busier, and fell in the third while it grew quieter. In the first, the renewals' moved between 7 and 28 ms from round to round, and ended at 8. Only a quiet machine can tell.
- **The disk that grew was nearly all log**, which went from 236 to 319 MB while the state went from 55 to 60. A server keeps 256 MiB of log, and at a fiftieth of the load that takes longer than a quarter to fill.
- **Three things grew in the heap of `s1`**, in the second's last five and a half minutes: retired names by 5 MB, the feed for watchers by 5 MB, and the lineage by 1 MB. Each has a bound. That of the names is a million, so they grow throughout an hour, by about 20 MB.
- **The visitor was the lab's fault.** It took "not found" for a failure of `Forget`, which is also the answer to a second copy of one that has succeeded.
