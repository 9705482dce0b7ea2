# Edge cases

The manual gives the rules that a user needs. This page has the timers and rare cases that it leaves out. Each section links to the decision behind it.

## Choosing a holder

The decision is in [choosing](choosing.md).

A candidate that is behind another is chosen only in these cases. A `max_lag` bounds the loss in all but the first.

| case | what happens |
|---|---|
| An operator has moved the shard. | The named node gets it, at any position. |
| An operator has paused the shard. | Only its last holder is asked. |
| An operator has drained the further node, or has just revoked its lease. | That node comes after the others. |
| The further node has had its tries. | It comes last, even after a drained node. |
| The further node declines, as when its position hook fails. | A standby is asked once more, 0.4 s later. Then the choice goes on without it. |
| The further node lives, but does not answer. | It is asked for 1.2 s, and then all are asked again. If it is silent for a second time, the choice goes on without it. |
| The further node has died or stopped, and the others have not. | The choice goes on at once. So to restart the holder's `tenure hold` is to fail over: let a standby catch up first. |

### Candidates that are coming back

If every candidate that answers has just come back from an absence, the choice waits for those that are still missing. The same holds when it was the servers that were away.
The wait ends at the first of these:

- The missing candidates answer, or the process that last held the shard does.
- For 4.5 s no candidate of the shard has come back, nor a crowd of other nodes. With heartbeats under 500 ms apart that is 2 s plus five heartbeats.
- It has lasted twice as long as the absence, or 10 s.

When a zone or a machine is lost, the remaining candidates have not been away, so the failover does not wait. Nor does a node that reports no position.
A live candidate that does not answer is asked for 2.4 s before it is passed over.

A node that has restarted while the shard was vacant counts as having come back, however quick that was. If all that answer have, the choice waits until the shard has as many candidates as any of their shards had,
but for no more than 4.5 s after the last of them started. So if you stop all of a shard's nodes, start them together or the furthest first, or set a `max_lag`.

### Candidates that fail

A *failure* is a release that nobody asked for and that the node did not call planned. A lease that is revoked for lateness is one too, and so are a node's deaths after its first.

| after | what happens |
|---|---|
| one failure | The node is chosen again at once if it is the furthest. If it declines, it is asked again for 2 s, unless it said that its replica is down. |
| each further failure | It is chosen again only after a pause of 0.5 s, then 1 s, then 2 s each time. |
| three failures over at least 5 s, or five if its leases last over 10 s | It has had its tries, and the other candidates have theirs. |
| a further promotion that took over 30 s to fail | The same. The node must release with the reason `NEVER_LED`, as `tenure hold` does. |
| another holder has handed the shard over, died, or led for 30 s before its first failure | Each node that has had its tries has one more. |
| all have had their tries | The furthest goes on trying. One of the others has a turn whenever it has gone untried for 30 s. |

After three failures by any of its holders, a shard counts as unled in the status, in `tenure_unled_shards` and for `TenureShardsUnled`, even while it has a holder.
That ends when a lease has lasted twice as long as the last one that failed, plus 3 s, or for three minutes.

Failures are forgotten when the shard has had none for three minutes, not counting a promotion that fails after another, and when Tenure's leader changes. A holder that hands the shard over by plan, or for a move, is cleared of its own.

### The last known position

The position is in the log. It outlasts elections, restarts of the servers, and the stopping of all the shard's nodes. It is dropped once a holder leads while no candidate asks for a bound.
It is also dropped if the shard has no candidates and its room is needed in a full table.

## Pauses and retired shards

The decision is in [pauses](pauses.md).

