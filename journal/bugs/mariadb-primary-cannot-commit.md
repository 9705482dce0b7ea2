# mariadb-primary-cannot-commit: a MariaDB primary with a full disk or no free connection kept its shard, and a reader stopped a failover

**Fixed.** Found by a model tester. No row was lost.

| how it showed | fix |
|---|---|
| A primary whose disk was full or frozen passed every check. | A check flushes the engine's log, and takes the binary log's lock unless the file is growing or commits wait for a standby. |
| Commits that waited for a standby used up `max_connections`, so no standby could end the wait. The check then failed too, and the sound primary was killed. | [The gate](mariadb-cancelled-commit.md) keeps room for standbys. Checks have connections of their own, and a full house is only busy. |
| One reader on a standby held up an `ALTER`, and so the failover, for as long as it liked. | A vacancy ends the sessions that hold an applier up. A reading that makes no progress gives the rest as unsure. |

**Cost.** A failover or a move can end a backup that has locked a standby.

**Tests.** "a cancel waits while commits do" and "a reader holds no failover up" of `TestMariaDB` in `internal/database/mysql`. The disks need a mount, and were tried only with the tester's scripts.
