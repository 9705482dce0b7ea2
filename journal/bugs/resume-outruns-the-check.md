# resume-outruns-the-check: a pause that ends just after a quick restart does not prevent the failover

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** Run `lease pause`, restart the primary's database in 0.3 s, and run `lease resume`, as one script. The database has hooks with `--check`. The command returns at once, the release comes outside the pause, and the standby wins. It showed in 6 runs of 6 on idle cores, and in none of 10 with Redis's driver.

**Cause.** `awaitHolders` in `internal/cli/pause.go` waits only for shards that the leader already knows to be unled.

**A cure to try.** Have each paused holder confirm that it leads, by a check that began after the call.

**Test.** `TestAQuickRestartInAPauseCostsNoFailover` in `verify/e2e` is expected to fail.
