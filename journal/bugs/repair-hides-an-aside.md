# repair-hides-an-aside: a power cut during a repair leaves the cluster waiting for the voter that is being replaced

**Fixed.** Found by the search for power cuts in CI, which refused `c0310c9d` with one failed seed.

**How it showed.** Only the end of CI's output was kept, and it had the tally but not the failure. The lane took 164 s and not 120, which fits a wait of a minute in one of the last seeds.
The tally lacked six steps of a founding, so that seed had three founders that were set up by hand. That left seeds 50, 53, 54, 58 and 63.
Twelve whole searches had passed, so we played those five in a loop. Seed 54 failed once in 170 plays: all three servers were up, and nobody led. We cannot prove that CI's failure was this one.

**Cause.** s3 had been rolled back, and had set its data aside. The others do not wait for such a voter, if the spare in its place says so, or if their log has vacated its seat.
A repair began while s2 was rebooting, so before the seat could be vacated. The spare joined as a learner, and from then on its word was ignored. s1 lost power before it had the vacancy, and waited for the old s3 for good.

**Fix.** That word also counts from a server of our own configuration, if it knows of no later one. It keeps the old data until the repair has ended.
Holding the repair back until the vacancy is committed would not do: a voter that lags can learn of the newcomer without that entry.
The search now prints its failures last. The simulator had taken such a voter for one that had vanished, and accepted the risk; it no longer does.

**Test.** `TestAPowerCutInARepairWaitsForNoDataThatIsSetAside` in `internal/core/replica` fails without the fix.
