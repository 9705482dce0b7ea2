# rebuild-meets-a-restart: a PostgreSQL shard waited if its primary crashes while a standby is being rebuilt

**Fixed.** No write was lost, but the shard waited for an operator though two sound replicas were up.

Two runs of `make database-faults DATABASE=postgres` ended so, at faults 46 and 55, when the disk that all their machines shared stalled for a minute. The logs of both tell one story:

1. The primary on c1 stopped, and b1 was promoted. c1 had some WAL that b1 lacked, so its rebuild began.
2. b1's check was late, so its server was killed, and started again.
3. The rebuild ended, but c1's server then needed WAL from a primary to become consistent. It took no session, and so gave no position.

By [line 7 of the rule](../../docs/operate/choosing.md), b1 does not count towards two of three, so all three must answer. But c1 cannot answer until the shard has a primary.

The same wait came at once if a standby's directory was deleted and the primary was killed.

**Fix.** Such a replica is *blank*, and answers as an empty one, as a Redis or MariaDB on a new disk does. It stands as unfit, so it cannot be chosen. `hold` first reports a restart, unless it has done so since the replica last had a chance to confirm a write.

| what could count as blank | outcome |
|---|---|
| Any server that takes no session | One with an overflowed snapshot takes none, and may have confirmed writes. |
| Any replica while its rebuild hook runs | Somebody else's hook may start the server and let it confirm. |
| What `hold` remembers of its rebuild | A restart of `hold` forgets it. |
| **No data, or another node's name in `postgresql.auto.conf`** | The driver writes its own name there together with `primary_conninfo`, and a copy or a rewind brings the holder's. |

The price is that a volume which is not mounted counts as a lost disk, and a quorum of two copies outlasts only one of those.

**Tests.** The end of `TestAcceptancePostgresPage` in `verify/e2e`, and each rebuild in `internal/database/postgres`.