- Leases still run out, and a node whose lease has lapsed must still stop leading.
- A shard that has never had a holder is granted as usual. So is one that was vacant before the pause, if the leader no longer knows who held it: it had no candidates, or the leader has restarted since.
- `tenure lease move` overrides the pause for one shard. So does `tenure node forget` of its last holder. A drain and rebalancing leave paused shards where they are.
- A `max_lag` still applies to the holder that comes back. Without one it gets its shards at any position, so resume first if it has lost its disk.
- A pause outlives elections and restarts of the servers. No wall clock ends it, and time in which the cluster does not serve is not counted. A restored cluster has none.
- Pausing the same prefix again replaces its time. A pause lasts from 1 s to 7 days, and 64 prefixes can be paused at once. The empty prefix `""` is all shards.
- A prefix that no shard has is refused. `resume` takes the prefix exactly as it was paused.

`tenure node forget` refuses a node that is still heard from. One that was only cut off is told `STALE_INCARNATION` when it returns, and must be restarted. If the name is used again, its incarnation and tokens still rise.

A retired shard's metadata is deleted 4,096 keys or 4 MiB at a time, so other writes are not held up. If the command is interrupted, run it again: until then, some keys may be left.
A cluster remembers the last 1,048,576 retired names, and so do its backups, which count each as a key.

## Draining and rebalancing

The decision is in [rebalancing](rebalancing.md).

The leader asks for only as many shards as it can grant again in about 0.2 s, and for none while a failover is keeping it busy. So a larger drain takes longer,
and leaves no shard unled for longer. Holders that need more than 0.2 s to stop are asked for about 10,000 shards a second in all.

### What is even

A node can lead only the shards that it stands for, so one with 20 replicas cannot reach a mean of 30. A node's *share* is what it holds when the loads are as even as
the candidacies, the priorities and the preferred zone allow. Every shard counts the same, however busy it is.

Nothing moves while every node is less than a tenth from its share and no holder is outranked. Once that is not so, the leader evens the loads out exactly.
One node takes part in at most four moves at once, and one more for every 16 leases that it holds.

These are left alone:

- Drained and silent nodes, and candidates that say they are unfit, are given nothing. Nor is a node that came back under 3 s ago, or one that has lately failed to lead the shard.
- A shard stays where it is if its prefix is paused, if `tenure lease move` is moving it, or if its holder does not stand for it and so could not take it back.

A shard that you have moved by hand is not pinned afterwards. Under `--auto`, use a priority to keep it there.

### What a move does

1. The leader asks all of the shard's live candidates for their positions, the holder among them. The target has *caught up* if it reaches the furthest of the others within
   about 0.2 s. If it does not, or anybody fails to answer, the move is *abandoned* and the holder is not disturbed.
2. The holder is asked to yield. If it has not released within 30 s, the move is abandoned.
3. The vacant shard is canvassed like any other, so it goes to whichever candidate is furthest ahead now that the writes have stopped. Among equals the target comes first, and then the old
   holder. If the target has died, declines or lacks the last writes, the move is *diverted*, and the shard is led all the same.

So have your holders answer with the position of their latest write, and let the replicas receive it before you release. A holder that declines is left out of the comparison.
If nobody but the target gives a position, the shard is not moved. A node that keeps no positions always counts as caught up.

When a shard's move fails, other shards are moved in its place. If it is still needed it counts as *stuck*, and is retried after 10 s, and after twice as long each time, up to 43 minutes.
`--dry-run` names the stuck shards, and running the command again retries them at once.

### When it stands still

No move begins during a storm, for 3 s after one, or in a new leader's first 3 s. A storm is more than one lease in 200, and more than 16, changing hands in a second for other reasons,
or held by nodes that have fallen silent. No move begins either while the log is slow, or the servers are behind with their calls. A dry run waits too, and says why.

## Healing and repairs

The decision is in [healing](healing.md).

After a replacement, healing *rests* for `--at-most-every`, however the change ended, and even if you turn it off and on again. An election does not restart the rest. A server that has restarted counts it from its own start, so it may last longer, and never less.
To replace a second voter sooner, use `tenure cluster replace`, or lower the time.

