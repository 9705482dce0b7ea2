# census-elects-nobody: a sound majority was left waiting

**Fixed,** but for the race at the end. Nothing was lost in any of these. They were found by trying to break [runs in the log](../consensus/runs-in-the-log.md).

| How it showed | Cause | Fix |
|---|---|---|
| A voter was started once on an empty directory, and came back with its data after the leader had died. Not even `accept-risk` helped. `6f57596e` served unaided. Found by reading. | Its answer closed the census, which then left its seat vacant. | A census fills a vacant seat on the operator's word. Without that it cannot, since the next census might not ask that server. |
| Three of five that had never rebooted waited. `6f57596e` served. One run in 1,500 of `verify/sim/moves.go`. | A server died as a census asked it, so two seated runs answered in vain. The third had been down, and was not asked. | A census also asks the seated runs that it cannot hear. Until one answers it keeps its seat. |
| A server had its seat and still took no part. The simulator's usual search. | A census seated it before every majority had confirmed its disk, and then the last confirmer died. | It settles as a witnessed run does. Restarting its process had the same effect. |
| Two of three that had never rebooted waited. Another run in those 1,500. | The leader heard of a new run in the gossip that brought the census, and proposed a `SEAT` before it answered. A census counts nobody beside such an entry, and the third server died before the next. | A leader resigns as soon as it is asked. |

A fifth wait needed no census. Late gossip from before a reboot made the leader give a healthy server's seat back to its dead run, and another server was then lost. The simulator's slow runs found it.
A replica that was heard before a later one must now go on being heard for a while before it is seated.

**What is left.** A leader may still propose a `SEAT` while the question is on its way to it. The next census then needs every voter, so one that dies within that round trip is waited for.
So is one that dies while every process that has answered a census is restarted, since the answers are kept only in memory.

**What was rejected.** For the second, not opening a census while a seated server is only starting. That would have cured the seed, and left the same story beside a hung disk.

**What found nothing.** 1,400 random stories, with at least 0.3 s between their faults, were played on `6f57596e` and on the new rule. Three lost a write only on the old one, and none only on the new.
Two served only on the old one, and in both a majority of the disks were old.

**The simulator.** One seed in ten is now also played with servers that move in turn and whose originals run again. Of 150 such runs, 6 show a lost write or two leaders with `original-returns` planted, and 8 with `old-run-counts-until-applied`.

**Tests.** The later stories of `seats`, and `TestALeaderThatACensusAsksProposesNoSeat`. The model has the first two rules.
