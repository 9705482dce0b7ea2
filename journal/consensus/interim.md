# Renewing before the first commit

**A new leader renews leases before it has committed anything, for every node of which its log has no warning. A leader commits a
warning before it suspects a node or expires its leases.** The argument is at the top of `internal/core/lease/interim.go`.

## The problem

A leader takes office when it has committed an entry of its own, and that needs a majority to have its whole log. If one of them is slow, on a thin link or just
restarted, that takes as long as catching up does. In `slow-follower-leader-lost.yaml` it took 14 s, and 119,849 of 120,000 leases lapsed
([slow-servers](slow-servers.md#at-full-size)). Larger buffers only moved the limit.

The obvious cure is to renew whatever the leader's own log has no word against. It gives two holders. A proposes an expiry that reaches nobody. B is elected, renews, and
dies. A is elected again, and commits the expiry.

## The options

**Bound how far a voter may lag,** by giving writes less credit. We did not build it. It can bound only a voter that is there: one that has been down for ten seconds is 60 MB
behind unless nobody wrote meanwhile. And a follower on a link of 10 Mbit/s would hold everybody to a sixth of their writes, for the sake of an election that may never come.

**Make the first commit cheap.** It cannot be, since Raft's log has no holes. A second log for leases would be small, but a write's token is checked in the order of the one log.

**Make the late expiry harmless.** This was the design that we started from, and it is safe in a model. It has four parts: the leader reads its log; the holder ignores such an answer for a
lease that has lapsed; an expiry is proposed only after a confirmed round that began after the deadline; and a suspicion counts a whole ttl, except at its proposer. We did not build it.
It puts a new safety rule in every client, so a node that speaks JSON would have to say that it keeps it. A lease that lapsed during the election, which with a slow disk takes 2 s, would stay
lapsed until the first commit. And the loss of a rack and then the leader would cost two heartbeats more.

**Make the late expiry visible.** This was chosen. What cannot be seen is an uncommitted entry, so a leader first commits that it may write one. That is a two-phase commit, and it makes the
obvious cure right. Holders keep no new rule, lapsed leases may resume, and suspicions and expiries mean what they did.

Its price is one more commit before a suspicion, which is a ttl before the expiry and so delays nothing. An expiry waits for one more only if its node was not suspected: it is alive and has stopped renewing one lease,
its ttl is under two heartbeats, or the log is slow. A warning holds up no renewal of a leader in office.

We first thought that a suspicion could serve as the warning. But a live node that lets one lease go would then have all its renewals wait for three commits.

## The rest of it

- The library holds back ReadIndex until the first commit, so the leader *polls* with heartbeats of its own. It needs the majorities that a commit would, and vouches for no disk.
- Only success is answered. The state may be behind what the caller knows, so no token is called stale, and the answer has no sum of tokens.
- A command that the leader does not know stops all such renewals while it is unapplied, and a test lists every command. It caught the operator's revocation within minutes.

## What went wrong on the way

| what we saw | why | now |
|---|---|---|
| 204 leases of 12,000 lapsed, and renewals took 1.7 s, though the leader answered each at once | reads and writes timed out with `NO_QUORUM`. Nodes then doubted both sessions, and sent a heartbeat only when one owed nothing | after half a second other calls are refused at once, as `OVERLOADED`. None lapsed, and the longest renewal took 0.2 s |
| the audit found a revision that went backwards | the answer had that of the applied state | it has none |
| two servers that needed the same laggard would depose each other | a leader was judged by the time since its election | it is judged by the time since a voter last got further |
| an election took 0.55 s | in the story that reproduces it, the dead leader's entries go on arriving over the thin link, as signs of life | an envelope that gossip has overtaken is none |
| 8 MB took 10.7 s to cross a simulated link of 2 MB/s | a restarted server was sent the same 512 KB with each round of gossip | it is sent again after half a second |
| with syncs of a second, a read took 2.8 s | it waited for the leader's disk for as long as a write may | it is refused once it has waited for one write's acknowledgement, or 1.5 s |

## How it is checked

`verify/models` searches every interleaving of a model with one lease, up to three terms and four entries: 1.5 million states with three servers and every command, and 1.8 million from a joint
configuration whose majorities need not meet. Each of nine parts of the rule, left out, gives two holders, and `go test -v ./verify/models` tells the stories. It cannot show one thing on which the
argument rests, that a leader takes no hint of a commit, since that needs five servers.

The real code has a story and a planted bug for each part that is new. In 500 seeds of the simulator, 1,939 heartbeats were answered in an interim. A first fault that lost entries at random times did not find
the obvious cure's bug in 3,000 seeds. One that aims at the leader's step against a node found it at seed 1,613.

## The window and the memtable

We expected to take back the 24 MB window and the 64 MB memtable, and did (`1bc2f20`). **That was wrong.** Leases now survive without them, but a disk whose syncs take a second then moves about 1 MB/s. No shard
can change hands until it has caught up. Each row is one run, with a tenth of the fleet and a little more than all of its bytes, on three cores. The limit on the first workload is 12 s, and on the second 10 s.

| in flight | memtable | slow follower, leader lost: longest unled | leases lost | memory | every sync 1 s: longest unled |
|---|---|---|---|---|---|
| 2 MB | 8 MB | 20.8 s | 0 | 344 MB | 26.3 s, and 20 leases lost |
| 24 MB | 8 MB | 19.4 s | 5,149, as the vote waited 8 s behind entries | 356 MB | |
| **24 MB** | **32 MB** | 12.0 s, just within | 0 | 459 MB | |
| 24 MB | 64 MB | 10.3 s | 0 | 615 MB | 7.7 s |

The window had been blamed for writes' waits in `storm-many-shards.yaml`. Side by side, the longest was 3.2 and 3.6 s with 2 and 8 MB, and 4.5 and 3.1 s with 24 and 64. All four runs were void, since the lab was short of cores, so
that shows only that the waits have another cause too. We did not run `narrow-links.yaml` again. The window stays, and the memtable is halved. A log in plain files would need no memtable, and one sync for any batch.

## At full size

On one machine of 32 cores, one run each.

| workload | verdict | leases lost | renewals' p99.9 | longest wait | longest unled | memory |
|---|---|---|---|---|---|---|
| `slow-follower-leader-lost` | pass | 0 | 2,124 ms | 6.4 s | 10.2 s | 832 MB |
| `slow-syncs` | pass | 0 | 101 ms | 6.1 s | 7.0 s | 630 MB |
| `throttled-leader-lost` | pass | 0 | 458 ms | 0.7 s | 0.6 s | 838 MB |
| `lagging-voter-leader-lost`, while queued entries were still signs of life | **fail**: the limit is 500 ms | 0 | 547 ms | 0.6 s | 0.03 s | 691 MB |

Since that was mended, the last has been run only at a tenth of the size, once in each style. It passed, with a p99.9 of 151 ms when heartbeats keep all leases and 234 ms by name.

## What is left

- Nothing else is served in the interim, so a shard that falls vacant stays so. A dead node's ttl is counted from when the leader takes office, unless it was suspected before.
- A node that has a warning, or a registration that the new leader has not applied, waits as all did before. So does a renewal that names a grant which it has not applied.
- The election itself still needs one sync of the slow voter, behind those that it has begun. A lease that is shorter than that lapses, and then resumes.
