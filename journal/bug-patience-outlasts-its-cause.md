# patience-outlasts-its-cause: limits that had doubled in an outage stayed doubled for minutes

**Partly fixed.** All links lost their large packets for a while, and were mended. Ten seconds later the leader lost power, and was waited for for 3 to 13 s, which is beyond a ttl.

**Cause.** One counter doubled both limits, so a failure to commit lengthened the timeout for silence. And each halving needed a calm of four times the doubled limit, so six doublings took four minutes to undo.

**Fix.** Each limit has its own counter, and the one on silence follows the other for two doublings at most. A calm stretch lasts 6 s at most, and the limit then falls at once to what the stretch needed (`election/backoff.go`).
The tests are `TestADeadLeaderIsReplacedInTimeJustAfterAnOutage` and `TestASickLeaderIsReplacedInTimeTenSecondsAfterAnOutage` in `verify/sim/hostile`.

**Cost.** Slowness that comes back only every 6 s or more is learnt again each time, by elections.

**Wrong guess.** That it was enough to cap the limit on silence. The dead leader was then accused in time, but every successor had been accused in the outage, and sat on the bench for a fifth of the other limit.

**What is left.** A leader that falls sick before a calm stretch has passed has the whole of the doubled limit. One that is starved of CPU just after a run of silences is never calm, and so keeps the timeout that spares it.
`TestASickLeaderIsReplacedInTimeJustAfterAnOutage` shows the first.

No cure was found for that. To the followers, a leader that cannot pass on a large entry looks just like one whose entry is still on its way over a narrow link, and a limit that never outgrew that would elect nobody there.
A calm stretch of one second was tried, and began runs of terms in 6 hostile clusters of 6,000.
