# redis-counts-a-stranger: WAIT counted a replica that was no member of the quorum

**Fixed.** Found when [the drivers were tried](../databases/hold-tried.md).

**How it showed.** A server followed the primary, and was not in the holder's `members`. It alone confirmed a write, and then the primary died. The remaining members were a quorum, and none had the write.

**Cause.** All standbys logged in as one user, and `WAIT` returns only a number.

**Fix.** Each standby has a login of its own, which the primary turns on and off with the quorum. The primary's other users lose `REPLCONF`, by which a replica says what it has. That covers a replica that was attached by hand.

| option | outcome |
|---|---|
| Count the replicas when the quorum changes, or at each check | The first misses a stranger in an absent member's place, and the second leaves half a second open. |
| One user, with a password for each member | Taking a password away closes no connection. |
| A login for each member, and a common one while there is no quorum | Every shard starts with no quorum. Its standbys would be cut off when that is set, and nothing tells them to log in afresh. |
| **While there is no quorum, a common user with which a node creates its own login** | A standby's login never changes within a reign. The common user is deleted before the others are listed, so there is no race. |
| Delete a stranger's login | It could not follow again when the quorum is removed. Its login is turned off instead, and it goes on trying. |
| Take `PSYNC` and `SYNC` from other users | That would also stop `redis-cli --rdb`. |

MariaDB had the same fault, since its driver turned semi-synchronous replication on in any standby. It now has an account for each standby too. A replica that is attached to it by hand confirms nothing unless it is set up to.

**Tests.** `TestOnlyAMemberConfirmsAWrite` and `TestAnyNodeFollowsWhileThereIsNoQuorum` in `internal/database/redis`, and the story "only a member confirms a write" of `TestMariaDB`.
