# A PostgreSQL failover that survives its administrator

## The problem

The example lost no row in a hundred crashes. Somebody then tried it as a new administrator would, and wrote a script for each thing that went wrong.

| what was done | before | now |
|---|---|---|
| `max_connections` is lowered on all three | no node could start | commits go on |
| a long read on one standby, and the primary is lost, with a ttl of 2 s | 31 s without a commit | 2.3 s |
| the same with replay paused | for good | 2.7 s |
| the primary reaches Tenure and neither standby | for good, with a healthy status | 9.1 s |
| the URL of the README, and a lost machine, with a ttl of 1 s | minutes | 4.5 s |
| PostgreSQL is frozen, with a ttl of 1 s | 8 s | 1.6 s |

Each figure is one run of its script, except the last, which is a median of 11. The hour's soak ran on `8ee9a0e`. [Adoption](postgres-adopt.md) has an entry of its own. Of the options below, only the chosen ones were built.

## Lowering a limit

A standby will not run with a lower `max_connections` than its primary had. PostgreSQL's advice is to restart the primary first. But our nodes only ever start as standbys, so none could be first.
To start each with the greater of the two values makes them start, and then the limit never comes down: whoever is promoted has the old value, and hands it on.

| how a lower limit gets into the WAL | why not |
|---|---|
| restart the primary in place, as Patroni does | it would have to keep its lease while its server is down, and a second path would make primaries |
| write the lower value into `pg_control` | the check is there for a reason, and the file has a checksum and a layout for each version |
| restart the winner with `hot_standby = off`, and promote that | it replays its WAL again after it has promised, where we cannot ask it how far it got |
| **promote it, and restart it inside the promote hook** | chosen. `hold` already treats all of that hook as one promotion, which it may abort |

One rule then serves standbys in both directions: restart when the primary's limit is above what the server has, or below what we had raised it to. In the hour's soak, a rolling restart stopped commits for 0.75 s at a time, as a median.

## A primary that cannot commit

| how it knows | why not |
|---|---|
| no standby in `pg_stat_replication` | a standby behind a cut link is listed for a minute, and a hung disk is not seen at all |
| the standbys' LSNs stand still while its own moves | an open transaction's WAL is not flushed, so an idle database looks stalled |
| **it commits something, twice a second** | chosen. It costs a transaction id and a small record each time, and `status` and the marks use it too |

The harder question was when *not* to give way. The primary cannot ask the two that it cannot reach, and a node may not write to Tenure without the lease. So it gives way unless it knows of a reason not to: Tenure says
that one is dead, one answers that it is not whole, or one is catching up. Without the second, a primary that was being cloned would give way, and so abort the clone, for ever.

Of the 9 s, six are the three ttls, and two are spent finding out that the peers do not answer.

## A frozen server

The check hook allowed three tries of 2 s, whatever the ttl. It has gone, and the monitor hook asks instead, which also saves two processes a second. It keeps one session, and gives that a ttl. A second watch makes
a new session each time and gets three, because a new session is the first thing to be slow on a busy server. Any refusal counts as an answer. Before, a server that was merely full would have been failed over.

## Readers

To set `max_standby_streaming_delay = 0` in the sealed role looks right, but recovery does not read its settings while it waits for a reader. So a node that is sealing resumes replay, and ends the open transactions if recovery is waiting for one.

It still has to replay its backlog before it can promise. With 258 MB of it, commits stopped for 2.4 s at a ttl of 1 s, in one try. A promise of the *received* position would need no replay, but also gives no evidence that the receiver
has gone for good, and [that evidence](postgres.md#sealing-without-a-restart) is what the argument rests on. We left it.

## What the long runs found

- **The fix for readers did nothing, and its test passed.** It came after the wait for recovery's next round, which is just what a reader holds up. The test passed because the holder's promote hook timed out after 10 s, and
  the stop hook restarted it. The first soak that paused replay found it, and the test now gives the hook an hour.
- **Every quick failover took 0.55 s.** A figure that steady is a timer. HAProxy waits out its connect timeout before it retries a refused connection, so the application's one attempt slept through the failover. With `retries 0` it was 0.36 s on the same cores.
- **Two things could be interrupted for ever, on a machine that was short of CPU or disk.** A node that was submitting to an adoption was told of that adoption every 2 s, and began again. And a lone holder now gives the lease up
  every few seconds, and each new token made its peer abandon a start that had become slower. Each has a test that makes the step slow.
- **A mark stood still while replay was paused**, though the standby went on acknowledging. We saw that only on reading what `adopt` printed. A mark now also advances to the end of any probe that the standby has flushed.
- **One switchover in the hour stopped commits for 29 s.** That node's lease had lapsed soon after a promotion whose hook had left a server running. `hold` cannot know what such a process may yet do, so it kept its next lease
  until `--promote-time` was up. A lapse in the middle of any promotion does the same. A shorter `--promote-time` would kill a node that has a long backlog to replay. But our stop hook kills every process that could promote, and so `hold` can now be told that, with `--stop-is-final`.

A reviewer who played the administrator found two more. `alter system set recovery_min_apply_delay` on one standby kept it from sealing, and a restore's leftover `recovery_target_time` made `adopt` hang. Reporting them was not enough,
so the settings of recovery are now taken out of `postgresql.auto.conf` at each start and each seal. And after the superuser's password had been changed, `status` looked healthy, because its session was already open. It now makes a new one.
