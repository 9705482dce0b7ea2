# recover-forgets-max-lag: a restored cluster had no known positions

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** After `recover` and `restore`, a standby at 5 was promoted, though the survivor had logged 1,000,000.

**Cause.** Positions are in the shards' records, which a backup left out whole.

**Fix.** A backup has a record for each bounded shard, with only its name, position, bound and whether it is retired. Records of their own for positions would have needed a migration of every stored shard.

**Test.** `TestWhatEachKindOfRecordSurvives` in `internal/core/state`.

**Cost.** A backup reads the shards' records too. One of a cluster at version 8 has no positions, so that the earlier build can restore it. The position is as old as the backup.
