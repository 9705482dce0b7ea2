# One table of stories for every database

**Problem.** The drivers survived 200 random kills, cuts and wipes each. Model testers then lost confirmed writes on all three with ordinary commands, such as a restored dump or a promotion by hand. At least six bugs of the deleted PostgreSQL example had come back, because their tests went with it. Each driver's own tests knew only that driver's past.

**Decision.** `verify/databases stories` crosses 30 verbs with the replica that they are done to, and with three endings. That makes 625 stories, on the three drivers and on a set of hooks around Redis. Each runs real servers and a real `tenure hold`, in namespaces of its own.

1. One standby is cut off from the primary until it lacks a confirmed write. Otherwise a wrong choice would lose nothing.
2. The verb is done. A verb that does not have its effect makes the story void, which fails the run.
3. Tenure gets five seconds, and `health --strict` is asked.
4. The primary is left alone for half a second and killed, or the shard is moved, or the coordinators go away until the lease has lapsed and the crash follows. A shard that was called healthy must confirm a write within 30 s. Any other gets seven seconds in which to choose wrongly.
5. The verb is taken back and everything is started. The shard must become whole with no order, have every confirmed write, and come to the same contents on all replicas, with none of another shard's.

One writer goes through HAProxy, and one stays with the first primary. So whatever a demoted server confirms shows as a lost write.

## Options

| option | why not |
|---|---|
| More kinds in `faults`, on one site | Verbs leave settings and forks behind, so one failure would hide the rest. |
| A Go method for each verb on each engine | Most verbs are one line that an operator would type, and bash keeps them so. The rig's Go has what all databases share. |
| One coordinator, to save work | A cluster has at least three servers. |
| Wait for a whole round of readings before asking `health` | The lagging standby is then often called behind, so few stories would have to fail over. |

## What went wrong

- **Cost.** A story took 11 s of CPU at first, most of it in polling with the command line, and in heartbeats. Small sites poll twice a second, check through HAProxy every 300 ms, and have an election timeout of 500 ms. A story takes 10 to 60 s.
- **Crowding.** With 16 stories and a compiler on three cores, leases of 3 s lapsed by themselves, and stories failed or were void. So the default is one story for each core.
- **A standby that restarted had caught up again before the crash,** so an empty disk tested nothing. It comes back cut off from the primary.
- **MariaDB's cancelled commit passed at first,** even on the old build. Only the first commit of a group waits for a standby, and we had cancelled another.
- **`GOMAXPROCS=1` saved little,** and a `hold` under it once stood still for seconds on crowded cores. It is gone.
- **A forked standby beside a crashed primary waits for an operator,** by the rule. So `reset-log` and `write-offline` end by emptying that standby, if the shard is unled.
- **The reference hooks lost 94 writes under `replace-machine`.** They let any replica confirm, and with hooks that is up to their author, so they do not have that verb.
- **The rig rebuilds MariaDB from the holder's binary log,** so `reset-log` is not done to the standby that will lead.

## Results

The whole table has not been run yet. These runs were on three crowded cores, over the builds of one hour. They covered the 211 stories that end in a crash, and 23 of the 414 that end in a move or a resumed lease.

| database | run | passed | a known issue |
|---|---|---|---|
| Redis 7.0 | 57 | 54 | 3 |
| MariaDB 10.11 | 72 | 69 | 3 |
| PostgreSQL 15 | 69 | 67 | 2 |
| hooks | 36 | 26 | 10 |

Two of the known issues are the cancelled commits. The suite found the others: [mariadb-filtered-standby-wins](../bugs/mariadb-filtered-standby-wins.md), [redis-writable-standby-keeps-its-writes](../bugs/redis-writable-standby-keeps-its-writes.md) and [stuck-standby-is-healthy](../bugs/stuck-standby-is-healthy.md). The very first story also showed that PostgreSQL's driver took `initdb`'s first record for a reset, which is fixed.

To show that the suite can fail, 26 stories were run with `--program` naming the build of `699a9561`, in a folder with that commit's `deploy`. These 11 failed, and each passes on the present build.

| story | on `699a9561` |
|---|---|
| `redis/replace-machine/confirming/crash` | 104 confirmed writes were lost. |
| `postgres/restore-dump/primary/crash` | The lagging standby won, and the shard never became whole. |
| `redis/empty/confirming/crash`, `redis/old-disk/confirming/crash`, `mariadb/write-locally/lagging/crash` | It was healthy, and did not fail over. |
| `mariadb/drop-token` at the primary and the laggard, `mariadb/lock-token` and `mariadb/promote-by-hand` at the laggard, `mariadb/restore-dump` and `redis/restore-dump` at the primary | They failed while the cores were overloaded, so they prove less. |

## The stories of PostgreSQL's bugs

A verb is tried on every database that has such a thing. It carries over a page's situation, and not every case on that page.

