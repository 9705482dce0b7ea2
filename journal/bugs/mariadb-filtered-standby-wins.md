# mariadb-filtered-standby-wins: a MariaDB standby that ran with a filter leads once the filter is removed

**Open.** Found by [the conformance suite](../databases/stories.md), in two runs of two.

**How it showed.** The only standby that confirmed was given `replicate_ignore_table` for the application's table, and replication was started again. `hold` called it unfit, and asked for the setting to be removed. The primary crashed, and the shard waited. The setting was removed and the old primary came back. The standby won, and 103 confirmed rows were gone.

**Cause.** A filter is a flaw only while it is set. The standby goes on confirming, and its GTIDs rise for the rows that it skips. Nothing in its data says afterwards that it has skipped any.

**What has been tried.** Nothing yet. The driver could stop a standby on which it sees a filter, and record that as a fork. A filter that comes and goes between two looks would remain.

**Test.** `make database-stories FLAGS='--only mariadb/filter-replay'`, where it is a declared exception.
