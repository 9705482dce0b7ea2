# crashed-standby-understates: a standby that has crashed offers less than it has

**Open.** Found while the [Redis](redis.md) and [MariaDB](mariadb.md) drivers were designed.

**How it shows.** It takes three things at once: one standby alone has the primary's last writes; that standby crashes; and the primary comes back with an empty or old disk. All members then answer, which is enough for a quorum, and the other standby can win.
Redis loses at most the writes since its last mark, which is half a second. MariaDB loses what the standby had received and not applied.

**Cause.** Redis forgets its offset when it restarts, so the standby offers its last mark. MariaDB throws its relay log away. Neither matters while the primary has its disk, since that has everything.

**What was considered.** To offer the end of the interval moves the loss to the case in which the other standby is ahead. To decline would stop every shard whose primary and standby crash together, which is far commoner.
The cure is an offer with two numbers: what the replica is sure to have, by which it can win, and what it may have, by which it votes. Marks on bare numbers already work so. For MariaDB, the driver could also replay the relay log by its file position.

**Until then.** If a primary's disk was lost while a standby crashed, keep the primary's node down and move the shard by hand, with `--accept-loss`.

**Test.** `TestAStandbyThatCrashedIsStillAheadOfOneThatLacksItsWrite` in `internal/database/redis`.
