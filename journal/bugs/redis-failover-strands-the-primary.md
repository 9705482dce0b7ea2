# redis-failover-strands-the-primary: after Redis's own FAILOVER, the former primary never followed again

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** `FAILOVER` made the primary a replica of a standby at which it could not log in. The shard failed over, and that server refused `REPLICAOF` from then on.

**Cause.** A demotion left alone whatever said that it was a replica. This one was still in its failover, whose end could even have made it a master again.

**The fix.** A demotion first sends `FAILOVER ABORT` to such a server.

**The cost.** None. The command still costs a failover, so use `tenure lease move`.

**Test.** `TestAPrimaryThatWasToldToFailOverIsDemotedAndFollows` in `internal/database/redis`.