| if | then |
|---|---|
| a majority is down | nothing, since a reshape needs one. That time is not counted against any voter |
| the leader changes | the new one counts `--dead-after` from the start |
| the voter is cut off from the leader, and another member hears it | it stays |
| the voter is slow, or keeps restarting | it stays, as long as it is heard. Replace it by hand |
| the voter catches up before the spare has its vote | the change is cancelled, and the spare is a spare again |
| the voter comes back later | it retires. Empty its directory, and it can be named as a spare |
| a spare answers at the voter's own address and name | that one is swapped in at once, and no named spare is used |
| a spare is down, is in another cluster, holds a backup or another cluster's data, or has too old a build | it is passed over. The leader looks at each one every second |
| the spare is silent for 5 s while it catches up | each other ready spare is tried once, and then the change is cancelled |
| the spare answers, but fetches and stores nothing for a minute | each other ready spare is tried once, and the last is waited for |
| you reshape or cancel while the spare catches up | yours wins. After a cancel the leader tries again when the rest is over, unless you turn healing off |
| the cluster is restored or recovered | healing is off, since a backup has no servers in it. Name the spares again |

A repair gives way to any reshape that you ask for,
and is cancelled if its server falls silent for 5 s, or if the voter that it would replace is heard again. A server that is wiped during your change gets its vote back only with that change, so cancel one that waits for a dead newcomer.

### The log that is kept meanwhile

A newcomer downloads a snapshot, and then needs every entry since. So every server keeps all that is written during a download, and one snapshot is enough.
At 60 MB of writes a second, a download of 30 s keeps 1.8 GB. The log shrinks again as the newcomer catches up.

- The log never takes more than half of the room that the disk has for writes. On a disk that is nearly full, the log may therefore outrun a download.
- A server that is not downloading may lose 2 GiB of ground, or an eighth of the disk if that is less. Then it needs a snapshot.
- `--log-limit` replaces that 2 GiB, and also bounds what is kept for a download.

## `tenure hold`

The decision is in [two-primaries-under-hold](two-primaries-under-hold.md).

The monitor hook may read descriptor 3. Ten times a second `hold` writes a line there, with the time by which the database must have stopped, in nanoseconds of `CLOCK_BOOTTIME`.
The PostgreSQL example sets a timer of the kernel's by it.

Hooks have no terminal. What they print goes into `hold`'s log, and is dropped if that is not being read, so a broken pipe or a full disk
cannot stop a hook. The same goes for a database that a hook leaves running, even after `hold` has exited.

**A lease is not released while a promotion may still take effect.** A move, a drain or SIGTERM waits for the promote hook to finish.

| how the promote hook ends | what happens before the lease is released |
|---|---|
| it succeeds | demote |
| it succeeds, and processes that it started outlive the demotion | they may be the database, so they are not killed. `hold` waits until they end or `--promote-time` is up, and demotes again |
| it fails | everything that it started is killed, a database too; then demote |
| it is late or is killed, or the lease lapses | everything that it started is killed; then stop, and demote until `--promote-time` is up |

A hook is late after `--promote-time`. For those waits it is counted afresh from the hook's end, since a hook that was paused may have handed work on at the last moment. The shard is unled meanwhile, so set it no higher than you need. On Linux
"everything" includes what has left by `timeout`, `setsid` or a double fork; elsewhere it is the hook's process group. A process that `hold`
may not kill, as under `sudo`, is waited for however long it takes. So that they can be found even if `tenure promoter` is killed, the hook's processes
have a very large hard limit on file locks (`ulimit -x`), which Linux does not enforce. Leave it alone.

**What no sidecar can see** is work that a hook hands to another process or machine, by `ssh`, `systemctl` or a request to the database. So the
promote hook must wait for such work, whether it is going to succeed or to fail, and `--promote-time` must cover it. The stop hook should
cancel it, as killing the database does. If the hook did not wait, or the work takes longer than `--promote-time`, it can take effect beside the next
holder. The next demotion, due within half a second, undoes it. Until then only the token protects the data.

