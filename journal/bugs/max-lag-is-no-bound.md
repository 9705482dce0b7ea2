# max-lag-is-no-bound: a holder that is cut off writes beyond its bound

**Open.** The manual admitted it, and a model that read `699a9561` listed it.

**How it shows.** A holder that cannot reach the servers leads until its lease lapses. What it writes meanwhile is in no report, so a standby that is within the bound of the last one wins without it.

**Why the servers cannot cure it.** A holder that has died and one that is cut off send them the same, which is nothing. The standbys offer the same in both cases too. So any rule that waits in the second case also waits at every death, and the bound would allow no failover at all.

**What would cure it.** The holder could stop writing when it is a bound ahead of its last acknowledged report. That needs a way to throttle the database, which no hook has.

**What was narrowed.** The failsafe cannot stretch that time without limit. See [max-lag-is-believed-unmeasured](max-lag-is-believed-unmeasured.md).

**Test.** `TestAMaxLagBoundsWhatAHolderWroteWhileCutOff` in `internal/core/placement` is expected to fail.
