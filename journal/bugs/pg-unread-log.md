# pg-unread-log: the PostgreSQL example stopped failing over when nobody read its log

**Fixed.** Found by a tester who had not written the code. No row was lost.

**How it showed.** With a full pipe as its standard error, an old primary never rejoined, and the second failover left no primary.

**Cause.** Lines were written straight to the pipe, some of them under the directory's lock. The node then never sealed again.

**Fix.** They go through `logqueue`, as those of `hold` and `serve` do.

**Test.** `TestALogThatNobodyReadsHoldsUpNoStep` in `examples/postgres`.

**Cost.** Lines are dropped while the log is not read, and a hook then takes a moment longer to end.
