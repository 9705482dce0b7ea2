# A lease that is held, and a database that does not lead

Every test of `tenure hold` asked whether two databases could lead. A review asked whether none could, and found two ways, each for good and with the status saying "0 unled shards".

- A demote hook under `sudo` hung for 8 s. `hold` could not kill it, stopped the database instead, and later led again. Then the hook woke and demoted it. The check was a ping, which a follower passes.
- A follower's hooks had been failing. It still bid, won, and waited for ever for its turn to promote, behind a stop hook that was being run until it worked.

We had the rule that a demotion proves nothing while a promotion may still take effect. Its mirror was missing.

## Finding what was left behind

A *stray* is a demote or stop hook that was given up on and has not ended. A promotion has a process of its own to adopt its orphans, but a demotion runs twice a second for each shard, and cannot afford one.

| how to know that it lives | why not |
|---|---|
| its output pipe is still open | `>/dev/null` loses it, and a database that the hook started keeps it |
| a mark in the environment | another user's cannot be read |
| **its session** | chosen. Each hook begins one, and anybody can read it in `/proc` |

That serves the process that ran the hook. But the watchdog runs hooks too, and `hold` can be restarted. So each hook runs under a shell whose arguments name the database, and when the hook is killed
that shell is only stopped. It costs nothing while it waits, anybody can find it, and whoever sees it alone in its session ends it. Our first version had the watchdog stay alive for its strays, which did
nothing for a restarted `hold`. We saw that while listing the faults for the search.

## Waiting, or watching

We first built the plain mirror, `285c75f`: a node declines while a stray lives. It never holds an idle lease. But the review's script, which moves the shard back to that node, failed, and it was right to. A hook on a
dead disk may never end, and if that node is the last candidate, the shard is as unled as before.

The opposite is to lead, and to step down when the stray ends. That misses one that strikes and then hangs again.

A process cannot do anything without being scheduled, and the kernel counts that for each thread. So **a reign lasts only while no stray has run since it began**. A node with a sleeping
stray may lead, and one whose stray is at work declines. The price is one more failover when a stray wakes, and up to half a second in which the holder does not lead. With no strays it costs nothing.

## The siblings

- A move asks for no bid, so declining is not enough. A lease that cannot have its turn within `--demote-time` is given back. We learnt that from a test that expected a decline and saw none.
- A watchdog that stopped the database while `hold` lived did not say so until it exited, which could be a minute later.
- An earlier `hold` that is frozen demotes when it thaws. Its successor now declines until it has gone.

A demotion that was handed to another machine still cannot be seen. Only a check that fails on a follower meets that, and the guide's example was a ping. It no longer is.

## The search

`TestReignsUnderHold` runs three real `hold`s with three shards each, without the right to kill other users' processes. A seed draws rounds of faults: hooks that fail, hang, fork or stray; a database that is down; `hold` frozen, killed or
restarted; its helpers killed; the servers paused. No two may ever lead, and every shard must come to be led by its holder *before* the lasting faults are healed. So it needs no tight limit to tell slow from never.

| `hold` | seeds that ran | an idle lease after 30 s | two primaries |
|---|---|---|---|
| before | 15 | 9 | 0 |
| now | 40 | 0 | 0 |

Those ran eight at a time on two cores of a busy VM. In the first try of the 40, 14 never began: `cluster init` gave up after 2 s on a slow disk, though the server had told it to ask again. It now does.

The search leaves out what `hold` does not promise: a stop hook that is late to stop a primary, and a promotion that may not be killed and outlasts a dead `hold`'s lease. In the review's script for the latter, two led for
0.35 and 0.43 s, and before this work for 0.28 and 0.39 s.

To search further, run `go test ./verify/e2e -run Reigns -reigns.seeds 100 -timeout 1h`, as root.
