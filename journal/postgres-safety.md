# Why the PostgreSQL example loses no row

This is the safety argument for [the example](../examples/postgres/README.md), with its measurements and tests.

## Why no committed row is lost

Tenure canvasses only after the old lease has ended, and chooses the standby that is furthest ahead. That is not enough. The
standby with the last commits may be down, and so not asked. And if `hold` and its watchdog are frozen, the old primary is
still committing while the positions are read. So the canvass only makes a good guess, and safety comes from the token:

1. **There are always the same three nodes** ([charter.go](../examples/postgres/charter.go)). A node neither stands nor follows until Tenure's charter has admitted it, and it
   talks only to servers that are at the charter's addresses and have the same charter. Once it has made a promise, its flags cannot give it another.
2. **A commit is on two of the three nodes.** The primary waits for both standbys, or for one and [the mark](#a-node-that-may-be-an-old-copy). It counts only those that follow it under
   its present token. They go by an *alias* that it drew when it started, and learn that together with the token ([quorum.go](../examples/postgres/quorum.go)). `show tenure.token` gives the token.
3. **A node that sees a higher token seals** ([seal.go](../examples/postgres/seal.go)). It stops leading or following, replays the WAL that it has, and records on disk a
   promise: the token and its holder, whose reign its last record is from, and where that ends. It never again acknowledges anything to an earlier token.
   Readers that hold up its replay are ended. If its server takes no session, as when a dead primary has a catalog locked, the node stops that, reads the WAL itself, and answers in its place ([mute.go](../examples/postgres/mute.go)).
4. **The holder is promoted only when it and one other node have sealed for its token** ([lead.go](../examples/postgres/lead.go)), and the other has nothing that it
   lacks. If either is in doubt, or both fall short of [the mark](#a-node-that-may-be-an-old-copy), all three must have sealed. Otherwise, or if it reaches neither within 2 s, or both turn it away for 10 s, it releases the lease, and the canvass is run again.
   So it does if its own seal takes 10 s, and the other two have sealed and can do without it.
5. **A node follows only once its WAL is a prefix of the primary's** ([follow.go](../examples/postgres/follow.go)). Until then its acknowledgements would be of other records
   at the same positions.
6. **A node gives up its data only for data with every commit that it has acknowledged.** A rewind takes back only what the primary lacks. A clone begins after
   the node's server has been stopped, and copies a primary whose token Tenure has just confirmed.
7. **A new primary lets no application in until a record of its reign is as safe as a commit** ([gate.go](../examples/postgres/gate.go)). Before that it may have rows that are on no other disk, and a retry would
   take them for committed. The sessions that it had as a standby are ended, and new ones are refused with "this primary is waiting for a standby". An administrator gets in with `PGOPTIONS='-c session_preload_libraries= -c local_preload_libraries='`, and so does a role or a database for which a superuser has set both.

Any two of three overlap. So one of the sealed pair has every commit so far, the new primary has at least as much, and the old
primary can never again find a second node. No clock comes into it. This is the view change of Viewstamped Replication, with
tokens as view numbers. The price is that with two nodes down, nothing is promoted.

PostgreSQL's timelines cannot stand in for tokens, since two nodes that are promoted without hearing of each other take the same one.
So a node that is about to be promoted writes its token and first LSN as a comment in PostgreSQL's timeline history ([history.go](../examples/postgres/history.go)). A standby fetches that
before any WAL of the timeline, so it always knows whose WAL it has. That history decides how a node rejoins:

| the node's WAL | how it rejoins |
|---|---|
| is a prefix of the primary's | a reload |
| goes on past the point at which the next reign began | `pg_rewind`, after a local copy, to which the node goes back if that is cut short |
| the same, but the node's own reign had no checkpoint | `pg_basebackup`. `pg_rewind` finds timelines by checkpoints |
| is of a reign that the primary never heard of, of a promotion by hand, or of `postgres --single` on a standby | `pg_basebackup`. `pg_rewind` would take that timeline for the primary's |
| is of a primary that was [resumed from an image](#a-primary-that-is-resumed-from-an-image), and differs from the new primary's | `pg_basebackup`, unless a rewind succeeds |
| is gone, was left half rewound and its copy removed, lacks a segment that only the archive has, or is more than `wal_keep_size` behind | `pg_basebackup` |

A node whose data is gone, or was promoted or written to by hand, makes no promise until it has been cloned, and so counts as down: if the primary is lost before
then, nothing is promoted until that returns. A clone or a rewind needs room for a second copy, serves no reads meanwhile, and leaves the data that it replaced in `spare/`, which may be removed once the node follows.
If `pg_wal` is a link, that copy has the WAL too, and a clone or a rewind that is undone leaves a plain directory in its place. So it does if `pg_wal` is a mount point, and the volume is later emptied and set aside.

A standby that has not yet heard of a new token goes on streaming from the old primary's address, and may be given the WAL of later reigns. That does no harm. It
acknowledges under the old alias, which nobody counts. And while it has not sealed, every reign needs the promise of the node that it streams from, and so continues the WAL that it has.

## A node that may be an old copy

Nothing on a disk can say that the disk is old. So five times a second a node stamps its data, and a *witness* in `/dev/shm` ([witness.go](../examples/postgres/witness.go)). If the two disagree, if files have been copied
into the data, if its volume has been mounted again or the machine has restarted, or if its WAL goes on after a bad record, the node is *in doubt*: it may have less than it has acknowledged. It follows as usual, and the doubt ends when it has replayed what the primary then had, as a rule within a second.

The witness also knows how much WAL has been acknowledged, and a node that has less when it seals is in doubt too. The figure is read from PostgreSQL's shared memory, which is of System V's kind so that it outlives a crash ([memory.go](../examples/postgres/memory.go)).
The server runs under a seccomp filter ([filter.go](../examples/postgres/filter.go)) that keeps it from removing that, so each shutdown logs `shmctl(…) failed: Operation not permitted`. Nothing that it starts, such as an `archive_command`, can gain privileges by `sudo`.

| what happens | what follows |
|---|---|
| a unit is restarted, or its processes crash or shut down | no doubt |
| PostgreSQL and `tenure-postgres` both die, and that memory goes with them: under `kernel.shm_rmid_forced`, by `ipcrm`, or with a container or `PrivateIPC` | as after a reboot |
| one machine reboots, is put back from a copy, or has damaged WAL | the other two fail over if need be, and it catches up |
| all three are new, or lose power and come back | the three compare their WAL, and the furthest is promoted |
| a node is in doubt, and another is down | nothing is promoted until that returns, or you remove the file `doubt` |
| a node is in doubt, and another has lost its data | nothing is promoted until you remove the file `doubt`. To wait does not help, since only a primary can be cloned |

`chown -R`, `chmod -R` and `cp -l` on `data/` look like a copy that has been put back, so the server is restarted, in doubt. A copy that was taken in the middle of a rewind is replaced by a clone.
Before each start, the node takes away the permissions that PostgreSQL refuses, such as Kubernetes' `fsGroup` grants. It does that for `data/`, and for the password file and TLS keys if they are in the node's directory.

A machine that is restored together with its memory has an old witness too. So the primary keeps a *mark* in Tenure, of how much WAL is on two nodes ([mark.go](../examples/postgres/mark.go)), and two nodes that both fall short of it wait for the third.
If that is gone for good, so are the rows: to go on without them, do as for a change of address.

A commit is confirmed when it is on all three nodes, or on two and under the mark. For that it waits for any two of the standbys and a *stand-in*, a part of the primary's monitor hook, which acknowledges what one standby has flushed once that
is marked ([standin.go](../examples/postgres/standin.go)). So one old image hides no row.

| the standbys | a commit waits for | writes to Tenure |
|---|---|---|
| both keep up | the slower | one a second |
| one is down, or more than 20 ms behind the other | the other, and then Tenure. **Commits stop while Tenure elects or refuses writes**, and reads go on | one after another, for as long as there are commits |

The stand-in takes one of `max_wal_senders`, and connects to the node's own address. `pg_stat_replication` lists it with a name that ends in `_mark` and the state `stopping`, so count standbys by `state = 'streaming'`. Its `sync_state` is `quorum` while
it stands in, and PostgreSQL logs each time that it begins to.

PostgreSQL counts connections, so a standby that reconnects is let in only once its old one has been ended ([senders.go](../examples/postgres/senders.go)). Each standby is known by which letter of the alias it gives in upper case.

## A primary that is resumed from an image

**Snapshot disks only, and never a machine's memory.** A primary that is resumed from an old image of its memory has lost its last WAL without knowing it, and writes other records in their place.
The other nodes and Tenure can tell, because they compare the last 8 to 16 KiB of WAL and not only its length ([fork.go](../examples/postgres/fork.go)).

| who compares | when | if the WAL differs |
|---|---|---|
| a standby, with the primary ([receiver.go](../examples/postgres/receiver.go)) | before each connection, which for a moment takes another of `max_wal_senders` | it does not follow, and has the primary shut down. If the primary is of a later reign, the standby is cloned instead |
| the primary, with the mark | at least every 2 s | it shuts down |
| the next holder, with the mark and each promise | before a promotion | WAL that has the mark wins over longer WAL that lacks it. Two nodes that disagree after the mark wait for the third |

So one resumed machine costs a failover and perhaps a clone, and no committed row. These remain impossible to prevent:

- **A resumed primary answers reads without the lost rows until it is found out,** or until its lease ends by its own clock. Nothing on that machine knows that time has passed.
- **Two nodes that are resumed at once can lose the commits since the last mark,** which is as a rule a second old. If all three are resumed, they go on from the images.

A connection that outlasts the resume is not compared again. TCP as a rule breaks it, and only TLS between the nodes makes sure that it carries none of the new WAL.

## Why a deposed primary takes no writes

`hold` shuts it down before its lease can end, and the watchdog does if `hold` cannot. Neither is done until every backend has ended or been killed, since one can
outlive the postmaster. If both are killed or frozen, the kernel tells the postmaster to shut down before the lease can end, with no help from any process ([fuse.go](../examples/postgres/fuse.go)).
`tenure-postgres` only ever starts it again as a standby, and nothing else can start it: `pg_ctl start` fails with `could not create file "postmaster.opts"`. To take a directory out of the cluster for good, remove that link.
`hold` also runs the demote hook twice a second on each standby, where it does nothing unless somebody has promoted that by hand.
The kernel also kills the postmaster, whose death kills every backend, and up to 127 of those that `hold` has been told of twice a second.
A process can outlast SIGKILL, as on a hung disk. So whatever the server sends also waits for its parent, a second `tenure-postgres`, which lets nothing go once the lease may have ended ([deadline.go](../examples/postgres/deadline.go)).
That [slows every query](bug-pg-frozen-postmaster.md), and a server whose parent is frozen answers nothing.

A primary commits an empty record once a second. If that has waited for 10 s, or three ttls if that is longer, while both of the others are live, and neither refuses its connections or is catching up, it gives way to them ([stall.go](../examples/postgres/stall.go)).

A commit that is waiting for a standby stays hidden until one has it, or the primary has gone. PostgreSQL itself would show the row if the wait were cancelled, as by a driver's timeout, or ended by
`pg_terminate_backend`, a shutdown or the postmaster's death, and a retry would take that for committed. So the server's parent holds such a backend until the commit is acknowledged ([cancels.go](../examples/postgres/cancels.go)).
It learns of that by the log and the backend's title, so not even a superuser can set `log_min_messages` or `update_process_title` for a role, a database or a session ([pins.go](../examples/postgres/pins.go)).
**A cancel therefore does not end that wait**, so give the driver a timeout that closes the connection. A primary that has such commits and no standby cannot shut down, and is killed. Every line of the log waits for the parent, and the server dies with it.

## What is tested

In `make acceptance` ([postgres_test.go](../verify/e2e/postgres_test.go), [postgres_members_test.go](../verify/e2e/postgres_members_test.go)), an application writes to all three nodes the whole
time. Every committed row must survive, and no write may be acknowledged under one token after one under the next.

- While every Tenure server is replaced, the primary's machine dies with one standby behind, and the next primary is cut off from
  all but the application. Then a primary's `hold`, watchdog and postmaster are frozen, with the kernel and its parent kept from ending it, and then the shard is moved.
- The only node left running lacks the last commits.
- A postmaster is killed with a backend that lives on, and rows that no standby has. Nobody is cloned, and no standby restarts.
- One of its processes will not die, as on a disk that has hung.
- Two reigns begin on the same timeline, at the same LSN.
- Both standbys crash while they are changing timeline, and the primary with them.
- The shard is moved to a node that cannot start.
- A standby is promoted by hand, loses its disk, is left half rewound, or falls too far behind.
- The primary is lost just as a clone has been put in place, or while a standby has missed the news of two switchovers.
- An old primary returns when the WAL for a rewind has gone, or somebody overrides `synchronous_standby_names`.
- A second database is started on the same shard, or with the same names. A fourth node is started, empty or from a copy, and then takes a dead member's place.
- Crashes and moves come faster than they can be recovered from, and so do late news and lost disks. `-storm 10m` makes those two tests longer.

[postgres_mishaps_test.go](../verify/e2e/postgres_mishaps_test.go) has old copies, power cuts, renamed data, an outsider with the lease, and most other mishaps that this page names.
[postgres_forks_test.go](../verify/e2e/postgres_forks_test.go) imitates a resumed primary, without a hypervisor. [postgres_surroundings_test.go](../verify/e2e/postgres_surroundings_test.go) has full servers, changed modes and containers.

## Settings

Each node has its own `postgresql.conf`. A rewind or a clone brings the primary's. `synchronous_standby_names`, `restart_after_crash`, `shared_memory_type`, `dynamic_shared_memory_type`, `recovery_min_apply_delay`, `log_destination`, `log_min_messages` and `update_process_title` are on the command line, so to set them does nothing, and `huge_pages = on` does not start. A lower `max_connections`, or any such limit, takes effect once a node that has been restarted with it is promoted. A standby restarts by itself if its primary's is higher. Leave `primary_conninfo`, `restore_command`, `local_preload_libraries`, `session_preload_libraries` and the `recovery_target` settings alone, with `alter system` too

## How long commits stop

From the fault to the first commit, as the median and the worst. `make failover` measures it ([verify/failover](../verify/failover/main.go)).

| | faults of each kind | the primary's machine is lost | its postmaster is killed | a switchover |
|---|---|---|---|---|
| this example, with a ttl of 1 s, on five cores of a crowded machine | 11 | 1.44 s, 1.58 s | 0.67 s, 0.78 s | 0.73 s, 0.83 s |
| an earlier version, on five cores of a less busy one | 11 | 1.21 s, 1.26 s | 0.30 s, 0.33 s | 0.34 s, 0.40 s |
| one before that, which let applications in at once | 21 | 1.16 s, 1.29 s | 0.19 s, 0.26 s | 0.23 s, 0.32 s |
| the same with 2 GB of rows (`FLAGS=--ballast=2000`) | 11 | 1.10 s, 1.16 s | 0.22 s, 0.23 s | 0.27 s, 0.31 s |
| Patroni 3.0.2 on etcd 3.4: `ttl` 20, `loop_wait` 1, `retry_timeout` 3 | 11 | 23.7 s, 24.5 s | 3.3 s, 3.8 s | 3.8 s, 3.9 s |
| the same with 5, 1 and 2, below Patroni 4's minimum (`--patroni-ttl=5 --patroni-retry-timeout=2`) | 11 | 8.4 s, 9.6 s | 2.9 s, 3.6 s | 3.8 s, 3.9 s |

Both have synchronous replication and PostgreSQL 15, and neither lost a committed row. They ran on loopback, all but the first two on a quiet VM of 32 cores, with one
writer that pauses 5 ms between rows; Patroni's six clusters ran at the same time. The first row's machine was shared with other work, and the present code has not been measured on a quiet one. A real network adds its round trips, and a standby that is behind with
replay adds that. A lost machine is one whose processes are all frozen, so that no connection is closed. The [journal](postgres.md) says where the time goes.
