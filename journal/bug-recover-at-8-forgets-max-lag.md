# recover-at-8-forgets-max-lag: a backup at version 8 had no known positions

**Fixed.** Found by a model that tested the fixes to e5991674.

**How it showed.** Before `cluster upgrade`, a backup was taken and restored. A replica at 5 was then promoted against 1,000,000, with a `max_lag` of 100.

**Cause.** The positions were left out, since the earlier build refuses a backup with such records.

**Fix.** At that version they go in a field of the header, which that build ignores.

**Test.** `TestABackupAtVersion8KeepsTheKnownPositions` in `internal/storage/backup`.

**Cost.** The header holds 12 MiB of them, which is about 200,000 shards with a `max_lag`. Any more are left out until the upgrade.
