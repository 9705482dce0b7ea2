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
| [the rules for accusing a leader](accusations.md) | [sick-servers-take-turns](bug-sick-servers-take-turns.md), [sick-leaders-in-a-row](bug-sick-leaders-in-a-row.md), and parts of [patience-outlasts-its-cause](bug-patience-outlasts-its-cause.md) and [allowance-keeps-a-sick-leader](bug-allowance-keeps-a-sick-leader.md) |
| [a node's ways round dead servers](hedging.md#three-ways-to-wait-for-the-dead) | [node-stays-with-a-bad-server](bug-node-stays-with-a-bad-server.md) |
| [a starved server's shorter turns](squeezes.md#a-second-attempt) | [squeezes-lose-leases](bug-squeezes-lose-leases.md) |
| two small fixes | [stale-invitation](bug-stale-invitation.md), [used-ratio-is-empty](bug-used-ratio-is-empty.md) |

Two of its rules for nodes did harm, and were changed or left out; node-stays-with-a-bad-server has how. Whoever takes more from it should expect the like.
