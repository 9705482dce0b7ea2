# pg-reset-is-recycled: a primary that was given `pg_resetwal` leads once its first record has been recycled

**Open.** A model tester showed it. 699a9561 [believes any reset](pg-fork-wins.md).

**How it showed.** All nodes lost power. The last primary was reset, and run by hand with its slots dropped for more than `wal_keep_size`. It won, and lacked 20 of 20 confirmed rows.

**The cause.** The only sign of a reset is a record that follows no other.

**What could cure it.** A winner could be made to show that it has the other members' last records, which a position cannot say. That has not been tried.

**The test.** `TestAcceptanceAResetIsAForkThoughItsRecordHasBeenRecycled`, which is expected to fail.
