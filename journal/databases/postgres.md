# A PostgreSQL failover with no restart and no clone

This is about `examples/postgres`, which [a driver](postgres-driver.md) has replaced. The last commit that has it is 1a45d445. The entries named `bug-pg-*` are about it too, except [pg-locked-catalog](../bugs/pg-locked-catalog.md).

## The problem

The [first example](hold.md) was safe, and nobody would have run it. It found a dead primary by three failed checks, half a second apart. Each
failover restarted the peer once and the new primary twice. Then both standbys were copied afresh, and commits waited for the first copy, so the outage
grew with the database. A move took 1.3-1.4 s with next to no data.

The argument had to stay: two nodes seal for a token, and the holder has all that the other has. Each restart and each clone was there to make one
step of it evident. So the work was to find other evidence for each.

## Noticing

| how `hold` could learn of a death | why not |
|---|---|
| check more often, and believe one failure | a process and a connection for each check, and one slow answer becomes a failover |
| run the database as its child | not every database can be, and one database may serve many shards |
| watch a pid file | it suits one kind of database, and the id may be stale |
| **a hook that runs for as long as the database does** | chosen, as `--monitor`. The example's waits on a pidfd |

Only the last was built. Its word is not proof, and need not be: it begins an ordinary demotion, and the lease is released after that. From `hold` stepping down to
the end of the demotion took 12-16 ms in three tries. A dead postmaster is not a dead primary, for a busy backend does not notice. So demote now shuts down, or kills, every
process that works in the data directory. The first example asked `pg_ctl`, which looks at the postmaster alone.

## Sealing without a restart

A reload that removes `primary_conninfo` ends the WAL receiver. The hard part is to know that this has happened, and that replay has used up the WAL. Recovery waits in
`RecoveryRetrieveRetryInterval` when it has nothing to read, but it can also wait there just after losing its receiver, with WAL on disk that it has not read. A position taken then
could be short of an acknowledged commit. We found that by reasoning about recovery's loop, and did not provoke it.

| the evidence | why not |
|---|---|
| restart, and then see the wait | the first example's. It replays everything since the last restartpoint |
| promise the received LSN, and do not wait for replay | just after a change of timeline it can be the old timeline's, and claim a reign that the node has not reached |
| wait until the replayed LSN is the received one | it never is, if the last record is torn |
| ask `pg_waldump` for the next record | a failure to read looks like the end of the WAL |
| **give the sealed role a `restore_command` that touches a file** | chosen. Recovery runs it before it reads `pg_wal`, and with no receiver. So the file shows that the reload has arrived, and a wait after it is for want of WAL |

The new primary's second restart put `synchronous_standby_names` in force in every process before the first commit. Now no role ever leaves that setting empty: a standby's names
a standby that does not exist. A process that is late with the reload can then only hold a commit back. As a side effect, a standby that is promoted by hand can commit nothing.

## Following without a clone

