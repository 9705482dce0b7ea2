# can-stop-approves-an-unled-shard: `can-stop` approved the only complete standby of a shard that had no primary

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** One standby had the last 900 writes. The holder died in a pause, or was revoked, or was silent while its lease ran. `node can-stop` said that the standby was safe to stop, and the laggard then led.

**Cause.** A shard counted as unled only if it had no lease, and then not for a node that a pause ruled out. But a lease or a pause only delays the choice that needs the standby.

**Fix.** It counts as unled also while its lease is revoked or its holder is silent, and whatever a pause says. [A drain still has the mistake](drain-approves-a-paused-shard.md) for a pause.

**Cost.** While a holder is silent, no standby of its shards may be stopped.

**Test.** `TestNoStandbyCanStopWhileItsShardHasNoPrimary` in `internal/core/placement`. The tester's script passes in all three ways.
