# one-decline-loses-writes: one failed position hook promoted a replica that was far behind

**Fixed.**

**How it showed.** The primary died while the position hook of the standby at 900 failed for 0.3 s. The standby at 5 was promoted after 0.2 s.

**Cause.** A decline was final for all but the last holder, though it may only mean that one query took over a second.

**Fix** (`Chooser.mayHaveStumbled`). If a standby with no failures declines in a vacancy's first canvass, there is another 0.4 s later. Position 900 is then promoted after 0.55 s. A failover pays that only if a live, fit standby declines.
Waiting 2 s, as for a releaser, would cover longer hiccups, but every failover beside a broken standby would pay it.

**Tests.** `TestAStandbyThatDeclinesIsAskedOnceMore`.

**Later.** A standby that declines is now asked for 5 s, and a hook that is only slow no longer declines. `TestAStandbyThatDeclinesCountsAsDownOnlyAfterSomeSeconds` and `TestAReplicaThatIsSlowToFindItsPositionIsWaitedFor` show it. See [the five rules](../leases/five-rules-of-choosing.md).
