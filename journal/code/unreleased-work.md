# The unreleased work

**A large body of features is in the history, at commit `4ef5ed0`, and is not in the tree.** It is the second parent of a merge that took none of its files (`git merge -s ours`).
`git show 4ef5ed0:PATH` reads a file, and `git diff e249da6 4ef5ed0 -- PATH` shows a change.

## What it has

Part of etcd's API, rebalancing, upgrades without a window, `tenure-postgres` as a program, bans, a quota, the forgetting of dead nodes, accounts for callers, a count of a dead node's ttl that outlives its leader, a dashboard, and
many conveniences. Its own journal has an entry for each.

## Why it is not in the tree

It is 35,000 lines that never passed CI as a whole, and were not read again as a whole. It changes the disk's format, and its own notes admit a narrowed promise and some loosened tests. A review then found 81 bugs in the code
before it, some of which lose data. To mend those came first, and is easier to check in the smaller system.

## What was carried over

Only what cures a bug, with its tests. Each `bug-*.md` that took something says so or leads to the design. These cures came whole:

| from it | for |
|---|---|
| [the rules for accusing a leader](../consensus/accusations.md) | [sick-servers-take-turns](../bugs/sick-servers-take-turns.md), [sick-leaders-in-a-row](../bugs/sick-leaders-in-a-row.md), and parts of [patience-outlasts-its-cause](../bugs/patience-outlasts-its-cause.md) and [allowance-keeps-a-sick-leader](../bugs/allowance-keeps-a-sick-leader.md) |
| [a node's ways round dead servers](../serving/hedging.md#three-ways-to-wait-for-the-dead) | [node-stays-with-a-bad-server](../bugs/node-stays-with-a-bad-server.md) |
| [a starved server's shorter turns](../proof/squeezes.md#a-second-attempt) | [squeezes-lose-leases](../bugs/squeezes-lose-leases.md) |
| two small fixes | [stale-invitation](../bugs/stale-invitation.md), [used-ratio-is-empty](../bugs/used-ratio-is-empty.md) |

Two of its rules for nodes did harm, and were changed or left out; node-stays-with-a-bad-server has how. Whoever takes more from it should expect the like.

## A second body of work

**More unreleased work is at commit `b9c98a11`,** which is kept in the same way. It has the files of a line of commits after `e5991674` that ended at `e33d13c8`; those commits themselves were lost.
Its gate failed twice in the audit's `slowness-costs-no-lease`, and once in an end-to-end or unit test whose name was not kept.

| part | what became of it |
|---|---|
| stalled censuses and elections, the hung spare, a start that touched gigabytes, ports that opened early, etcd's missing URLs, probes under a prefix, lost bids | carried over with their tests, or cured by another rule |
| the simulator's [corners](../proof/corners.md), the test of links, the tutorial | carried over |
| a hold on full links, the gap's quicker rise, the slow pace of views, voters' catch-up from gossip | left out, as suspects of the audit's failure. Its bug jitter-holds-calls is about the hold, though jitter raises the gap here too |
| patience with long links and with one slow sync | left out. It brought the bug distant-leader-stays |
| a cheaper inbox, prefetching, the choice of a snapshot's source, the lab's gate | left out, as work on speed |
| the rest of a manual of half the length, and its journal's figures | not carried over yet. Each page must first be held against the present code |

Its notes name misses that may be true of this code too: `large-restart.yaml`, `slow-syncs.yaml` and `slow-follower-leader-lost.yaml` miss their limits on time, and `large-rebalance.yaml` leaves a shard unled for up to 0.81 s.
They count under [full-size-waits](../bugs/full-size-waits.md).
