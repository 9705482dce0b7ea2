# What a restarted server may have forgotten

This has been replaced by [runs in the log](runs-in-the-log.md). What is left of it guards an accepted risk.

## The problem

[restarts.md](restarts.md) looks for evidence against a disk, and the evidence is saved twice a second. So a disk can forget a write that is newer than any
record of it. With three real servers: one lags, a grant commits on the other two, one of those is rolled back by 300 ms, and all restart. Nobody can contradict the
disk, the laggard is first in turn, and it wins with the forgetful server's vote. The old leader is there, holds the grant, and has it overwritten. Two nodes then
had one shard under one token, with `--restart=strict` too.

The simulator had passed 100,000 seeds because it rolled a disk back only when a saved record could contradict it. It tested our detector, and not our promise. With
rollbacks at any moment, 12 of the first 10,000 seeds lost a committed entry or had two leaders in a term.

The missing rule: *the absence of evidence is not trust*. Finding nothing against a disk lets it take part, and says nothing of what it has acknowledged.

## The options

1. **Save the evidence sooner.** Any interval leaves a window, and a sync for every acknowledgement doubles the cost of a write.
2. **Quarantine a server whose log is shorter than another's.** After an honest power cut most are.
3. **Count a restarted server's vote for less**, at the candidate: a majority and one more, unless a majority has not restarted. The argument is the neatest, and it
   covers votes in flight. But a bare majority must come back by default, so it needs a fallback that is option 4 anyway.
4. **Vote as if it had acknowledged whatever the others hold**, until it has caught up with a leader. Chosen. Whatever it did acknowledge, a majority
   did, so if any of that majority is present its log sets the bar. Terms go the same way: it enters the latest that it hears of, and casts no new vote in that one.
5. **Copy the best log before voting**, as Viewstamped Replication does. In general that is unsafe with this library. A leader's heartbeat commits by index alone, up to what the
   follower has acknowledged, so a follower that swapped its tail for another server's could apply the wrong entries. And a laggard might need 2 GB first.

Only 4 was built, and then a corner of 5.

## When the best log cannot win

An honest majority must serve, so nobody can wait for ever for a server whose disk has hung or that reaches too few others. Our first answer was that such a server counts as
away. A hostile reviewer broke that in minutes: one sync of 800 ms on the server with the only copy, which is ordinary after a power cut, and the write was gone. The
simulator had excused it, because we had written the same assumption into its excuse.

So a server that cannot be elected now passes its log on, in the one case in which 5 is plainly safe: the receiver's log is a prefix of its own. That is an append that came late.
Later we dropped the condition. A server in a crash loop always thought that it could be elected, and kept the others waiting. Any server now passes its log to a restarted one that has no leader.
Nothing is overwritten and nothing is acknowledged. It is given up on only if it cannot do that either, and even then the restarted server votes for no
log that lacks an entry which it has applied. The same reviewer had come back with a forgetful server whose log was no prefix.

## What went wrong on the way

- **The bar kept rising.** A leader with a hung disk goes on proposing, and a restarted follower could never reach the end of its log, and so never voted for a successor. Nothing that is
  created after a start can have been acknowledged before it, so the bar now stops half a second after a server is first heard.
- **Deserting the server that was waited for.** A follower left a slow leader, and then could vote for nobody else. It first catches up with it.
- **A heartbeat's commit index.** A disk can be rolled back to a tail that was later replaced. The leader's heartbeat would then commit the old entries. A recovering server
  ignores that index, and the leader's evidence names a term as well as an index.
- **A new term hid a lost one.** The first gossip raised a restarted server's term, and a second server's record against its disk then no longer looked like one. Records are now compared with what is synced.

## An excuse is a check too

An excused run proves nothing from then on, so a reviewer counted how often the excuse was given, in 2,500 seeds that all drew rollbacks. It was given in 68, and one of those
came to harm. It was too wide in three ways. It asked for a holder of the very last entry that the disk had lost, though a server with some of them should also be waited for.
It counted entries that no other server had ever held. And it overlooked a server with a saved record against the disk, which the old test had relied on. Without these it is
given in 10. With `longer-log-not-awaited` planted, the wide excuse had covered one of the ten failures in 500 seeds.

The old test had also required a contradicted disk to give up its id, and that had been lost. With the requirement back, `evidence-ignored` fails 45 of those 500 seeds, and not 5.

## What remains

A rollback while every other holder is away. [The guarantees](../../docs/guarantees.md) say so, and `verify/sim/world/rollback.go` decides from the true state of the world
whether it has happened. In one search of 100,000 seeds, 29,000 disks were rolled back, and 20 runs came to harm in that way. A strict server is excused nothing for one disk.
Two rolled-back disks of five can vouch for each other if the third holder is away, strict or not.

A healthy election is not slowed: the rule is off once a server has caught up, about 50 ms after it finds a leader.
