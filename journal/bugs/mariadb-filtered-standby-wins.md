# mariadb-filtered-standby-wins: a MariaDB standby that ran with a filter leads once the filter is removed

**Fixed.** Found by [the conformance suite](../databases/stories.md), in two runs of two.

**How it showed.** The only standby that confirmed was given `replicate_ignore_table` for the application's table, and replication was started again. `hold` called it unfit, and asked for the setting to be removed. The primary crashed, and the shard waited. The setting was removed and the old primary came back. The standby won, and 103 confirmed rows were gone.

**Cause.** A filter was a flaw only while it was set. The standby went on confirming, and its GTIDs rose for the rows that it skipped. Nothing in its data said afterwards that it had skipped any. With the filter in `my.cnf`, the driver itself started the applier, and a model tester lost 252 rows.

**Fix.** The driver starts no applier under a filter or `sql_slave_skip_counter`, so a standby that has only been given one loses nothing. If somebody else has started it, the driver logs a fork, which outlasts the setting and a restart, and the standby stops confirming. MariaDB remembers that a variable has been set, so one that has come and gone between two looks counts too.

**Cost.** A standby that has run under a filter needs a rebuild even if it skipped nothing. So does one that is started by hand after a filter was set and removed in the same run.

**What is not seen.** An administrator can still skip writes by setting `gtid_slave_pos`, or by a filter that has gone again, with a restart or a `CHANGE MASTER`, before `hold` next looks.

**Tests.** "a standby that has skipped writes is a fork" and "the driver applies nothing under a filter" of `TestMariaDB` in `internal/database/mysql`, and `make database-stories FLAGS='--only mariadb/filter-replay'`.
