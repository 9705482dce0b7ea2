# Slow servers

## The problem

Hardware usually fails by getting slow, and slowness stopped the cluster for good in three ways.

| real servers | at ad15999 | why |
|---|---|---|
| one follower's syncs take 700 ms, and the leader dies | no election ever ended | a candidate gave up after at most 600 ms |
| every sync takes 300 ms | term 2 to 73, and no renewal | a write that misses a sync waits 600 ms, over the 500 that meant "stalled", and each successor was as slow |
| followers run 40 ms in 100 | a dead leader was never replaced | every late tick put the campaign off |

Each was a fixed number that had been right for the run that prompted it. The simulator's syncs never passed 20 ms.

## Elections

**Doubling the wait without limit** is the textbook answer. We worked it through and did not build it. With 700 ms syncs the failed attempts alone take 3 s, and each queues
more syncs. And after a spell of lost messages the wait stays long just when the network has healed.

**Not timing elections** was chosen. No clock can tell a slow election from a lost one, but the servers know which it is. Gossip says who has voted for whom, synced or not.
A candidate stands while a majority may still vote for it, and repeats its request. Its voters hold to it as they would to a leader. One timer is left, and it measures silence.
That removed the backoff, the rule for rivals, the "pace" and the library's own quorum check.

## Giving way

A leader or candidate is passed over when it has waited half a second (a candidate, one timeout) *and* a majority without it is four times quicker. Equal disks can differ by two.
The comparison is lopsided on purpose. A server is accused only by a wait that it has watched, and its rivals are credited with their worst: the present wait, the last sync, or the
median of nine. With the same figure on both sides, servers under a CPU quota took each other's freezes for slow disks, and one simulated cluster changed leader a hundred times.

## Silence

A late tick now counts for a quarter of a timeout, so a throttled follower gets there in a few slices. The timeout still stretches at once over a hiccup, to 500 ms. Beyond that
each silence adds a sixth, without limit. Learning a long silence at once would make the failover after any partition slow.

## Results

The scripts that showed the faults, on a busy 32-core machine, one run each, at cdf1e9e:

| | longest time without a renewal |
|---|---|
| every sync 300 ms; 2 s | 0.1 s; 0.1 s |
| the leader dies, and one follower's syncs take 700 ms; 2 s | 1.9 s; 5.0 s |
| the leader falls silent, and followers run 40 ms in 100; 10 in 100 | a new leader after 0.2 s; 0.4 s |

On healthy servers the story `election_after_a_crash` is unchanged: 20 ms after a closed connection, and 115 ms after a silence.

## What the search found in the new rules

The design passed those scripts at the first try, and was wrong in all of these ways. Most showed in fewer than one seed in 10,000. A hostile reviewer found several of the same, and the last two.

- **Two rivals took a slow voter from each other**, for ever, when they could not hear each other. A voter now holds to its candidate.
- **Pre-votes that never arrived together.** Each retry forgot those that had come, and servers in slices answer at different times.
- **Everybody stood at once** when the latency was longer than a turn. A pre-candidate now gives way to a better one.
- **One follower deserted alone**, because it could see a quick server that the others could not. That only cost the leader its majority. They now leave together or not at all.
- **Writes were refused just before they committed.** With syncs of 2 s no write was ever confirmed. We first let the limit follow the learnt timeout, and then flapping partitions delayed
  refusals past 2 s. It now follows what is usual for the leader's majority: the median sync, or twelve pauses in a row.
- **A slow newcomer never kept up**, and then, once it was allowed more lag, seemed to keep up while it was stuck. Its probation now grows with its allowance.
- **A timeout that never grew**, because two servers' silences overlapped and each was taken for a repeat of the other.
- **A hung disk counted as quick**, since its median covers only the syncs that end.
- **A server in a crash loop kept a leader in office**, because each of its restarts began the leader's wait for a majority again. It also kept candidates from waiting for a slower voter.

## A second search

The reviewer then drew 1,500 clusters in which each server of a majority is slow in its own way, and the minority does anything. That found more.

- **A candidate waited for a hung disk's vote**, and its other voter held to it, while a healthy majority could have elected a third server. That one refused the candidate, so it was not counted among the
  quicker ones. It now is. A server that would give up for this reason also goes last in turn: in one seed of 100,000 it came first, and gave up, 177 times.
- **Hung disks granted pre-votes**, with which a shorter log raised the term 680 times. A stuck log now promises nothing.
- **A server in a crash loop won every pre-vote**, since it had the only quick disk. After two restarts it is passed over for a minute, if the others can do without it. We first used the half second
  for which a restart is excused. But that was over before the others had stored their last vote. We then passed it over in silence, and three seeds in 100,000 stopped: a voter ignored it while another, which
  saw things differently, deferred to it. Gossip now says whom a server refuses, for this reason as for the others.
- **A server between two slices was taken for gone**, so the limit on a call fell to 2 s just when a write needed longer.

## At full size

The scripts have no load. With the brief's fleet, `slow-follower-leader-lost.yaml` lost nearly every lease. The election took 2 s, but the new leader's first entry took 14 s more to commit, and it renews nothing before that.
Entries count as in flight until they are synced, and 2 MB might be, so a follower with syncs of a second had fallen far behind the fleet's 6 MB/s. Each row below is one run.

| in flight | the log's memtable | slow follower, leader lost | every sync 1 s |
|---|---|---|---|
| 2 MB | 8 MB | 119,849 leases lost | 21 lost |
| 24 MB | 8 MB | 119,871 lost. The election now took 10 s, as the vote waited behind the entries | |
| **24 MB** | **64 MB** | none lost; the longest renewal 6.4 s | none lost, with 100 MB of state; not yet run at full size |

Our first guess, that the window alone was to blame, only moved the queue: each new memtable costs several syncs in a row. Both workloads still fail their limit on waits, since some writes are given up after 10 s.

The price, in one run each at `8166764`: `main-job.yaml` took 1,019 MB and 5.1 cores, where it had taken about 670 and 4.6, with a p99.9 of 94 ms (59 to 91 before). `narrow-links.yaml` lost no lease, but failed with
a write that waited 2.9 s. It was not run on that machine without the change. We would rather pay that than lose every lease.

Larger sizes only move the limit. A follower that is slower still, or already far behind, holds up the next leader in the same way. The cure is a leader that may renew before its first commit, [which it now does](interim.md).

## Repairs

A repair whose newcomer had gone waited for ever, and so did every later one. Nobody has asked for a repair, so nobody will cancel it. It now lets go of a newcomer that is silent
for 5 s, or that keeps a ready one waiting for a minute. The search found the sibling in an operator's change: a voter is swapped for the spare at its address, and then comes back.

## What is left

Of the second search's 1,500 clusters, 3 still elect nobody, 6 serve but keep electing, and 3 refuse over half their writes. All but one have a server in a crash loop beside a throttled one. In the one that we
traced, each restart was taken for the cause of the majority's silence, so the timeout never grew to fit the throttled server.

The network's delay is not in a call's limit, so with round trips near a second most relayed writes are refused. A leader that loses most of its messages, and still hears a majority,
stays. A voter that is both slow and throttled can still be taken from one rival by another, if its view makes the first look outclassed. The links between real servers hang up after a second of silence, so servers that are frozen for longer, and never run at the same moment, elect only in the simulator.
