# max-lag-is-believed-unmeasured: a standby far behind won, because the reports had stopped unnoticed

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** Questions about an ailing standby crowded out the holder's, every second. An election began the count of missed reports again. A holder that sponsors kept through an outage of 40 s was not counted at all.

**Cause.** A bound was believed unless one leader had counted fifteen misses of a holder that it heard.

**Fix.** A node's queue has each shard once, and drops nothing. The count of misses is logged. A silent holder misses while promises keep its lease beyond its ttl, and one that was last heard promoting misses like any other. After an outage of 10 s, or of unknown length, a sponsored lease is unmeasured until its next reading.

**Tried, and wrong.** To have every server note the age of the last reading needs idle readings in the log, and a restart forgets them. To call a holder unmeasured after three misses would stop the ordinary failover of a database that hangs.

**Cost.** Up to fourteen entries for each spell of misses. A sponsored holder that died early in a long outage is waited for, though it wrote nothing. A holder that is cut off still writes on for a ttl, which is max-lag-is-no-bound.

**Test.** `TestQuestionsAboutAStandbyCrowdOutNoneForAHolder`, `TestElectionsDoNotForgetMissedReports`, `TestAHolderThatFallsMuteAfterItsPromotionIsUnmeasured`, `TestAHolderThatSponsorsKeptThroughAnOutageIsUnmeasured` in `internal/core/placement`.
