# Slow and sick servers

## The problem

Hardware usually fails by getting slow. The first election had fixed limits, and a follower with syncs of 700 ms, or a CPU quota, stopped the cluster for good. The second, at `254aa6c`, timed no
election and compared disks. But it judged a leader by a list of causes, and grew by a rule for each bad run. Every cause that was not on the list was an outage, with a healthy majority up and connected:

| fault, on real servers | at `254aa6c` | now |
|---|---|---|
| the leader loses 5% of its packets, under 6 MB/s of writes | it stays; with a fleet, shards are unled for 25 s | replaced; the longest write took 1.1 s. With a fleet, see [what is left](#what-is-left) |
| it loses only its large packets | it stays, and commits nothing | replaced; no write for 0.6 s |
| of five servers one is off, one's disk hangs, and the old leader restarts | no leader, for ever | 0.4 s |
| a follower's link flaps for six minutes; then the leader dies | no renewal for 11.4 s | 0.2 s |
| all servers are swapped behind a firewall mistake | 400 terms in 30 s, and no way back | no new term; the change waits, and is cancelled |
| every sync takes 300 ms; 2 s | 0.1 s; 0.1 s without a renewal | 0.2 s; 0.1 s |
| the leader dies, and one follower's syncs take 700 ms; 2 s | 1.9 s; 5.0 s | 1.3 s; 5.1 s |
| the leader falls silent, and followers run 40 ms in 100; 10 in 100 | a new leader after 0.2 s; 0.4 s | 0.2 s; 0.6 s |

Each figure on the right is one run on a busy machine. A healthy leader was also deposed ten times in 13 runs of `main-job.yaml` on four-core machines, for turns of 86 to 159 ms during a garbage collection.

## The rules

A leader is judged by two questions. **Is it there?** Its links pulse every 20 ms, and wait for no loop, so a long turn is not a death. **Is it getting anything done?** It gossips one figure: how long its
oldest work has waited for a majority, or its disk has finished nothing. Each server keeps one record of health for each other, and `election.Judge` decides from those alone.

1. **Back one server.** That is a leader or a candidate that we have not accused, or else the first in turn of those that a majority could elect. Our gossip gives it our pre-vote.
2. **Campaign when a majority backs us**, and stand for as long as they can still vote for us.
3. **Accuse the server that we back** if it is silent for 100 ms, resigns, or finishes nothing for 500 ms plus four times what the disks of the quickest majority need. The accused goes last in turn, everywhere.
4. **Double both limits at every second accusation.** A calm stretch halves them. An accusation is withdrawn if the leader keeps its term.

Time in which a server did not run is held against nobody, and a server that runs in slices says how long it is frozen. A leader without a majority steps down after a quarter of a second.

## Why an election ends

Suppose that a majority stays up and connected, with bounded delays, and that nothing commits. The one among them with the longest log could be elected, so each of them backs somebody, and every moment is
charged to the server that it backs. So accusations go on, and the limits come to exceed the delays. From then on only an ill server fails its turn, and each that does goes behind that one. It is soon first in turn
for all of the majority, and has time to be elected and to commit.

The argument assumes that an ill server cannot reorder the turns faster than the sound ones exchange gossip. It may accuse only while it sees a majority, and a candidate is held to whatever the turns do. The
rules of recovery are outside it: a restarted server still waits for a longer log that is present. The idea is that of Aguilera and others, who elect a leader by counting accusations.

**As it stands that argument is false.** An ill server with the longest log is electable sooner than a sound one, and [two such took turns](../bugs/sick-servers-take-turns.md). It needs [the bench](accusations.md#the-rules), which grows with the limits.
Some [runs of terms](../bugs/runs-of-terms.md) beside very slow disks remain.

## The choices

**The pre-vote is in gossip, and not Raft's.** The library's is dropped at each heartbeat, so followers could leave a leader that was heard and useless only by agreeing to ignore it first. Now an accuser goes on following,
and merely backs another. Nothing happens until a majority does, and no message is ever ignored. That removed desertion, pledges, the timed turns, and the hand-over of a slow leader.

**The disks still count.** With accusations alone, a cluster whose syncs all take 2 s would go through about six elections before the limit fitted, and renew nothing meanwhile. With the allowance it has none.

**No timeout is learnt from silences.** That is how a flapping follower came to wait 11 s. What a server learns by itself is now only rule 4, which a mended link undoes.

**A backlog is not idleness.** We first counted the age of the oldest entry that was not yet stored. A leader in a storm of grants was then accused, and its successor had the same work to do. Entries that are committed no
longer count, so long as the store keeps finishing some. The price is that a store which is steadily too slow is not a reason to change leaders.

**A reshape waits for its links.** Gossip lists whom each server hears. The joint phase is entered only when every newcomer has links to a majority of both sets, and a leader hands over only to such a server. We tried asking for a link with every running new voter, since a swap with one link missing leaves three servers that cannot bear the loss of their leader. Seed 42 of the simulator then had a reshape that never ended, though a majority was well. So the change goes on, and the status names the link and counts one of its ends as failed.
all the same, the next leader serves for longer before it tries, up to 8 s.

| | at `254aa6c` | now |
|---|---|---|
| lines of `election`, `peers` and `latency`, with what moved to `lifecycle` | 1,065 | 1,257 |
| of which the decision, which has no other inputs and has tests of its own | none | 376 |
| functions that answer yes or no | 27 | 21 |
| named constants | 8 | 9 |
| fields of gossip about elections and disks | 15 | 14 |
| kinds of Raft message that an election ignores | 4 | none |

So there are fewer rules, but more lines, and we had expected fewer of both.

## The search

`tenure-lab hostile` draws clusters of three to seven in which a bare majority is sound, perhaps slow, and the rest are ill for good; [the evidence](../proof/each-search.md#hostile-clusters) says how. The old rules failed in
173 of the first 1,500. A first long run of the new ones failed in 21 of its first 37,700. We traced ten of those, and the cures are among the wrong guesses below. Since then, 3 of the first 17,400 fail. In the two that we
traced, sick leaders followed each other, and writes waited 2.0 to 2.1 s where 2 s is allowed. That run was stopped early.

A whole run of 100,000 then had 10 failures, and two were holes in the argument. A needed voter's syncs took 2.3 s. Each leader took office just after it was accused, which withdrew the accusation, and was deposed
2.3 s later by the campaign already under way. So the limits never doubled, and no write succeeded for 39 s. An accusation now stands once a slow rival has campaigned. We first let any later term keep it standing, and two
of 35,000 seeds of the simulator then served too late after their turmoil. With the cure 8 of the 100,000 fail; we have not traced those.

Two other seeds showed the price of doubling. A run of crashes had brought a voter to five doublings, and it waited 3.2 s for the next dead leader. A closed connection is no sign that a limit was too short, so it no longer counts.

We then took out one rule at a time, and ran 800 clusters.

| without | the search |
|---|---|
| the turns; accusations for idleness; doubling; pulses; the running clock; a server's word on its slices | fails, each within 430 seeds |
| accusing a leader that resigns; a pause before a candidate stands a third time | passes 800. Each was added for a cluster that an earlier draw found, and has a unit test |
| holding to a candidate; the allowance for disks; withdrawing an accusation; sparing the only server that could lead | passes 800. A story or a unit test fails without each |

## Wrong guesses

- **That a limit should double only when the same server fails twice.** Five servers then needed five terms for each doubling.
- **That a calm stretch could be judged against the whole limit.** A quick disk behind a lossy link makes the allowance for disks come and go, so the limits were halved and the leader deposed, over and over.
- **That the allowance for disks could be counted in running time.** A throttled follower then waited 45 s for a leader whose state had hung. It is counted by the clock, and only the first 500 ms in running time.
- **That a leader which dies falls silent.** One that restarted at once was elected again each time. It is now accused for resigning. Then old gossip, arriving late, looked like a resignation, or like progress, so that is ignored.
- **That a leader could keep its own backoff for handing over.** The next leader was another that was leaving, and tried at once. Each failure doubled the limits, and soon the cluster served for 10 ms in every 16 s.
- **That a quick disk makes a quick voter.** Calls were given the time of the quickest majority, though one of those was behind a bad link, and were refused just before they committed.
- **That a dozen pauses were soon enough to learn from, and that only silences needed the running clock.** A leader stepped down at each freeze of the one follower that it had, and a frozen leader woke, took its followers for gone, and refused every write.
- **That the search replayed.** Its faults were drawn from the world's own source, so after any change of code a seed was another cluster, and every failure seemed to be cured. They now have a source of their own.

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

## A lossy follower

A lossy leader is replaced in 1 to 2.4 s under a fleet of 1,000, and no shard waits for it. But as a follower it went on relaying its nodes' writes, and 17,908 were given up in one run and 19,528 in another.
A node judges a session by heartbeats, which are relayed on a nearly empty lane and so get through. The lane of reads and writes was seconds behind, and `OUTCOME_UNKNOWN` suspects nobody.

In each run below the leader loses 5% of its packets to and from the other servers, under 1,000 nodes and 5,000 writes a second, on a machine that was busy with other work. Runs last 40 s, or 16 s where marked *.

| a node leaves a follower | the longest write in each run | |
|---|---|---|
| that the leader names as behind (three variants) | 1.9, 2.3, 2.3, 3.4, 4.9, 5.8, 6.4, 6.7 s | broke one of the 40 simulated squeezes, and changes the protocol |
| that keeps any call for 1 s | 2.7, 2.6 s | slow disks would send the whole fleet to the leader |
| that keeps a call, and then a probe, while another server sets no limit | 1.5 s | sent more to a cluster that was slow or silent everywhere |
| the same, but only if a later call has overtaken it | 2.9 s, given up, given up, given up\*, 2.0 s\* | once the round trip has grown no trial is held, so nothing overtakes |
| that keeps both while another session has no trial open, and nobody asks for a gap | 2.7\*, 1.8\*, 4.4 s\* | broke a squeeze: 1.51 times the calm rate of messages, where 1.5 is allowed |
| **the same, with no probe during its own trial** | **1.4, 1.4, 2.6 s** | kept; no write given up, and no squeeze broken |

The probe is what tells a stuck lane from a slow disk: it stands behind the writes, and waits for no commit itself. It does wait for the leader's store, as a review showed, and one hiccup of that would have sent every node's writes to the leader. So a second probe now goes by the other session, and only that must be answered. The figures above are from before that. We guessed that a narrow window would tell overload from loss, but the leader
counts a relayed call's whole age, so a stuck follower narrows the window too. Only the gap speaks of CPU alone. The write of 4.4 s had another cause: its node had suspected the next leader
for the last one's slowness, and would not probe it again for over 2 s. The last row also probes a suspected session as soon as it tells of a new term.

The run of 2.6 s misses the 2 s that we want. Its leader took 2.2 s to replace; we did not trace the rest of that write's wait. `lossy-leader.yaml` passed in its one run at a tenth of the size, with a longest wait of 0.8 s.
There only the loss of all large packets deposed the leader.

## What is left

- A write that waits for a lossy leader to be replaced, and is then relayed by it, can still take over 2 s.
- On a machine with far more runnable threads than cores, a healthy leader with one core was still sometimes replaced.
- Two sick servers that are tried in a row cost half a second each, and so does a third. [accusations.md](accusations.md) has since replaced rule 4 and the measure of idleness.
- A leader whose messages all come late by a steady amount is accused that much later.
- A server that has just restarted waits for a longer log that it can hear of, even if the link will not carry the entries.
- The network's delay is not in a call's limit, so with round trips near a second most relayed writes are refused.
- The links between real servers hang up after a second of silence, so servers that are frozen for longer, and never run at the same moment, elect only in the simulator.
