# positions-run-out-of-time: a laggard can win if a sound replica's position is not read in time

**Open.** It is what is left of [close-omits-last-positions](bug-close-omits-last-positions.md) and [queued-position-passes-for-hung](bug-queued-position-passes-for-hung.md), and was found by the models that fixed those.

| case | why it stays | what to do |
|---|---|---|
| the context of Go's `Close` is too short for the readings, so the rest are released with none | the caller has asked for that end. To let those leases run out would tell the cluster no more | give it the time that all readings take, and 2 s more |
| a pool lets the same shards overtake one reading again and again for 15 s, so the replica declines | that looks just like a hung reading beside shards that are read every second, which must not be waited for without end | use a pool that serves in order |
| 1,024 of a Python node's readings hang, so its sound shards have no thread, and are declined too | a thread that has hung cannot be taken back | give each query a time limit |

A `max_lag` bounds the loss in each case.

**The tests.** `TestCloseReleasesNoShardWithoutItsLastPosition` and `TestAPositionThatIsOvertakenAgainAndAgainIsNotTakenToHaveHung` in `client` are expected to fail. The third case has no such test.
