# suspicion-has-one-threshold: a brief suspicion stops a covered holder, and a slow log delays a true one

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** A firewall that drops only what nodes send to the servers stopped four to six of nine covered shards. So did freezing two followers of five, and the others 0.75 s later, for 5 to 11 of 240. And with syncs of 400 ms under steady writes, a holder that was cut off failed over after 22 s, against 12 s without the failsafe.

**Cause.** The leader asks for a retraction as soon as it suspects a holder (`sponsors/rosters.go`). The sponsor raises its fence at once, and only a renewal gets the holder past it. While the log is slow, `lease/sweep.go` puts the suspicion off until the deadline, when the holder already leans on promises.

**A cure to try.** Delay the roster by a second or two, and send it only to a sponsor that has been heard since the suspicion. Suspect a sponsored holder earlier on a slow log.

**Test.** `TestAHolderOutlastsServersThatAreDeaf` in `verify/sim/outages` and `TestAFailoverTakesNoLongerOnASlowLog` in `verify/sim/outages` are expected to fail.
