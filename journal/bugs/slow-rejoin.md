# slow-rejoin: now and then the lab's nodes took seconds to rejoin

**Fixed.** Found by a model that tested `e5991674`. In one run of three of `fast-failover.yaml`, when the rack came back, a node took 4.9 s to rejoin and a shard was unled for 5.1 s. `0faa6d88` had passed three of three.

**Cause.** It is [start-fills-two-gigabytes](start-fills-two-gigabytes.md), in the lab's workers. A node counts as up from when its worker is spawned. Now and then a worker cleared 2 GiB before it started any node.
A shard whose replicas were all in that worker was unled for as long. No node of a real fleet runs that code.

| on a shared machine | `e5991674` | `6091f358` |
|---|--:|--:|
| of 300 starts of a bare worker, in turn: those over 1 GB | 9 | 0 |
| how long those took, s | 1.95 to 4.23 | |
| the longest of the others, s | 0.15 | 0.17 |
| a rack of two workers loses power and returns, 64 times in one run: longest rejoin, s | 2.22 | 0.36 |
| longest unled, s | 2.37, from a return | 1.06 |

We did not have the first run's record, so we go by the likeness: a rare delay of seconds, from the rack's return, with a shard unled for 0.2 s more than the rejoin.

**Wrong guesses.** We took it for a regression, and read the changes to the poller, the writers and the loop since `0faa6d88` for a lost wake-up, and the node's backoffs. But `0faa6d88` has the same block of 2 GiB, and three runs say little of so rare a fault.

**Fix and test.** Those of that page. Nothing more was changed.