A clone made two things true at once: the standby's WAL was a prefix of the primary's, and its record of the reign was true. The plan in the old README was to connect under a name that does
not count, catch up, record the reign, and connect again. Raft needs no such step, because a log's last term is read from the log. So each reign is now recorded with its first LSN, a standby takes the primary's whole
history before it connects, and its reign is *computed*: the last that begins before the end of its WAL. (How the history gets there has [since changed](#what-the-argument-had-taken-for-granted).) Any commit that it acknowledges lies past that point.

The same history says whether `pg_rewind` can be believed. That tool knows only timelines, and two nodes that are promoted without hearing of each other take the same one. We thought of making
timelines unique, by giving each node every third number and planting history files for those that it skips. Standbys would fetch the planted files and archives would keep them. Instead a node whose history is not a prefix of the
primary's is cloned. Its reign committed nothing, or the primary would have it. A node that was told of a timeline and never reached it deletes its files when it seals, since the number may come again.

A rewind destroys the data before it mends it, and a node that is half rewound cannot promise. Two such nodes would leave a cluster that never again has a primary to clone them from. So a node rewinds only while
the third is following, and otherwise it clones, which destroys nothing. That is slow just when commits are waiting for it. The other way out is for a node to promise without its database, which needs a port and
authentication of its own, where SQL gives us both.

## What a longer storm found

A test crashes a node, kills a postmaster or moves the shard about three times a second. Five runs of 80 to 150 s passed. The sixth ended with a standby that had said "Consistent recovery state has not been yet reached"
for over two minutes. It had crashed 0.2 s after it began to follow a new primary.

A standby streams a new timeline from the start of the segment in which that begins, and recovery prefers the new timeline's file to the old one's. Until streaming passes the switch, then, the new file *hides* WAL that the node has. PostgreSQL
does not mind, because it expects to go on streaming. A sealed node may not. The run's files were gone, but a test that plants such a file leaves both standbys unable to start. The clone had spared the first example all this.

Thinking it through showed something worse, which we never saw happen. With an early enough restartpoint the node would become consistent, at a position before reigns that it had in fact reached. It would then have deleted their timelines as
never reached, with commits that it had acknowledged. There are two rules now. Before the server starts, a timeline's first segment is removed if nothing is written where the reign begins. And a seal forgets only the last timeline, and then looks again.
No test reaches the second rule while the first holds; it is for a power cut that leaves holes in such a file.

The same run showed a move to that standby stopping commits for the whole of `--promote-time`, since a move has no canvass in which to decline. The promote hook now first asks what the position hook would.

## What the argument had taken for granted

Somebody who tried the example as a new administrator would lost committed rows in three ways, and was left without a primary in a fourth. Each was a premise that the argument used and no code kept.

**That a node keeps what it has acknowledged.** We had been proud that "the old data serves until the new is whole". A node that was streaming went on acknowledging while its
replacement was copied, and then promised with the copy. Now a clone begins by stopping the server. To seal it and leave it up for reads would do for data that is whole, but half rewound
data cannot be drained, and one rule is better than two. The same premise fails if an empty node, which has no promise to go by, believes a late watch and clones a deposed primary. So a clone first has Tenure check the token.

**That there are three nodes, of one database.** Anybody who watched the shard could follow it under the name that counts, and a node with other data took that for a reason to clone.

| where to say who belongs | why not |
|---|---|
| put the system identifier in the shard's name | two databases would never meet, but an empty node does not know the name, and a fourth node is still counted |
| name the members in `synchronous_standby_names` | the fourth is not counted, but a stranger can still take the lease, and with it the first database's primary |
| in each node's directory only | the same, and an empty node has nothing to go by |
| in Tenure only | a rolling change of `--shard` and `--peers` could leave one node in two different threes |
| **in both** | chosen, as the charter |

Only a holder may write metadata, so the first node takes the lease for a moment, before it starts `hold`. Had the promote hook written it, two databases that start together would both be standing by the time
that one of them found out. A charter is for good, so it needs a peer that agrees, and a node's own binds it only from its first promise: a slip in one unit file can be put right.

**That WAL arrives after its history.** A follower copied the primary's history and then connected. But a standby that is late with the news reconnects to the old primary's address, where it finds a standby that will relay the new
timeline. With a timeline that had no token, it took itself for promoted by hand, and would not promise. One lost machine then left no primary.

| | why not |
|---|---|
| pin `recovery_target_timeline` | it takes a restart to change, at every failover |
| connect with `target_session_attrs=primary` | the old primary may be promoted again |
| a replication slot for each reign and member, so that no other server will stream | slots hold back WAL and vacuum, and a standby fetches the timeline's history before it asks for one |
| promise only as far as the last known reign | such a node cannot lead, and it may be the one that is ahead |
| **send the token with the timeline** | chosen |

Only the last was built. PostgreSQL makes a timeline's history file by copying its parent's, comments and all, and a standby fetches it first. So the token is written there, and the separate file has gone, with the steps that copied and checked it.
The script that showed the fault waited 60 s in vain. It now has a primary after 2.6 to 2.7 s with a ttl of 2 s, in three runs. Nine more, which shared two cores with other clusters, said 2.4 to 6.1 s.
We have the logs of one that said 5.2 s. There the next primary led 3.1 s after the lost one had begun to, and the rest was the script's own slowness in seeing it.

Reading the code for more such premises found these. Nobody had met them, and each has a test that fails without its fix.

| the premise | what would have happened | now |
|---|---|---|
| a rewound node can get the WAL from the fork | after a long absence it waited for ever, and could not promise | it clones |
| `role.conf` sets `synchronous_standby_names` | after `alter system`, a primary committed alone, for good | [it is on the command line](../bugs/pg-overridden-quorum.md) |
| a standby's role names nobody | a primary that restarted while Tenure was away kept its role, and could commit if promoted by hand | it starts sealed |
| a token has one holder | a node that was given another Tenure could count a promise made to a rival | a promise names the holder |
| node names are unique | a second database's `pg1` would end the first's by registering | it waits, and says why |

Every connection now costs one more query, for the charter. These are the medians of `make failover`, old and new by turns, on two cores of a very busy machine and with the data in memory.
The first three runs had 7 faults of each kind, and the last two had 21 switchovers. The old code's own spread is wider than the difference, though a switchover may be a tenth slower.

| | before, s | after, s |
|---|---|---|
| a lost machine | 1.38, 1.34, 1.35 | 1.32, 1.32, 1.34 |
| a killed postmaster | 0.73, 0.62, 0.65 | 0.63, 0.70, 0.74 |
| a switchover | 0.57, 0.79, 0.65, 0.74, 0.59 | 0.71, 0.75, 0.76, 0.71, 0.74 |

Two premises are left. A node that is put back from an older copy of itself cannot be told from one that was only switched off. And a node in the middle of a rewind cannot promise, since promises are read through its server; if the
primary is lost for good just then, the third node has every row and is not promoted. Both want a command by which an operator says which directory is the truth.

## Why it is no longer a shell script

There are now histories to compare, files to replace durably, and waits of a few milliseconds. `pg_ctl` looks ten times a second, and each `psql` is a process and a connection. We did not try to make the script quick.

## Where the time goes

One switchover, from the logs, on a busy machine:

| | ms |
|---|---|
| the old primary shuts down, and the lease is released | 51 |
| the lease is granted, a peer seals, and then the holder does | 48 |
| PostgreSQL promotes | 31 |
| the standbys connect, and are streaming the new timeline | 23 |

They stream from the start of the WAL segment, up to 16 MB, before they can acknowledge anything new. A lost machine adds what is left of the ttl. The medians are in the example's README:
1.16 s for a lost machine, 0.19 s for a killed postmaster, and 0.23 s for a switchover, against Patroni's 8.4, 2.9 and 3.8 s at best. With 2 GB of rows they were within 0.07 s of those. That is with little written since the last checkpoint.
On a busy machine, the first switchover after loading those rows took 0.97 s. The benchmark's light writes seldom leave an old primary ahead, so it does not time a rewind, which no commit waits for.

Patroni was given what help we could find. Its switchover is asked for through its API, not `patronictl`. After a crash it restarts PostgreSQL in place; told to fail over at once (`primary_start_timeout: 0`), it was slower, 4.7 s
in three tries on a busy machine. With a `ttl` of 3 and a `retry_timeout` of 1, it did not recover from a lost machine in two minutes, and a switchover failed; both times it logged that it could not reach etcd.

## Wrong guesses

- **A process that is killed dies at once.** Of 270 kills on a busy machine, five took 1.8 to 3.1 s, in five clusters at the same moment, with the stop hook timing out again and again. We take it that the shared
  disk had stalled, and that the hook was waiting for processes that were stuck on it. A disk that hung for good would have meant no failover at all. A process that has been sent SIGKILL never runs again, so the hooks no longer wait for it.
- **A short retry interval would make sealing prompt.** At 20 ms, a sealed standby logged fifty lines a second for as long as there was no primary. A reload wakes recovery anyway, so we send those instead.
- **The README's way to set a password would work.** `postgres --single` hung, waiting for the standby that does not exist. We knew only because the tests were made to follow the README.

The README's figures were taken before this and the mending of hidden WAL. After both, on a busy machine, the medians of 11 were 1.11, 0.14 and 0.18 s, and the worst 1.16, 0.16 and 0.26 s.

## What the tests can see

Each of these was done to the example, and a test in `verify/e2e` failed.

| taken out | what the test saw |
|---|---|
| the comparison with the peer's promise | a committed row was lost |
| demote and stop | a write under an old token, after one under the next |
| the comparison of tokens in histories, leaving timelines | a standby that never came to have the primary's rows |
| deleting a timeline that was never reached | the next primary took the wrong timeline |
| the rewind; the monitor hook | no rewind; a death that was left to the checks |
| killing the backends of a dead postmaster | one outlived its reign |
| removing a segment that hides WAL | no primary after both standbys crashed |
| not waiting for the killed | no failover while one process would not die |
| stopping the server before a clone | a committed row was lost |
| the token in the timeline's history | no primary after one machine was lost |
| Tenure's charter; the comparison of charters on connecting | a second database, or a fourth node, that was not refused |
| declining a move | no commits while the successor could not start |
