# A driver for PostgreSQL, in place of the example

## The problem

[The example](postgres.md) cloned, rewound, proxied every answer and wrote into the server's memory. It had 6,300 lines and seven open bugs, and answered at a fifth of PostgreSQL's speed. Its last commit is 1a45d445.
[Epochs and quorums](../leases/epochs-and-quorums.md) now do in the servers what its seals and promises did, so a driver has only to keep the contract of `internal/database`.

## Decisions

| question | chosen | not chosen |
|---|---|---|
| How does a primary that restarts by itself stay harmless? | `standby.signal` is put back just after the promotion. PostgreSQL reads it only at a start, also after a backend's crash. | `default_transaction_read_only`, which any session can override. The example's link in place of `postmaster.opts` kept Debian's tools from starting the server. |
| What keeps a write from being confirmed before the token? | `synchronous_standby_names` names nobody until a member has flushed the token. That also covers a crash before `standby.signal` is back. | To wait only until the token is stored locally. A standby could then confirm an earlier write, lack the token, and lose to the old primary's tail. |
| What is a primary's offset? | The end of an empty record that it writes, once a standby has that. | `pg_current_wal_flush_lsn()`, which can be in the middle of a record. No standby would ever reach such a known position. |
| When has a standby replayed all that it has? | When recovery has waited twice at one offset, with an acknowledged pause between. | Two samples 0.1 s apart prove nothing on a starved machine. The example's `restore_command` displaces the user's. |
| How are two promotions to one timeline told apart? | A comment with the token in the history file, as in the example. | PostgreSQL's own check sees the same number and offset, and so does `pg_rewind`. A test makes that happen. |
| How are settings changed? | By rewriting `postgresql.auto.conf`. | `ALTER SYSTEM`. A standby with an overflowed snapshot takes no session until it has more WAL, so it could never be told where to get that. |
| Who starts the server? | A command in the URL, or else the service manager. | `postmaster.opts`, which a copy lacks, and which says nothing of the log. |
| More than two copies? | Refused. | `ANY 2` [counts a standby that has reconnected twice](../bugs/pg-standby-counts-twice.md). Slots would cure that, and can fill the disk. |

The driver has about 1,100 lines, where 500 were planned. PostgreSQL cannot be demoted, read or told to follow by SQL alone, so a third of that is files and processes.

## What it showed

`make database-compare DATABASE=postgres FLAGS='--shards 1'` measures the seconds with no commit through HAProxy. These are the best and worst of three, on three cores of a crowded machine.
Patroni 3.0.2 is in strict synchronous mode, with no watchdog, and has the least ttl with which it works. Neither lost a commit in a row that has figures.

| | Tenure, with a ttl of 3 s | Patroni, with 5 s |
|---|---|---|
| a primary is killed | 0.4 to 0.7 | 2.1 to 2.8 |
| a zone is lost, with the coordinators' leader | 3.4 | 10.5 to 13.1 |
| a primary hangs | 2.5 to 2.9 | It was not whole again 90 s after the primary woke, so the command ends with an error. |
| a planned move | 0.35 to 0.6, in nine runs | 3.4 to 3.8 |
| a rolling restart | 0.5 | 3.7 to 4.0 |
| all stop in good order, and start | 1.3 to 1.5 | 3.9 to 6.3 |

Tenure's rows had three cores to themselves, and Patroni's ran two at a time on those.
Patroni did not recover from a hung primary in either of two tries. In the one whose logs were read, that primary woke and held the lock again, its successor was rewound, and no synchronous standby was named again.

| `pgbench` with 8 clients, in four alternating runs of 3 s | under `hold` | the same three servers with no manager |
|---|---|---|
| `-S`, transactions a second | 22,100 to 26,100 | 23,900 to 27,700 |
| `-N` | 800 to 1,160 | 790 to 1,310 |

The machine was crowded. Reads averaged 7% less under `hold`, and 23% less in three earlier runs beside a rig of faults. No query passes through `hold`, and the difference was not traced.

Seeds 1 to 3 of the rig, with 67 faults each, lost none of 151,445 commits, and no two primaries confirmed at once. 26 faults took a primary together with the one standby that had its last writes. With no quorum, the first such fault lost 73.
Four earlier runs ended early, at faults 8, 87, 10 and 110, with nothing lost until then. In two the rig raced with the driver for a directory, and one found the empty lock file below.
In the last, all three servers restarted, and half a second after the promotion the primary's disk was wiped. The shard then waited for good, as line 7 of the rule says it must until a new reading is logged. The rig now waits for that reading before it wipes.

## A planned move

The final position used to be read from the demoted server, once that had started again. After a clean shutdown it is now one past the start of the last checkpoint, from `pg_control`.
In three alternating rounds of three moves, on three cores of a crowded machine, the medians went from 0.70, 0.60 and 0.44 s to 0.56, 0.54 and 0.46. The range went from 0.43 to 0.71 s, to 0.35 to 0.57. That is a small gain, near the noise, and misses the target of 0.25 s.

| what is left, in one move of 0.56 s | ms |
|---|--:|
| the shutdown | 135 |
| the release and the canvass | 90 |
| the heir stops receiving, and proves twice that it has replayed all | 100 |
| the promotion | 50 |
| a standby fetches the present file of WAL on each of the two timelines, and takes the token | 130 |

## Wrong guesses

- **That a promotion can wait for a standby for as long as it takes.** `hold` rebuilds a replica only once the holder leads, so a holder whose one live standby had forked would have waited for ever. It now waits 5 s, and the check finishes the work.
- **That readings come one at a time.** After a demotion two ran at once, one resumed the other's pause, and a drain found no successor for 15 s.
- **That a killed server always starts again.** One that is killed as it begins leaves an empty `postmaster.pid`, which PostgreSQL refuses for good. The 87th random fault found that.
- **That a server can be moved aside and then stopped.** Its shutdown opens `pg_control` by the full path, and panics, so each rewind became a copy.

## The example's stories

| story | under the driver |
|---|---|
| old-copy, renamed-data, former-primary, archive-mode, lower-setting, full-house, outsider (as another database), and sealing-needs-sql (a reader, a pause, savepoints, serializable) | a test in `internal/database/postgres` |
| sealing-needs-sql (a locked catalog) | [fixed later](../bugs/pg-locked-catalog.md) |
| confirms-an-unsafe-row | narrowed to what PostgreSQL does anyway: HAProxy sends nobody to a new primary until a standby has its token, or for 5 s |
| primary-cannot-commit | The check writes, so a hung disk should fail it; that was not tried. A primary that is cut off from its standbys alone keeps its lease. |
| half-rewound, drained-standby | The servers' rule decides. A replica that is being rebuilt counts as down. |
| group-writable | Not handled: PostgreSQL refuses to start, and the log says so. |
| rediscovery, renewed certificates, slow look-ups, url-hangs, leaks-dev-shm, pause-in-promotion, the charter's and the pause's | They were in the example's own code, or belong to `hold`. |