| pages | verb |
|---|---|
| [apply-delay](../bugs/pg-apply-delay.md) | `delay-replay` |
| [hung-archive](../bugs/pg-hung-archive.md) | `hang-archive` |
| [sealing-needs-sql](../bugs/pg-sealing-needs-sql.md), [busy-session-outlives-the-kill](../bugs/pg-busy-session-outlives-the-kill.md) | `busy-session` |
| [locked-catalog](../bugs/pg-locked-catalog.md) | `lock-token` |
| [stand-in-deadlock](../bugs/pg-stand-in-deadlock.md) | `hold-lock` |
| [cancelled-commit](../bugs/pg-cancelled-commit.md) | `cancel-commit` |
| [damaged-wal](../bugs/pg-damaged-wal.md), [damaged-node-never-rejoins](../bugs/pg-damaged-node-never-rejoins.md) | `damage-log` |
| [reset-primary-wins](../bugs/pg-reset-primary-wins.md) | `reset-log` |
| [single-user-standby](../bugs/pg-single-user-standby.md) | `write-offline` |
| [old-copy](../bugs/pg-old-copy.md), [unstamped-copy](../bugs/pg-unstamped-copy.md), [founding-copy](../bugs/pg-founding-copy.md) | `old-disk` |
| [reboot-beside-an-empty-node](../bugs/pg-reboot-beside-an-empty-node.md) | `empty` |
| [standby-misses-its-settings](../bugs/pg-standby-misses-its-settings.md), [database-never-comes-back](../bugs/pg-database-never-comes-back.md) | `restart` |
| [copy-of-a-standby](../bugs/pg-copy-of-a-standby.md), [standby-counts-twice](../bugs/pg-standby-counts-twice.md), [replaced-machine-still-confirms](../bugs/pg-replaced-machine-still-confirms.md) | `replace-machine` |
| [outsider](../bugs/pg-outsider.md), [rebuild-hits-another-shard](../bugs/pg-rebuild-hits-another-shard.md) | `name-another` |
| [full-house](../bugs/pg-full-house.md) | `fill-connections` |
| [failed-clone](../bugs/pg-failed-clone.md), [primary-cannot-commit](../bugs/pg-primary-cannot-commit.md) | `fill-disk` |
| [overridden-quorum](../bugs/pg-overridden-quorum.md), [quorum-is-undercut](../bugs/pg-quorum-is-undercut.md) | `undo-quorum`, `weaken-commits` |
| [lower-setting](../bugs/pg-lower-setting.md), [outgrown-standby](../bugs/pg-outgrown-standby.md) | `lower-limit` |
| [stuck-replay](../bugs/pg-stuck-replay.md), [healthy-standby-cannot-lead](../bugs/pg-healthy-standby-cannot-lead.md) | `pause-replay` |
| [frozen-postmaster](../bugs/pg-frozen-postmaster.md) | `hang` |
| [former-primary](../bugs/pg-former-primary.md) | `kill-hold` |
| [dump-rolls-back-the-epoch](../bugs/pg-dump-rolls-back-the-epoch.md) | `restore-dump` |
| [fork-wins](../bugs/pg-fork-wins.md) | `promote-by-hand` |
| [url-of-another-machine](../bugs/pg-url-of-another-machine.md) | `name-another`, which names a server of the same machine only |
| [demotion-confirms](../bugs/pg-demotion-confirms.md), [confirms-an-unsafe-row](../bugs/pg-confirms-an-unsafe-row.md) | Every `crash`, which leaves the primary alone with a commit in flight. No client retries that commit. |
| [one-link](../bugs/pg-one-link.md) | Every story, since the lagging standby has lost one link. |
| [standby-shows-a-lost-row](../bugs/pg-standby-shows-a-lost-row.md), [logical-decoding-shows-a-lost-row](../bugs/pg-logical-decoding-shows-a-lost-row.md) | None: they are about what a reader sees, and the suite judges only writes. |
| [cut-off-holder](../bugs/pg-cut-off-holder.md), [backup-excuses](../bugs/pg-backup-excuses.md) | None: the driver keeps the lease of a primary that no standby reaches, so there is no failover to ask for. |
| [half-rewound](../bugs/pg-half-rewound.md), [copy-of-a-rewind](../bugs/pg-copy-of-a-rewind.md), [orphaned-streamer](../bugs/pg-orphaned-streamer.md), [wal-link](../bugs/pg-wal-link.md) | None yet: they need a fault in the middle of a rebuild, which no ending has. |
| [damaged-wal-keeps-dead-pages](../bugs/pg-damaged-wal-keeps-dead-pages.md), [sound-primary-is-condemned](../bugs/pg-sound-primary-is-condemned.md), [suspect-cannot-be-cleared](../bugs/pg-suspect-cannot-be-cleared.md) | None yet: they need damage to pages or WAL that a large transaction has written. |
| [archive-mode](../bugs/pg-archive-mode.md), [drained-standby](../bugs/pg-drained-standby.md), [new-addresses-stop-the-database](../bugs/pg-new-addresses-stop-the-database.md), [renamed-data](../bugs/pg-renamed-data.md), [group-writable](../bugs/pg-group-writable.md) | None yet: they need two failovers beside an archive, a drain, new addresses, or a directory that is renamed or has its modes changed. |
| [old-slot-fills-the-disk](../bugs/pg-old-slot-fills-the-disk.md), [unlogged-tables-are-emptied](../bugs/pg-unlogged-tables-are-emptied.md) | None yet: the suite has one logged table and no slots of its own. |
| [resumed-memory-image](../bugs/pg-resumed-memory-image.md) | None: the rig cannot take an image of a machine's memory. |
| [exempt-admin-stops-failover](../bugs/pg-exempt-admin-stops-failover.md), [gated-standby-blocks-the-url](../bugs/pg-gated-standby-blocks-the-url.md), [slow-gate-fills-up](../bugs/pg-slow-gate-fills-up.md), [memory-taken](../bugs/pg-memory-taken.md), [leaks-dev-shm](../bugs/pg-leaks-dev-shm.md), [unread-log](../bugs/pg-unread-log.md), [rediscovery](../bugs/pg-rediscovery.md), [failover-in-an-upgrade](../bugs/pg-failover-in-an-upgrade.md), [replaced-while-running](../bugs/pg-replaced-while-running.md) | None: they were in the deleted example's own gate, witness, log, discovery or upgrade. |
| [url-hangs](../bugs/pg-url-hangs.md) | None: it is about libpq's list of hosts, and the application here goes through HAProxy. |
