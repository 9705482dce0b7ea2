# MariaDB: roll back what nobody confirmed, and nothing else

**The problem.** Under hand-written hooks and semi-synchronous replication, the loss of a primary with its confirming standby lost 966 confirmed rows. A quorum cures the choice. The driver must make its claim true: that each confirmed commit is on two servers, even after both have crashed.

## What a crash keeps

A standby confirms what is in its relay log, and throws that away when it restarts, unless [the driver replays it](../bugs/crashed-standby-understates.md). The primary's copy must outlast a crash.

| option | outcome |
|---|---|
| Ordinary recovery | It keeps everything, also commits that no standby has. A primary that crashes under load has then forked, and needs a rebuild. The driver allows this. |
| `init_rpl_role = SLAVE` | Recovery rolls back what the engine has not committed, so the primary can follow. But InnoDB does not sync its commits by default, since the binary log would redo them. After `kill -9`, the last confirmed row was gone in three tries of three. |
| **That, with `innodb_flush_log_at_trx_commit = 3`** | The commit is synced before it is confirmed. It was kept in three of three. On a crowded machine, 1,600 commits by one client took 9.7 and 12.7 s, against 7.5 and 12.7 s with a setting of 1; by 16 clients, 6.2 and 6.7 s against 6.1 and 7.1. |

A leader's position is that of a write of the driver's own, which a standby has confirmed. The end of the binary log may be rolled back, and the shard would then wait for a position that nobody has.

## Demotion

`read_only` waits for commits that wait for a standby. To kill those, or to turn the waiting off, commits them, and turning it off also confirms them. So the demotion waits, is late, and the server is killed. That costs a restart and spares a rebuild.

## Whose writes count

Model testers lost rows in nine ways, because the sum of a server's GTIDs was taken for its share of the shard's history, and a row for its token.

| where the token is | outcome |
|---|---|
| In a row | A dump rolls it back, and nothing says who wrote the transactions around it. |
| In the `server_id` | That has 32 bits. |
| **As the number of a GTID in a domain of its own** | No dump reaches it. Its writer is the reign's id, so the server's own GTID state lists every holder. `Gtid_IO_Pos` shows it before it is applied. |

The mark touches no table, since domains are applied in any order. The row stays, for the shard's name and for earlier releases, which write it without naming columns. So the two new columns are invisible. The mark's number is part of the offset, as it is for those releases, and a shard can have both kinds of `hold`.

A standby's own statements go to a second domain, where they stop no applier. The driver reads them once, and logs a verdict that outlasts the files.

| to be rid of a harmless statement | outcome |
|---|---|
| `RESET MASTER` | It deletes logs that a backup or a lagging standby may need. |
| `IGNORE_DOMAIN_IDS` on every standby | After a promotion by hand, they would silently ignore the new primary. |
| **Leave it, and have standbys begin after it** | It is never sent, and counts nowhere. |

Two guesses were wrong. A session is in no process list while it runs `init_connect`, so a promotion ends sessions twice. And a restored server's binary log said nothing of what it lacked, so the driver gives it a state.

On a machine with a load of over 150, the median of six moves rose from 0.26 to 0.50 s, and that of five crashes from 0.16 to 0.24 s. Readings and demotions were then spared the look at the settings, which was not measured.

One fault run had DDL in one GTID domain, and updates of the same table in others. A standby's parallel workers then waited for one another for good, on a metadata lock and the order of commits. MariaDB requires domains to be independent, and the driver does not notice this.

## Smaller choices

- A server skips events that have its own `server_id`, so a former primary on an old disk would silently lack its own later writes. A rollback also lets two transactions have one GTID. A random id at each change of role cures both, and spares the user a setting.
  The first version missed that a session keeps its id, and that a standby which restarts goes on by itself under the configured one. A fault run's log showed that, though it lost nothing. A promotion now ends the sessions.
- A standby answers for commits only if its primary had semi-synchronous replication on when it connected, and a standby with that on would wait for standbys of its own. So a standby asks the holder's database whether it has been promoted before it connects.
- To stop receiving, a standby first tries to reach its primary to end the connection there. If that machine is gone, it takes `rpl_semi_sync_slave_kill_conn_timeout`, whose least is 1 s. That is the second by which MariaDB is slower than Redis after a lost zone.
- A server that was killed in its promotion named a relay log that had been deleted, and then refused every `CHANGE MASTER` with the error 1201. The 13th fault of a random run found that. The driver now answers that error with `RESET SLAVE ALL`.
- Oracle's MySQL has sets of GTIDs, a plugin for semi-synchronous replication and no rollback at recovery. It would share little of this, and is refused.

The figures are in [Failover managers](../../docs/evidence/databases.md).
