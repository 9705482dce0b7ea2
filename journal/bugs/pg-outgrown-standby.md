# pg-outgrown-standby: a standby paused for good when its primary had a higher limit

**Fixed.** Such a standby is restarted with the primary's limits.

**How it showed.** Found by a tester who had not written the code. `max_connections` was [lowered](pg-lower-setting.md) as the README says, and one standby still ran with the old figure. The primary was lost, that standby was promoted,
and nothing committed for as long as the tester watched, over 100 s. After a limit had been raised, a standby that had not been restarted went on acknowledging, and showed no new row.

**The cause.** A promotion writes the server's limits to the WAL. A standby that has less pauses its replay until it is restarted, and does not connect again if its primary restarts, as this one did to lower the limit.
We raised a standby's limits only when we started it, and looked for a pause only in a seal.

**The fix** (`isOutgrown` in `limits.go`). Twice a second a follower looks whether its replay is paused, and if so whether `pg_control` has a higher limit than the server runs with. A pause that somebody has asked for is left alone.

**What a tester then found.** A standby that had missed two limits going up and down again, one after the other, restarted for ever: `pg_control` has only the last record's limits, and each start replayed both records.
A start now keeps the limits that the last server was given, unless that was shut down (`earlierLimits`).

**The tests.** `TestAcceptancePostgresFollowsAPrimaryThatHasAHigherLimit` in `verify/e2e`, and `TestAStandbyKeepsItsRaisedLimitsUntilItIsShutDown` in `examples/postgres`.

**The cost.** One more query twice a second on each standby. The restart ends its readers' sessions. It then runs with the higher limit, so its own promotion may cost the others a restart too, until all their units have been restarted under a primary that has the lower.

It was suspected that `earlierLimits` keeps a raised limit for good. It does so only until the standby is shut down or promoted. With 100 lowered to 50, the standbys had 100 through four moves and a crash, each primary had 50, and all had 50 once the standbys' units had been restarted.
