# snapshot-never-arrives: on slow disks, after one read error, or from a sick follower

**Fixed.** A fetcher's limits double when they prove too short, it leaves a slow source for a quicker, and a source forgets a failure that may pass. Found by a reviewer of `e249da6`.

| how it showed | the cause | the fix |
|---|---|---|
| with syncs of 400 ms a newcomer had no byte after 80 s | a checkpoint took over 5 s, so the fetcher went on to the next source, and on its return the first began again. A file that takes over 2 s to verify did the same | each of the two limits doubles whenever it ends a source's turn, up to 16 times its length. A request waits at the source for as long as its fetcher does |
| one `EIO` at the only source stopped a download, and the cluster, for good | the source remembered the error as a verdict, and being asked kept the checkpoint alive | only a pass or corruption is remembered, and a checkpoint is kept only by yielding chunks |
| a needed voter fetched from a follower at 10 Mbit/s, with the leader idle | any source was kept while 256 KB came in 2 s | one that sends under 10 MB/s, with over 10 s to go, is left for one that is untried or was quick enough to halve the wait. The time between such judgements doubles with each switch |

`snapshot/choice.go` has the rules. The first version doubled both limits together, so a silent source made the fetcher wait twice as long for a stalled one, which `TestSourcesThatAreGoneBehindSilentOrStalledArePassedOver` refused.

**The tests** are `TestSourcesThatAreAllSlowStillGiveASnapshot`, `TestAReadThatFailsOnceAtTheOnlySourceIsTriedAgain`, `TestACheckpointThatCannotBeReadIsNotKeptByBeingAskedFor` and `TestASlowSourceIsLeftForAQuickerOne`.

**What it cost.** If the slow link is the fetcher's own, it tries each source once and loses what the others had sent: 2 s, then 4, and so on. After several slow sources a frozen one is waited for up to half a minute.