**The next holder waits out a promotion that was not seen to its end,** as when the node was cut off, or died. Before the hook begins, `hold` records it in the
shard's metadata, as `tenure-hold/promotion`, and it deletes that once the hook and all that it started have ended, or `--promote-time` is up. Leave the key alone.
A `hold` that finds another database's record waits for that node's `--promote-time`, and for its next demotion (67.5 s in all, by default), and logs that it does.
While Tenure cannot write the record, nothing is promoted. Full disks do not prevent that: it is paid for from their reserve. Once 64 MiB of that have gone, each leader takes only some ten thousand more.

**`--stop-is-final` spares the record and the waits for `--promote-time`** after a promotion that was cut short. Give it only if `hold` may kill everything that the promote hook starts, so not with `sudo`,
and if the stop hook cancels whatever was handed on. `hold` then runs stop once the promote hook has ended, and is done. If a reign ends within `--promote-time` and a process of that hook's outlasts the demotion, `hold` kills that, and then runs stop.
Since root's `su` would reset that limit, a `hold` with `CAP_SYS_RESOURCE` gives the hook a UTS namespace instead, so do not set the host's name from it. Where it cannot, or outside Linux, it logs that it does without the flag.

**A lease is not kept for a database that `hold` knows may not be leading.** A node whose demote or stop hook is failing declines the shard, and gives
back within `--demote-time` a lease that reaches it all the same, as by a move. So does one whose database is still watched by an earlier `hold`.

A demote or stop hook that is late is killed. What survives that, under `sudo` or on a stalled disk, is a *stray*, and may strike a later reign. On Linux `hold` watches
every process in a stray's session, also those that a watchdog or an earlier `hold` has left. While they sleep, the node may lead. As soon as one runs or ends,
the node demotes and releases, and it declines for as long as they go on running. The log names the sessions, which `ps -s` lists.

`hold` cannot see a demotion that was handed to another machine, a database that restarts as a follower, or a stop hook that takes other shards down with its own.
For those, **`--check` must fail on a follower**. With a mere ping, the shard stays unled under a live lease.

**What protects the data if `hold` fails.** For each lease, `hold` starts a second process, a watchdog, and keeps telling it the deadline.

| what happens | what protects the data |
|---|---|
| the node is cut off from Tenure | `hold` demotes before the lease can end |
| `hold` is killed | the watchdog kills a promotion that is under way, and runs the stop hook at once, and the demote hook too if that fails. If the promotion may still take effect, it renews the lease and goes on demoting, until `--promote-time` is up or a new `hold` has taken that over, and will not exit sooner. A new `hold` first waits for those of the promotion's processes that could not be killed. Then, unless `hold` came back first, it releases the lease, so the shard does not wait for the ttl. If `hold` had several shards, one that was being moved does wait |
| `hold` is frozen | the watchdog does the same `--stop-time` before the lease can end, but releases nothing: `hold` may yet thaw |
| the watchdog is killed | `hold` demotes and releases |
| both are frozen or killed, and there is `--pids` | the kernel kills the database and aborts a promotion, with whatever its hook has left running within `--promote-time`: at once, or half of `--stop-time` before the lease can end |
| both are frozen or killed, or the stop hook does not work in time, and there is only `--fenced`; or the whole machine is paused and wakes | **nothing in `hold`.** The old leader can run beside the new. Only the token helps: replicas or storage must refuse any token below the highest that they have seen |

A search such as `pgrep -f` also finds `hold` and whatever has started it, since their command lines have the hook in them. Those are left out.

A process that starts later is covered a tenth of a second after `--pids` has first named it. A freezer of cgroup v1 holds back even SIGKILL.

## The Go client

The decision is in [client-leases](client-leases.md).

The package releases by itself a lease that you have not
been given within a ttl: one that resumes when there is no `OnLease` and is not acquired again, or a new one whose `OnLease` has not returned from the last.

