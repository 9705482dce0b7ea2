# sick-leaders-in-a-row: each of several sick leaders has to be tried, and that can take over 2 s

**Partly fixed.** Two or three sick leaders in a row took just over 2 s, and a server in a crash loop beside a slow voter used a run of terms.

**Cause.** The second accusation doubled the limit, and each follower counted from the last progress that it had itself seen, so a leader that limped was given twice the limit.

**Fix.** That of [sick-servers-take-turns](bug-sick-servers-take-turns.md). The twelve seeds of `tenure-lab hostile` that were known to fail now pass, and `TestSickLeadersInARowCostLittleTime` keeps six of them.
No cure was aimed at the two with a crash loop, 115319 and 129652, so their passing may be luck.

A voter that runs in slices was a third cause: it accused long after the rest, and meanwhile only the ill could come forward (seed 4808). It now watches for a quarter as long if the leader itself admits the wait.
Not to watch at all was a wrong guess: a needed voter that thawed then deposed the leader that had been waiting for it.
The shorter watch has a cost too. If such a voter's syncs take 70 ms or more, it can still depose that leader, and writes then wait 0.4 s where they waited 0.14. To lengthen the watch by what the limit allows for disks cured that in four seeds, and has not been searched.

**What is left.** Nobody can tell a sick server from a sound one until it has led for half a second. A joint configuration can have four or more, and four cost 2.1 to 2.2 s with syncs of 20 ms.
`TestFourSickLeadersInARowCostNoMoreThanThePromise` in `verify/sim/hostile` shows it.

A sound candidate is allowed the time of the quickest majority, which may count ill servers with quick disks. If it needs a voter with syncs of over a second it fails its turn, the limit doubles, and the ill then have long turns too. Two of 10,000
clusters with restarts or a sick zone break a rule so (seeds 21476 and 23416 of `tenure-lab hostile`), and such an outage has lasted for minutes. To leave the accused out of that majority was not built, since one hung disk would then make the limit endless.
