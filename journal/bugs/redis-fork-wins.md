# redis-fork-wins: a Redis standby that was promoted by hand offered its own writes as the holder's

**Fixed.** Found by a model, by trying PostgreSQL's story of a standby that is promoted by hand on Redis.

**How it showed.** After `REPLICAOF NO ONE`, a standby's offset counts its own writes. Once it had been demoted again, it was ahead of a standby that had a confirmed write which it lacked.

**The fix.** A master that no promotion made, and whose offset has moved, is a fork. Its demotion adds a line to the mark, since a standby no longer shows that, and only a full copy takes the line away. It gives no position meanwhile.
For one that nobody saw as a master, the bytes after a change of stream count only as unsure, until a holder's mark follows them.

**What it leaves.** A server that has restarted as a master is no fork. Its position goes by its mark, which its own writes do not move, and a site without `replicaof` in its files would otherwise wait after every power cut.

**Tests.** `TestAStandbyThatWasPromotedByHandGivesNoPositionUntilItHasFollowed` and `TestAStandbysOwnWritesDoNotCountThoughNobodySawItAsAMaster` in `internal/database/redis`.