**Stopping.** `node.Close` withdraws and ends the leases. From then on each lease's `Remaining()` counts down the `Margin`, and
its token is released when that has run out and `OnLease` has returned. Call `lease.Release` as soon as you have stopped, and another
node takes over at once. An `OnLease` that does not return keeps its own shard, and delays the others by a second. `Close` waits for it, for the margin and a ttl, and then
fails while the closing goes on. So to leave from within `OnLease`, use `go node.Close(ctx)` and return. `Close` and `Release` return nil only once the cluster has confirmed the release.
A `Release` speaks only for its own `Lease`: if the token has also been given out as another, before or after
a lapse, that one gets its margin too.

With a coroner:

| if | then |
|---|---|
| the process starts others after `Join` | they inherit a pipe, and nothing is released while any has it open, which may cost the ttl. Do not rely on it: `sudo` and Python's `subprocess` close the pipe |
| it calls `Drop`, or a `Close` is cut short | the coroner has gone when that returns, and the leases run out |
| it replaces itself by `exec` | its leases run out, and the next `Join` that wants a coroner clears the old one away |
| the process is large | it is not gone until its memory is freed. That took 0.2 to 0.3 s for each GiB of ordinary pages on a busy virtual machine, and 13 ms for 4 GiB of huge pages |
| systemd runs it | the coroner ignores the `SIGTERM` that follows a crash. `KillMode=mixed` sends it `SIGKILL` instead, which costs the ttl |
| it is the first process of a container | the coroner dies with it, which costs the ttl. Start it from a supervisor, or from this script, with a sleep that is longer than the margin |

```sh
"$@" & trap 'kill $!' TERM; wait $! || wait $!; status=$?; sleep 1; exit $status
```

## Sessions

The decision is in [sessions](sessions.md).

1. Check the cluster id in the first `View`. Keep the configuration with the highest number, on disk.
2. Register with your `heartbeat_interval`, a fifth of the ttl or less, and send a heartbeat with `keep_all` that often. Put the greatest
   `stamp` of any answer, compared as bytes, in each call.
3. `Stand` for your shards, one request at a time. Answer a `canvass` notice with a `Bid`, an `invite` with an `Acquire`
   (or a bid that declines), and a `yield` by finishing your work and releasing. An `Accept` takes up many invitations
   at once; count its leases from the *first* copy that you sent. Repeat it until it is answered, since it may be granted
   whether or not you wait. Do not ask again for a shard that it did not win: another invitation will come if it should.
4. Keep sessions to two voters, chosen at random, and send everything by one that is a follower. That keeps the fleet's packets from filling the leader's link.
   If a delivery says `crowded`, and your other session answers, end this one and stay away for half a minute.
5. If a heartbeat is 50 ms late, send it on the other session too. If only that answers, send there whatever the first owes.
   Do the same at once if the first is to a leader, and the other's `View` has a later term.
6. Answer slowness with less. While two heartbeats are unanswered on a session, send another only after a quarter of the ttl, and let the next stand for all that fell due meanwhile. Keep to the `credit` in the
   last delivery. Do not dial another server while this one answers at all, even with `OVERLOADED`.
7. To free a grant that you never heard of sooner than in a ttl, leave `if_token_sum` out and compare `token_sum` yourself, unless the answer says `interim`. If the sums differ by the same
   amount twice running, or for a whole ttl, send your tokens with a `complete` range, and be told the `orphans`. **An orphan may be a grant that has reached you since
   you made the list.** Release one only if at that moment you neither have its token nor are asking for its shard, and then keep rule 3 for it.

## Each caller's share

The decision is in [callers](callers.md).

A caller is a certificate's role and name, on however many connections. In plain text it is the node that a session names, or else one connection. At each server it has:

| of | its share | beyond which |
|---|---|---|
| open calls | an eighth: 16,384 renewals, as many grants, and 4 MiB of writes, 256 reads of metadata or 4 lists | `OVERLOADED`, with a hint. The Go client then holds its calls back |
| unsent answers | 8 MB for each session, and as much for all of its unary calls. Less once large answers to all callers pass 64 MB, and none at 128 MB | reads get `OVERLOADED`, with a hint |
| time | the cores divided by the callers, but at most one, and at least a quarter of one on servers of four. That is some 20,000 small calls a second | its connections are read more slowly |
| the leader's loop and its log | an equal turn with the others whose calls of that sort are waiting | its calls wait, and get `OVERLOADED` after 1.5 s |
| memory and connections | whatever is free of 384 MiB, and of the limit on open files | the caller that has most loses connections, and of equals a reader before a node |

