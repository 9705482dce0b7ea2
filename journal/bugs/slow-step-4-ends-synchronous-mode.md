# slow-step-4-ends-synchronous-mode: a move from etcd could lose committed rows

**Fixed.** Found by a model that tested the fix of [move-promotes-by-an-old-copy](move-promotes-by-an-old-copy.md).

Step 4 stopped Patroni on every node, in no order. The standby's was stopped 45 s before the primary's, and every check passed. Later the primary died. Nobody was promoted, and the standby lacked 39 of 1,614 committed rows.

**The cause.** A paused Patroni still manages the synchronous standby. When the standby's member key expired, the primary became asynchronous, and the emptied `/sync` was imported. Our own runs stopped all nodes within about a second.

**The fix.** The primary's Patroni is stopped first, so nothing is left that could change the standby. The operator then sees that `pg_stat_replication` still has a `sync` row. To ask for haste would have rested on a time.

**The test.** `make failover FLAGS='patroni-move --fault slow-then-primary'`, which `make compat` runs.

**The cost.** One more check. The primary's Patroni is the one that is stopped for longest.
