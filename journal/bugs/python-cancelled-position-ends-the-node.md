# python-cancelled-position-ends-the-node: one cancelled query ended a node

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** A `position` raised `asyncio.CancelledError`. The node ended for good, with no `error`, and lost its other shards.

**Cause.** Only `Exception` was caught, and that is not one.

**Fix.** Whatever `position` raises is logged, and declines that shard. It runs on no thread that the node needs. To name `CancelledError` alone would have left `SystemExit`, and other libraries' kinds.

**Cost.** None.

**Tests.** `positions_that_raise`, in `TestThePythonClientCopesWithItsProgram`.