The log says `a caller is over its share`, and names it. Give each program a certificate of its own, since those that share one also share all of this.
A message may have 262,144 fields and elements, and a call 16 KiB of headers.

Watches, lists and backups are paid for from one budget for all callers: a third of the cores, and at most `--watch-rate`.

## Name servers

The decision is in [bug-slow-look-up](bug-slow-look-up.md).

| trouble | what happens |
|---|---|
| The first name server is dead | The next in `resolv.conf` is asked after 150 ms, and the third after 300 ms |
| The first is slow, and a later one gives another address | A process tries that address until the first has answered once, and then no longer believes it. A hosts file that is published meanwhile can have it |
| Name servers are slow or down, or the name is withdrawn | After 50 ms the last answer is used, however old. The look-up goes on, and its answer is used when it comes |
| A server restarts while they are down | It uses the answers in `addresses.json`, in its data directory. If `--listen` has a name, it first waits for that look-up to fail |
| A node or a command starts while they are slow or down | It waits for an answer. A command may need a longer `--timeout`. A node that was given an IP address can start without one |
| A newcomer's name is slow to resolve | The reshape is refused as `OVERLOADED` until the leader has an answer, and the command retries |

A Go program that sets `Cluster.Dialer` does its own look-ups.

## Copied and damaged directories

The decision is in [damaged-disks](damaged-disks.md).

A copy is told by a file's inode number and birth time, which ext4, XFS (version 5), Btrfs and APFS record. On a file system that
does not, the server warns when it first starts, and relies on the other servers' evidence alone. A snapshot of the block
device, or of the whole file system, keeps both numbers, and is likewise left to the other servers: see
the guarantees. One that is started beside its original finds that at its own address, and sets itself aside.

Each server reads through its state all the time, at 2 MB/s. If it finds a damaged or unreadable file it logs `this server's state is damaged`, fetches another
server's, and keeps its id and its vote throughout. Check that disk, and replace the server if it happens again.

If a read or a start meets the damage first, the server logs the same and keeps its id, but its ports are closed until it has the new state. If no other server gives it one for two minutes, it sets its
data aside. So it does at once for damage to its log or its identity. But for a sector that *cannot be read* it does so only if a majority of the voters is running without it, since the volume may come back.
Otherwise it stops, and looks again at its next start.

## Lost history

The decision is in [stamps](stamps.md).

`tenure cluster accept-loss` lifts every bar. It raises the revision by 2<sup>40</sup> past the furthest that a node told of, so that no later token repeats a lost one. It stops at the wall clock in microseconds,
which no history has reached. A node that was away until then is told to register again, and raises no new alarm. A restored or recovered cluster has a new id, and no bars.

These are the limits:

- Nothing is noticed until a node calls that was told of the lost history. Other nodes are served throughout. So until you accept the loss a token can be issued twice, and a shard can have two holders until the
  lease from the lost history runs out.
- A node that restarts remembers its stamp only if it has a state file. It saves the stamp after each grant and every 5 s, but does not sync it.
- A caller that sends only `seen_revision`, as older Go clients do, is barred only if it calls while the cluster is still behind that revision. Callers that send neither are not checked.
- A `Router` that finds the cluster behind its own revision lists again. One that connects only later may have a wrong map until you accept the loss. Every watch then ends with `REVISION_GONE`, and routers list again.
  An older `Router` that has stopped because its revision was in the future must be restarted.
- One kind of loss can be missed: the resumed server was the leader and went on in its own term, the node knows of fewer than 256 lost entries of the log, and it stays away for 131,072 more. That is seven minutes under
  a whole fleet's writes. After 256 times as long, the size of such a loss no longer matters. Any other loss is noticed for 65,536 elections.
