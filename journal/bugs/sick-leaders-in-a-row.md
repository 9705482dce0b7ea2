# sick-leaders-in-a-row: each of several sick leaders has to be tried, and that can take over 2 s

**Partly fixed.** Two or three sick leaders in a row took just over 2 s, and a server in a crash loop beside a slow voter used a run of terms. Found by a reviewer of `e249da6`.

**Cause.** The second accusation doubled the limit, and each follower counted from the last progress that it had itself seen, so a leader that limped was given twice the limit.

**Fix.** That of [sick-servers-take-turns](sick-servers-take-turns.md). The twelve seeds of `tenure-lab hostile` that were known to fail now pass, and `TestSickLeadersInARowCostLittleTime` keeps six of them.
No cure was aimed at the two with a crash loop, 115319 and 129652, so their passing may be luck.

A voter that runs in slices was a third cause: it accused long after the rest, and meanwhile only the ill could come forward (seed 4808). It now watches for a quarter as long if the leader itself admits the wait.
Not to watch at all was a wrong guess: a needed voter that thawed then deposed the leader that had been waiting for it.
The shorter watch did the same if that voter's syncs took 70 ms or more, which a reviewer found. It now allows for the disks (`TestAVoterThatThawsLeavesTheLeaderThatWaitedForIt`).

Servers whose links lose large packets are now known by [probes](large-writes-never-reach-the-leader.md), within a second, and come last among those that have not been tried (`TestFourSickLeadersInARowCostNoMoreThanThePromise`).
Nor do their quick disks count in what a sound candidate is allowed. It used to fail its turn if it needed a voter with syncs of over a second, the limit doubled, and the ill then had long turns too, for minutes (seeds 21476, 23416, 2016196 and 2018244).

Such a server could still be elected first, since its log is the longest and it is the first to be electable. That cost 2.2 s in 2 of 16 seeds of that test, which had only six. It now waits with the accused for others to come forward (`TestAServerThatLosesLargePacketsWaitsForOthersToComeForward`).

**What is left.** With any other illness, nobody can tell a sick server from a sound one until it has led for half a second. A joint configuration can have four or more, and four cost 2.1 to 2.2 s with syncs of 20 ms.
`TestFourLeadersThatLoseOnlyTheirEntriesCostNoMoreThanThePromise` in `verify/sim/hostile` shows it.

Two leaders on links that lose 60% took 2.09 s in about one seed of 7,000 (`TestTwoLossyLeadersInARowCostNoMoreThanThePromise`). The first limps for 0.7 to 1.1 s. The second has its log, and its votes take another second to get through.

The second was chosen for its lower id, though a sound server was electable too. Now a server that has dropped out of touch twice in 2 s is treated like one that loses large packets, provided that a majority has not (`election/lapses.go`).
It waits for others to come forward, and comes after its equals. The test is `TestAServerThatKeepsDroppingOutOfTouchComesAfterItsEquals`, and the planted bug is `flapping-server-comes-first`.

The troubles of four seeds that had failed (1036, 4000036, 4003420 and 4009072) were each played in 1,000 worlds:

| | over 2 s, of 4,000 | without a write at p90 | at p99 |
|---|---|---|---|
| before | 66 | 0.91 to 1.60 s | 1.80 to 2.09 s |
| after | 5 | 0.70 to 0.75 s | 1.46 to 1.70 s |

So this is rarer and not cured; those five were not traced. Over the first 5,000 seeds, the worst zoned cluster went from 2.09 to 1.72 s, and the worst rebooted one from 1.18 to 1.61 s.
Each server judges lapses by itself, so two can back different servers until one is accused.

**A shorter trial failed.** A leader that had yet to take office was allowed the greater of its patience, and half of that plus the disks' time, and not their sum. Nine seeds of the four that lose their entries had taken 2.06 to 2.08 s.
Four then took 1.81 to 1.86 s, and five 2.37 to 2.38 s. The worse ones were not traced. To overlap the votes' syncs [failed too](election-outlasts-a-lease.md).

Three of seven take 2.29 s if the first is [allowed for a large write](large-write-on-thin-links.md).
