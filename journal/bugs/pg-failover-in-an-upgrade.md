# pg-failover-in-an-upgrade: a standby of an earlier version does not follow one that was upgraded and then promoted

**Ended with [the example](../databases/postgres.md).** What follows was written before that.

**Open.** Found by a tester who had not written the code, with the real programs of `ea29f3c` and `e249da6`. No row is lost.

**How it showed.** One standby had been upgraded, and the primary was killed while the other was half a second behind. The upgraded one was promoted. Nothing committed until the lost machine had returned.

**Cause.** A new standby follows an old primary, but not the reverse. One of `ea29f3c` takes a primary that waits for `ANY 2` to have been started by hand. One of `e249da6` is kept out by the gate.
That code is in the old programs, and the new primary's settings are what its safety rests on.

**Tried**, once from each version.

| | |
|---|---|
| drain the upgraded standby | no help: it was promoted all the same, and nothing committed in 25 s |
| upgrade the other standby when it has happened | commits resumed, and no row was lost. The changelog now says to do this |

**Test.** `TestAStandbyThatHasYetToBeUpgradedFollowsAPrimaryThatHasBeen` in `examples/postgres` is expected to fail. It holds the present setting against the rule of `ea29f3c`, and runs no old program.
