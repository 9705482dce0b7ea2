# redis-writable-standby-keeps-its-writes: a Redis standby keeps keys that no holder wrote

**Open.** Found by [the conformance suite](../databases/stories.md), in one run of two. No confirmed write was lost.

**How it showed.** A standby that lagged was given `replica-read-only no`, and 500 numbers of its own. `hold` called it unfit. After a failover the setting was put back. The standby followed, stood as sound, and had 663 numbers where the primary had 163.

**Cause.** The setting is a flaw only while it is set. A replica's own writes do not move its offset, so it presumably needed no full copy; we did not check that. [mariadb-filtered-standby-wins](mariadb-filtered-standby-wins.md) is the same mistake.

**What has been tried.** Nothing yet. The driver could take a standby that it has seen writable for a fork, until that has had a full copy.

**Test.** `make database-stories FLAGS='--only redis/write-locally'`, where it is a declared exception.
