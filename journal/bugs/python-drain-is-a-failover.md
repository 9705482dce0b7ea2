# python-drain-is-a-failover: a Python node's planned handovers were listed as failovers

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** After a drain or a rebalancing, `lease failovers` gave the cause `released`, which means unasked. A move was rightly `handed_over`.

**Cause.** The package gave no reason with a release, and the log knows of moves, but not of other requests to yield. Its `close()` only deregistered, as is done for a node that has died.

**Fix.** Both release as `PLANNED`, as the Go client does. The leader could work it out instead, but the record is made on every server from the log, and requests to yield are not logged. So a client of one's own must give the reason too.

**Cost.** `close()` makes three more calls for up to 4,096 shards.

**Tests.** `TestAPythonNodeThatIsDrainedKeepsItsMarginThoughTheClockSteps` reads the record. `TestThePythonClientEndsALeaseWhenTheRulesSay` checks the calls of a yield and of `close()`.
