# Failover managers

This was a page of the manual, and is kept whole as it stood at `404742ec`. [The manual](../../docs/evidence/databases.md) has the present state.

[One rig](../../verify/databases/main.go) tries the drivers of `tenure hold` on real databases, as root on one machine. Each shard has a replica in each of three zones, and each machine is a network namespace.
A lost machine closes no connection, but its disk keeps what was not synced.
These figures are from three cores of a crowded machine, with Redis 7.0, MariaDB 10.11 and PostgreSQL 15, unless others are named. [PostgreSQL's page](../databases/postgres-driver.md#what-it-showed) compares it with Patroni.

## How long writes stop

`make database-compare DATABASE=redis` gives the longest that any shard confirmed no write through HAProxy, in seconds. Redis had eight shards, and MariaDB two. Each figure is the range of three runs.
Tenure's ttl and Sentinel's `down-after` were 3 s, and `--check-time` was 1.5 s. Both had the same settings of Redis and of HAProxy's checks, and HAProxy asked the Sentinels for the primary.

| fault | Redis under Tenure | Redis under Sentinel | MariaDB under Tenure |
|---|---|---|---|
| a primary is killed | 0.10 to 0.15 | 4.4 to 5.4 | 0.22 to 0.49 |
| a zone is lost, with Tenure's leader | 3.25 to 3.31 | 6.2 to 7.7 | 4.4 to 4.5 |
| a primary hangs | 2.3 to 2.4 | 5.6 to 5.7 | 2.5 to 2.8 |
| a planned move | 0.17 to 0.22 | 0.1 to 1.1, losing about 50 confirmed writes | 0.20 to 0.22 |
| a rolling restart | 0.20 to 0.28, in five runs | 1.1 in one run, losing 615 | 0.31 to 0.40 |
| all databases stop in good order, and start | 1.5 to 1.9 | 2.0 to 2.1 | 2.0 to 2.2 |

Tenure lost no confirmed write. Redis's rolling restart missed the target of 0.25 s in two runs of the five. Sentinel's moves were a plain `SENTINEL FAILOVER`, with no pause of writes.

## An outage of Tenure

`go run ./verify/databases compare redis --shards 4 --managers tenure --rows outage,cut` gives the same figure, and `--failsafe` turns [the failsafe](../../docs/operate/failsafe.md) on.

| fault | without | with the failsafe |
|---|---|---|
| every server is lost for 20 s | 19.1 to 19.3 | 0.05 to 0.07 |
| the same for ten minutes | not run | 0.14 and 0.26, in two runs |
| a primary's machine is cut off from everybody | 2.77 to 3.04 | 2.87 to 3.07 |

Both long runs missed the target of 0.1 s. In the one of 0.14, each gap over that came when a separate process on the same cores and disk also waited 0.09 s or more for a sync. The other was not traced.
`faults redis --failsafe` also draws outages, with other faults inside them. In 26 faults, 15 of them outages, none of 91,568 confirmed writes was lost, and no two primaries confirmed at once.

## Random faults

`make database-faults` draws from twenty kinds of fault under load: kills, hangs, cuts, lost zones, and empty or old disks. Writers also go straight to each replica, to find two primaries that confirm.
It begins with a control that has no quorum, which lost 42 confirmed writes of Redis and 104 of MariaDB at its first fault.

| database | faults | of a primary with its confirming standby | confirmed writes lost | two primaries |
|---|---|---|---|---|
| Redis | 200, as two seeds of 100 | 31 | none of 149,729 | none |
| Valkey 9.1 | 30 | 7 | none of 25,917 | none |
| PostgreSQL | 200, as four seeds of 50 | 31 | none of 189,973 | none |
| MariaDB | 200, as two seeds of 100 | 31 | none of 203,606 | none |

The data of all but Valkey was in memory. PostgreSQL's runs shared six cores, and Redis's and MariaDB's three.

## Many shards

`make database-rest`: one `hold` that led 300 idle Redis shards at a ttl of 3 s took 0.16 to 0.23 cores and 95 to 99 MB with its watchdog, and with no proxy asking. That is the range of three runs on two or four cores, and misses the target of 0.15 cores.
It had no standby to look at. A fourth run was void, since the disk stalled.

`make database-crowd` puts a replica of 300 Redis shards on each of three machines, and loses the one that leads them all. In one run on four cores, all had a primary again within 5.1 s, and no other lease lapsed.
On two cores [the first start did not settle](../bugs/starved-hold.md) in 90 s.
