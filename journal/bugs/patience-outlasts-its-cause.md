# patience-outlasts-its-cause: limits that had doubled in an outage stayed doubled for minutes

**Partly fixed.** All links lost their large packets for a while, and were mended. Ten seconds later the leader lost power, and was waited for for 3 to 13 s, which is beyond a ttl. Found by a reviewer of `e249da6`.

**Cause.** One counter doubled both limits, so a failure to commit lengthened the timeout for silence. And each halving needed a calm of four times the doubled limit, so six doublings took four minutes to undo.

**Fix.** Each limit has its own counter, and the one on silence follows the other for two doublings at most. A calm stretch lasts 6 s at most, and the limit then falls at once to what the stretch needed (`election/backoff.go`).
The tests are `TestADeadLeaderIsReplacedInTimeJustAfterAnOutage` and `TestASickLeaderIsReplacedInTimeTenSecondsAfterAnOutage` in `verify/sim/hostile`.

**Cost.** Slowness that comes back only every 6 s or more is learnt again each time, by elections.

**Wrong guess.** That it was enough to cap the limit on silence. The dead leader was then accused in time, but every successor had been accused in the outage, and sat on the bench for a fifth of the other limit.

**The second fix.** A leader that was starved of CPU just after a run of pauses was never calm, so it kept the limits that spared it, for good. The check of the promises found that. Doubling is for delays that nobody can explain, so a leader in office
now gets none if it is plainly to blame: its own silence or disk exceeds the plain limit, or [probes](large-writes-never-reach-the-leader.md) show that its links lose large packets and another's do not (`View.toBlame`).
The tests are `TestAStarvedLeaderIsReplacedJustAfterARunOfPauses` and `TestASickLeaderIsReplacedInTimeJustAfterAnOutage`. On real servers that was not enough: the leader was excused as saturated, or was back and forgiven before its successors had left the bench (`TestALeaderThatIsPlainlyToBlameIsReplacedAsIfNothingHadDoubled`). The cost is that a leader's pauses of over half a second are no longer learnt, unless a majority has them too.

**The third fix.** Where probes showed the outage's cause, they also show its end. Accusations of servers whose links lost large packets are now forgotten as soon as a leader is in office and no server is choked (`backoff.widen`).
The others stay, so the argument for an election's end stands. `TestALeaderThatLosesOnlyItsEntriesIsReplacedInTimeJustAfterAnOutage` failed without that. Links that turn narrow again are learnt again, by elections.

**What is left.** If the outage's cause showed nowhere either, a leader that fails before a calm stretch has passed has the whole of the doubled limit. A link that passes probes and loses entries is such a cause.
`TestALeaderThatLosesOnlyItsEntriesIsReplacedInTimeAfterAllHaveLostThem` shows it.

No cure was found for that. To the followers, such a leader looks just like one whose entry is still on its way over a narrow link, and a limit that never outgrew that would elect nobody there.
A calm stretch of one second was tried, and began runs of terms in 6 hostile clusters of 6,000.

One read of the log that takes seconds is another such reason, if a follower that is needed waits for it. Seed 3244 of the simulator met that by a mistake of its own: its slow reads, unlike its late envelopes, outlasted the moment at which
it calls the servers healed. They now end then.
