# fenced-hold-resumes-a-restarted-database: with no pids hook, a lease resumed on a database that had lost writes

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** The lease lapsed, and the database restarted without its last 100 writes. When the lease resumed, the promote hook was given the position from before the whole reign, so its check passed.

**Cause.** A resumption is a promotion that no choice has checked, and with no pids hook nothing shows a restart.

**The fix.** Such a database is read when a lapse has demoted it, and again before the lease resumes. Unless both readings succeed and the second is no lower, `hold` reports a restart and releases. Otherwise the hook is given the second.

**Rejected.** Never to resume without a pids hook is simpler, and would cost every such shard a failover after each outage.

**What is left.** A database that restarts between its demotion and the first reading is not noticed, as no restart under its lease is. That is what the pids hook is for.

**Test.** `TestALeaseDoesNotResumeOnADatabaseThatHasLostWritesUnseen` in `verify/e2e`.
