# crashed-standby-understates: a standby that had crashed offered less than it had

**Fixed.** Found while the [Redis](../databases/redis.md) and [MariaDB](../databases/mariadb.md) drivers were designed.

**How it showed.** One standby alone had the primary's last writes, that standby crashed, and the primary came back with an empty or old disk. All members then answered, which is enough for a quorum, and the other standby could win.

**Cause.** Redis forgets its offset when it restarts, so the standby offered its last mark. MariaDB throws its relay log away.

## Redis: an offer says how much it is unsure of

A replica wins by the least that it may have, and counts towards a quorum only for a winner that has the most. The model has a setting for that, and a flaw for each of the first three options.

| option | outcome |
|---|---|
| Offer the last mark | The model loses a confirmed write in 10 steps. |
| Offer the end of the interval | It loses one in 9, when the other standby is ahead. |
| Decline | The shard waits beside a primary that has everything. |
| Offer the end, and stand as unfit or refuse the promotion | It needs no new field. But that standby could not win over one that lacks its mark, nor without a quorum, nor by an accepted loss. |
| A flag in place of a number | The rule would not know that the primary's claim covers the standby. |
| Count the commands in the append-only file | [That is not always possible.](redis-image-of-the-last-mark.md) |
| **A second number** | It holds in all 257,575 states of two grants, two writes, a crash and a lost disk. Such an offer goes by name, so packed offers and auctions are as they were. |

If the primary's disk is lost and the other standby is within the same interval, the shard waits for an operator, since nobody can tell which is ahead.
A standby that crashes while it rewrites its file after a full copy has really lost what it confirmed meanwhile. The manual counts that as a lost disk.

## MariaDB: the relay log is replayed

Two numbers would not do. The relay log may have commits that the primary's recovery has rolled back, so nobody would be sure of enough after a crash of both. And waiting would not bring the write back.

With `skip_slave_start` the log outlasts the restart. The driver lists its events, finds the first transaction that is not applied, and runs the applier from that place without GTIDs, since with them `START SLAVE` deletes the log.

- `relay-log.info` is written only when a file ends, so it cannot give the place. The driver keeps files to 4 MB, which bounds the search.
- A crash can tear the last event. With parallel workers, the error also dropped the whole transactions before it, so a replay uses one thread.
- MariaDB 10.11 has no variable for `skip_slave_start`. So a server that lacks it is found only at its first restart. It then gives no position under a quorum, and the shard waits sooner than lose a write.
- A fault of the rig that killed both and emptied the primary lost nothing in eight tries even before the fix, presumably since its standby applies at once. So it was not kept, and the test stops the applier.

**Tests.** `TestAStandbyThatCrashedKeepsOutOneThatLacksItsWrite` and `TestAStandbyThatCrashedWinsByItsMark` in `internal/database/redis`, two stories of `TestMariaDB`, and `TestAMemberThatIsUnsureWinsByItsLeastAndAnswersWithItsMost` in `internal/core/placement`.
