# Changes up to version 10

This is the changelog as it was before it was cut to what a user must do or will notice. Follow [the present one](../../CHANGELOG.md) to upgrade.

## Since f716d47a: version 10

### To upgrade

1. If the cluster is at version 8, run `tenure cluster upgrade` with f716d47a first.
2. Take a backup, and install the new program wherever backups are taken. [Restart the servers one at a time](../../docs/operate/upgrading.md) with the new program, and then run `tenure cluster upgrade`.
3. Upgrade the nodes after the servers.

### Choosing a holder

Tenure no longer guesses from one number whether a replica has forked, since that lost writes. [The rule](../../docs/operate/choosing.md) now goes by epochs, and a quorum makes a failover lose no confirmed write.
**With bare numbers, a shard can wait once a former primary has returned.** `tenure cluster upgrade` names the prefixes concerned. Take one of these steps for each:

| your nodes give | the step |
|---|---|
| no position | None. `tenure hold` needs `--no-position`. |
| a number that never forks, such as a commit index or one that begins with an epoch | Run `tenure lease policy PREFIX --ordered`. The nodes need no change. |
| a log's offset, and you can change them | Store the token in the replicated data, and give it as the epoch. Keep the offset as it is. Nodes can change one at a time. |
| a log's offset, and you cannot | Run `tenure node rebuilt NAME` whenever a node that missed a failover follows again. Draining it no longer suffices. |

- **A replica that keeps failing is no longer passed over for one that lacks its writes.** To allow that, set a `max_lag`. Otherwise stop it, or accept the loss.
- **`lease/move` accepts a loss only if `accept_loss` is true.** A call without the field did so when the shard was vacant. Add it where you mean that.
- With epochs or ordered numbers, the position of a planned stop binds every later holder. A database that is rolled back on purpose needs `--accept-loss`.
- Go has `Config.Progress`, and Python's `position` may return a pair, for [positions with epochs](../../docs/use/writing-a-node.md#positions). Both can set quorums and report restarts. In Go, a replica that cannot tell its offset after a crash says how much of it is `Unsure`.
  The [new commands](../../docs/operate/commands.md) are `lease quorum`, `lease policy`, `lease accept-loss`, `lease list --at-risk` and `node rebuilt`.
- **If a planned release cannot read its last position, the shard waits for that node,** where it could go to a laggard. Give `Close` the time to read them all. If your demotion stops the database, read the position from its files, or set a quorum. For a replica that has failed, Go has `ErrReplicaDown`.

### The failsafe

With `tenure hold --peer-listen`, or `Config.Failsafe` in Go, [a primary leads on through an outage of Tenure](../../docs/operate/failsafe.md) on its standbys' promises. It is off by default. It needs version 10 and a state file, and nodes that share a shard must reach each other's port, which is usually 7403.
If a holder and all of its sponsors fall silent, the shard [waits for your word](../../docs/operate/failsafe.md#when-it-needs-your-word). Stop such nodes before you restore a backup with an earlier build.
`tenure health` and two new alerts count the shards that an outage would stop, and those that wait for an operator. **Once a node has had it, a restored cluster grants nothing until you run `tenure cluster lift-embargo --old-nodes-stopped`.**

### Quicker failovers

Once the cluster is at version 10, the Go client and `tenure hold` are read and granted a lost holder's shards in one round trip, and at a fifth of the cost to the leader.
A shard gains that when all of its live candidates have been upgraded, and give epochs, ordered numbers or no position. After a zone returns, its quorums are read afresh in idle time.

### Cheaper servers

- An idle server takes under half of the CPU, and Go nodes send a fifth fewer bare acknowledgements. While a whole fleet writes, a write waits up to 3 ms longer, and servers sync less often.
- Through etcd's API, a follower's watcher hears of a put at once, and a page or a count costs only what it returns. A few nodes no longer cut the port's share of the cores to a third.

### Routers at scale

- `Cluster.SlowPulse` cuts an idle router's packets from eight a second to two. A router that has been paused no longer leaves its server, and [a lost zone reaches routers twice as soon](../serving/routers-at-full-size.md).

### Standbys

- [Tenure shows standbys](../../docs/operate/standbys.md) that are down or behind, logs each failover with its reason, and has `node can-stop`, `lease failovers --follow` and policies for zones. Load the new `deploy/alerts.yml`.
- **`tenure health --strict` fails while a standby is down, or one more failure would stop a shard.** Add `--only-servers` in a script that restarts Tenure's own servers.
- **`tenure node drain` still drains, but fails if the node is not safe to switch off.** Another drained node counts as gone, so undo each drain when its work is done.
- A `max_lag` no longer lets a replica that is behind replace one that only fails its checks.
- `lease move` calls off a move to a replica that is down. `lease rebalance` tries a mended replica at once, and says why each move failed.

### Planned moves

- A shard that is handed over is granted as soon as a standby has its last writes, and does not wait for a member that has died. Upgrade Go nodes and `tenure hold` to gain this: they read such a standby every 25 ms, for up to 5 s.
- While a drained node has over 16 leases that others can take, the answer to its drain leaves out `vacant` and `promoting`. Over 256, `stranded` may be too low. Both are exact by the time that it is done.
- A drain asks each node for fewer leases at a time. Rebalancing waits up to 0.25 s for its target to catch up.
- **The default rate of rebalancing is no longer capped at 4,000 moves a second,** which matters above 240,000 leases. Give `--rate 4000` to keep it. The most is now 50,000.

### `tenure hold`

- **`tenure hold` starts only with `--position` or `--no-position`.** With neither, it promoted any replica, however far behind. If that is right for your database, add `--no-position`.
- A check, or a `--pids` hook, has `--check-time`, which is 10 s where it had 2 s. So has `--position` under a `--max-lag`, where it had 3 s. A primary that hangs is given up after that long, so lower it if your hooks are always quick.
- With `--pids`, a holder whose stop hook fails lets go once the database's processes are gone. Hooks ignore SIGHUP, and so does what they start. Their output is logged in whole lines.
- `--position` may print [an epoch and an offset](../../docs/use/hold.md#positions). To take that up, first have the promote hook store `TENURE_TOKEN` in the replicated data, and then print that before the number that you print now. If that number never forks, add `--ordered` instead.
- `--follow` and `--rebuild` look after standbys, and `--health-listen` [answers proxies](../../docs/use/finding-the-primary.md). The package has `tenure-hold@.service` and an HAProxy file. `lease watch --file` keeps a file of holders.
- A standby whose database is down stands as unfit, and its `--pids` and `--position` are run until it is back. With `--pids`, a database that restarts in its promotion and is then behind its offered position does not lead. If it prints epochs, a promote hook that restarts it needs `--promote-restarts`.
- `--shards-file` gives each shard its own priority, bound and quorum, and is read again at SIGHUP.
- One watchdog serves all of a `hold`'s shards, and hooks queue for the machine's cores. A standby that has not led is no longer demoted twice a second, nor stopped when its demote hook fails. **If you rely on `hold` to undo a standby's promotion by hand, add `--watch-standbys`.**

### Drivers

[Redis, Valkey](../../docs/use/redis.md) and [MariaDB](../../docs/use/mariadb.md) have drivers, and need no hooks. Each page lists the settings that its driver requires.

- **A driver stores the shard's name in the data, and refuses data that has another.** To [rename a shard](../../docs/use/hold.md#many-shards), or to make a copy into a shard of its own, add `renamed-from=OLD` to the URL. Each shard needs a server of its own.
- Set a driver's quorum in the shards file. `tenure lease quorum` is refused beside it, but for `--remove`.
- **Each Redis and MariaDB standby has a login of its own,** named `tenure-standby-*`, so that only members confirm a write. Under a quorum, add a new standby to the holder's `members`, or it cannot follow.
- Redis's driver owns `masteruser` and `masterauth`. Attach any other replica to a standby, and never run `ACL SAVE` or `CONFIG REWRITE` on a primary. If the primary's disk is lost while a standby crashes, the shard may wait for you.
- **MariaDB needs `skip_slave_start` under a quorum, and Tenure's user needs `WITH GRANT OPTION`.** Never run `START SLAVE` yourself.

### PostgreSQL

**`examples/postgres` is gone, and `tenure hold` has [a driver](../../docs/use/postgresql.md) in its place,** under which PostgreSQL runs at its own speed. The example's last commit is 1a45d445.
Unlike the example, the driver does not hide a row whose commit was cancelled. To keep your data, with the example's directory at `/srv/pg`:

1. See that `pg_stat_replication` on the primary has both standbys `streaming`. Stop the standbys' units and then the primary's, and disable all three.
2. On the standbys, move `/srv/pg/data` away. Keep it until the end.
3. On the primary, run `rm /srv/pg/data/postmaster.opts`. In its `postgresql.conf`, put `listen_addresses = '*'` and your `port` in place of the line that includes `role.conf`.
4. Start `tenure hold` on all three as the page says, **under a new name for the shard,** with `postgres://127.0.0.1:PORT?data-dir=/srv/pg/data&start=pg_ctl+start+-l+/srv/pg/postgres.log` and the rebuild hook, which copies the standbys.

### Names and dates

- A node that can read `/dev/vmclock0` ends when its machine is resumed from an image of its memory, in Go with `ErrResumed`, and in Python too. Install the new `deploy/tenure.service`, which lets a server read it.
- Nothing is deleted, and no node forgotten, while a loss of history shows for its shards, or by a date from before its acceptance. A loss that shows only for one certificate's prefixes holds up no other team's.
- **A process no longer [takes a name](../../docs/use/writing-a-node.md#taking-a-name) from a live one.** An old image of a machine could depose the primary. Stop the old process before you start the new one. After a crash, registering takes up to two heartbeats.
- **A node's name, a zone or a server's name that differs only in case from a known one is refused.** Spellings that a cluster already has go on working. To change a node's, run `tenure node forget` first.
- **A deletion has a date.** Over JSON or gRPC, `node/forget` and a `lease/retire` that deletes are `INVALID` without `if_none_since`. Send the `revision` of `cluster/status`. The commands and the Go client do.
- **`tenure lease retire --force` needs version 10, and the new command.** A delayed retirement could delete what a `--keep-metadata` had just kept. Over JSON, set `before_deleting` in the step that ends the grants.
- **A node with no cluster id joins only a cluster that has, or had, most of its list of servers.** One reused address could capture it. If yours waits, correct the list or give it the id.

### Settings, certificates and watches

- SIGHUP [reloads](../../docs/operate/production.md#restarts-and-upgrades), where it killed a server, `tenure hold` and its database. To stop one, send SIGTERM.
- A `TENURE_*` variable that no command knows is refused, and so are an empty hook, and a path or a variable that still has its quotes or a comment. Before you restart anything, run the new `tenure version` with its
  environment. Rename any `TENURE_*` variables of your own, and leave out a hook that you do not want.
- `tenure certs init` makes a reader, and takes `--nodes`, only with `--prefix` or `--all-shards`. Certificates that an earlier `tenure certs` made for all shards work until they expire, and their first renewal needs one of those flags.
- **If you have an authority of your own,** reissue each node's, reader's and etcd client's certificate that has no prefix with [the URI `urn:tenure:all-shards`](../../docs/operate/teams.md#with-your-own-authority), before you restart the servers.
  Old builds accept those. One with neither is refused after `tenure cluster upgrade`, which does nothing while any is connected.
- A list, a watch or a router whose prefix is wider than its certificate is refused, where it was narrowed in silence. Give the certificate's prefix, or none. To resume a team's watch from a saved revision, give the prefix.
- `cluster init` founds nothing if a founder's Raft address refuses the others. In etcd's API, a waiter for a lock outlasts a restart of its server, and Patroni notices an outage as soon as it does on etcd.

### Lost history and restores

- After a restore or `cluster accept-loss`, etcd's locks and Patroni's keys [stay shut](../../docs/use/etcd.md#when-servers-fail-or-change) until you run `tenure etcd open PREFIX`. Add that to your runbook.
- **Once [a loss of history](../../docs/operate/disasters.md#history-that-was-lost) shows, the shards concerned are granted to nobody,** where they could get a second holder. Give each team's nodes a certificate with its own prefixes, so that a faulty node stops no other team.
- **`tenure cluster accept-loss` is followed by 61 s with no grant,** as a restore is. If you have waited already, add `--leases-ended`. At version 9 that flag is required.
- A majority that starts on new volumes at once waits for `tenure cluster accept-risk`. A server that is resumed from an image of its memory counts as rebooted, where the hypervisor says so.
- Damage to any but the last write before a power cut is noticed, and so is a lost write that the witness has counted. Servers that lack a commit which set-aside data has now wait, where they went on without it.

### Keys

- **[A server can be banned](../../docs/operate/teams.md#banning-a-server),** once the cluster is at version 10. Servers that share `certs/server` work as before, and [three steps](../../docs/operate/teams.md#if-the-servers-share-a-certificate) give each its own, with no restart.
- **Backups can be [encrypted](../../docs/operate/disasters.md#the-key-of-backups),** with `--backup-key`. Without it they are written as before, with a warning.
  To begin, run `tenure certs backup-key`, and follow the steps for [the timer](../../docs/operate/installing.md#scheduled-backups) or [the CronJob](../../docs/operate/kubernetes.md#starting-a-cluster). `--keep` prunes the earlier files in their turn.

### Surroundings

- `rebalance --auto` no longer refills [a node that keeps going away](../../docs/operate/planned-work.md).
- On XFS, snapshots and compactions no longer sync every megabyte or two.
- The Debian package keeps needrestart from restarting servers and `tenure hold`.
- The StatefulSet sets `GOMAXPROCS` from its request, so applying it restarts the pods in turn. A server warns if its container has under 1 GiB.
- A command that reaches only followers, as through a balancer, names the leader's address.

### Renewals and bulk

- A Go node's large reads and writes, its callers and its readings of positions no longer hold up its heartbeats, and a failover no longer holds them up at the leader.
- A Go node may have 4 MiB of writes open, where it had 1, and 4 MiB of reads, where it had 6. While large values are stuck at one server, it opens a third session.
- Hundreds of large gRPC requests at once are read in turn, where their connections were closed. A busy connection to etcd's port keeps more than 16 leases.

### Elections

- **One promise is weaker: a leader that cannot commit may stay for a second, and not half of one,** during a mass event, such as a drain, and while every server that is left is needed. Writes can then wait 1.3 s. One that dies is replaced as soon as before.
- If two regions lose only their link to each other, a server of the third takes over. A read that has waited for an election goes straight to the new leader.
- Three servers serve after a power cut, though two of them have no link to each other.
- `tenure health` warns of a server that is [too small](../../docs/operate/sizing.md), and `--strict` then fails.

### Versions

- No cluster serves at version 8. Directories of formats 5 to 8 still open: [stop all servers](../../docs/operate/upgrading.md#from-an-older-release), and the first leader raises the cluster to version 9.
- A backup now keeps known positions, marks, quorums, policies and drains, so a new server writes it at version 10 even before `cluster upgrade`. The programs of f716d47a can neither take nor restore one.
- Servers compare a digest of their state. One that differs from a majority stops serving and rejoins with theirs, and `tenure health` and the new alert `TenureStatesDiffer` say so.
- Nodes, routers and commands from before f716d47a are no longer supported, so upgrade those first. A session's `seen_revision` is now ignored: a node that sent it must send `stamp`.

## Since e5991674

**e5991674 can make two primaries, promote a replica that is far behind, and report a backup that it has not made.** [The journal](../bugs/README.md) has a page for each bug that is fixed.

### To upgrade

1. [Restart the servers one at a time](../../docs/operate/upgrading.md) with the new program, and then run `tenure cluster upgrade`. The version is now 9, and many of the fixes are in force only from then on.
2. Upgrade the nodes after the servers. The new Python package does not work with older servers. Drain each node first, or wait 5 s after one is back before you stop the next, or a shard [can be left unled](../bugs/rolling-restart-leaves-a-shard-unled.md).

A build from between e5991674 and this one may also say that it knows version 9, and yet stop at an entry that it does not understand. If a cluster is already at 9, stop all of its servers, and start them on this build.

These steps are for programs of e5991674. A `hold` or Go node of `e249da6` must be upgraded before the servers, or it [cannot restart under its name](../bugs/old-hold-cannot-restart.md).
If the PostgreSQL example is of `ea29f3c` or before, upgrade both standbys in one go: [an old one follows no new primary](../bugs/pg-failover-in-an-upgrade.md).

These changes may need action:

- **Python's `Node` needs a `margin`.** The default was 1 s; check that your work takes no longer. Its `position` is now called from several threads at once.
- **Give nodes the cluster's id, or a state file.** Without either, a client uses no cluster while its addresses lead to two. Python has `cluster_id`. A JSON client of your own should check the header `tenure-answered-by`.
- **A failover waits for a live replica that may be further ahead.** One that declines adds 5 s, and one whose position hook hangs about 20 s. A drained node that is furthest now wins. [Choosing a holder](../../docs/operate/choosing.md) has the rule.
- **To stop a primary no longer fails over to a standby that lacks its writes.** The shard is unled until one has them, or you accept the loss. Set a `max_lag` to accept some loss in advance. A node that stops without giving a position, as older ones do, is waited for for 5 s.
- **A planned release waits for the shard's last position,** in `Close`, in Python's `close()` and in `hold`, and when a shard is yielded. A reading that hangs holds up its own shard for 15 s. Give a node time to read them all when you stop it.
- Under a `max_lag`, a holder that gives no position for 15 s and then dies is replaced only by an operator.
- If positions start again at a promotion, have the node tell of its promotions, as Go's `Config.Leading` does. Otherwise a failure within a minute of a planned handover needs `--accept-loss`.
- **Rebuild or drain a former primary before it returns.** If it is the furthest at a failover, and has not been seen to follow, the shard [waits](../../docs/operate/choosing.md).
- **A move fails if its target does not catch up.** To promote a replica that is behind, add `--accept-loss` to `tenure lease move`. Programs should give `accept_loss`. A drain or a move succeeds only once the next node leads. A Go node whose promotion takes time should set `Config.Leading`.
- **Give Patroni one name for each voter, and each server its own name as `--etcd-advertise`.** With one name for all, a sick server can demote a primary. The [steps for moving from etcd](../../docs/operate/patroni.md) have changed too: the old ones could make two primaries.
- In the PostgreSQL example, a former primary serves no reads until it follows, and a failover ends the sessions of a standby that is behind. Keep `connect_timeout=2` in a libpq URL, or it stops at such a former primary.
- `hold` never kills its own ancestors, so with `--pids` it does not promote a database that is one. Start it from another process, or as `(tenure hold ... &)`. Narrow a `pgrep` that also finds the script or program which starts `hold`, or nothing is promoted, unless that is [known to be no database](../../docs/use/hold.md#--pids-or---fenced).
- In the PostgreSQL example, `primary_slot_name` can no longer be set.
- **Give `tenure certs issue` either `--prefix` or `--all-shards` for every new node or reader.** Existing certificates work and renew as before. A comma is now part of a prefix, so repeat the flag for several. Issue again any certificate whose prefix had a comma, and ban the old one.
- A server in plain text on loopback gives its metrics and pages only under its own name, `localhost` or an IP address.
- A certificate with prefixes may have seven eighths of etcd's keyspace, and of its leases. On full disks, etcd's window of events shrinks to 1 MiB.
- Planned work needs a position from the primary, so `--position` should give a true one while it leads. `lease resume` waits for holders that are restarting. After a restore, `hold` waits out its `--promote-time`.
- Upgrade routers too. An older one leaves its server's lag out of its age, and lists again at each reconnection if its certificate narrows its prefix.
- `/readyz` says no for a newcomer until its change has ended, and for a voter that the cluster cannot count on. The leader must be able to reach a newcomer's HTTP port.
- **Load the new `deploy/alerts.yml`.** `tenure health` is now also degraded by a full disk, and by a server whose name, zone or addresses differ from those that it joined with. Put such flags back, or replace the server.
- From version 9, a node that deregisters without withdrawing counts as dead, and a shard that it leaves with no candidate as unled. The old Python package closes in that way. Upgrade it, and have a JSON client of your own send `node/stand` with `withdraw_all` first.
- On Kubernetes, a new installation must apply `backups-claim.yaml` by itself. If you apply with `--prune`, or with a tool that prunes, add that file to what you apply first, or the backups are deleted.
- A path that begins with `~/` now means the home folder. If an earlier version made a folder named `~` for it, write `./~`.
- `tenure backup` follows a link, and refuses a pipe or a device. `tenure certs init` refuses a folder that has keys.
- A word such as `true` after a switch is refused, as is a second address after `hold --servers`. Put `--` before shards with such names. In a configuration file, quote a hook that begins with `!`.
- `tenure lease watch --after` fails if its certificate gives only a part of its `--prefix`. Give that part.
- `tenure cluster accept-loss` takes an election, and tokens then have 16 digits.
- For 60 s after a restore, etcd's API refuses grants, keep-alives, puts on a lease and conditional puts.

### Fixed

- A laggard could be promoted after a forget, a retirement, a restore, a restart, a drain, a move, a rebalance or a pause, or because the furthest replica was slow to answer.
- Under a `max_lag`, a Go node that closed could lose a shard's last position, so that a laggard was promoted. A delayed `lease retire` could delete later writes.
- A drain or a move could demote a primary though no standby could take over. A delayed order could undo a later one of another kind.
- A shard whose promotion hung counted as led. A replica that never caught up kept rebalancing from evening out the others. On slow disks a dead node could not be forgotten. A Go node could win a lease just after it had stood as unfit.
- A node could join another cluster at a reused address, and `accept-risk` could reach one.
- A server that was resumed from an image of memory could end a lease early. The price is that an election can again prolong a dead node's lease, by up to two heartbeats.
- After a loss of history, a returning server could bring the lost history back, or have its only copy overwritten. It is now kept out, and the status names it.
- No Python node could restart under its name. A silent server, a slow position, a dead name server or a step of the clock could cost it a lease, or make two holders.
- `tenure etcd import` could lose keys, reorder a lock or end a lease early. An etcd watch could outlive its server's place in the cluster, and one caller could stall that port. A watch that starts inside an import's gap of revisions is now "compacted", and a server with no leader closes Patroni's connection.
- A server that no new caller could reach, for an expired or foreign certificate or a changed port, could stay leader. Full disks raised no alert, and a planned change of leader could raise one.
- `/livez` was silent while a server replaced a damaged state, a log that had hung went unreported, and a server did not start under `ulimit -d`.
- A shard whose nodes had all crashed was not counted as unled.
- `backup --keep` could delete the newest backups, and `cluster replace` could succeed without replacing anything.
- The Go client could return one call's refusal as the answer to another that shared its context.
- A leader with a slow disk could answer from an older state than a watch had shown. A router could name a former holder, and say that it was current.
- A delayed undo, unban, forget, move or drain could override a newer command. A refused retirement could take effect, and a confirmed pause might not.
- A node that was fenced again kept another team's lease. A banned one could write through a follower that was cut off, and a name with a space could not be banned.
- One reader's watches could fill a server's memory, or stall its routers. One caller could use up etcd's keyspace, or the room for failovers, or stop every server on full disks.
- A watch could silently lack changes after its certificate was narrowed, or after an import from etcd.
- A barred node's lease could be granted to another while it still led.
- Short leases could lapse if the leader died just after another server had restarted. In the Go client, a write that follows a late one can now wait 50 ms to share a message.
- Many small etcd puts to a large key could fill the memory of `tenure recover`. An abandoned download of a snapshot stayed on disk.
- A sound majority could wait for an operator after a census had come to nothing, or after a power cut just after a shrink.
- Several elections, censuses, repairs and healings could stall.
- The PostgreSQL example could lose committed rows through a node with damaged or reset WAL, or through a standby's copy that was started by hand.
- One sick server under a name with several addresses could keep the Go client, `hold` and the commands from the rest. `Close` could hang with the state file's disk.
- A node that read many positions over one connection could lose its shards to a laggard. So could one whose last reading was slow, or that was stopped just as it yielded.
- A router's `Age` left out a steady delay. A router could wait minutes for a crowded server's list, and never filled on a thin link.
- A half-replaced certificate kept a watchdog or a coroner from releasing. `cluster publish` stopped at a hook that hung, and could write a later name server's wrong answer.

## From 6f57596e to e5991674

### To upgrade

- **Stop all the servers, and start them on the new program.** The protocol and the disk format are now 8. Take a backup first, and have every voter up: that first start waits for all of them. Leases survive if it takes less than their ttl. This is the last upgrade at which all servers restart together.
- A reboot beside a voter that has just come back as a *copy* of its directory now waits for `tenure cluster accept-risk`. Move one server at a time, and wait for its `/readyz`.
- `tenure lease list` prints as it reads, so one that fails may already have printed part of the list. Go by its exit code.
- On links slower than 10 Gbit/s, set `--watch-rate` to about 40% of the link.
- Load the new `deploy/alerts.yml`.
- On Btrfs, the first start of this version counts as a reboot for a node of the PostgreSQL example. Have all the others up.
- `client.URL` no longer uses `http.DefaultClient`. A program that had changed that, as for a private authority, should fetch the list in a `client.SourceFunc`.
- **Give `tenure certs issue` either `--prefix PREFIX` or `--all-shards` for a new node or reader.** Once either has been used with an authority, it requires one. Until then it warns. Renewals need neither.
  Existing certificates still reach all shards, so in a shared cluster [replace them](../../docs/operate/teams.md). Upgrade the servers first, and the `tenure` that renews certificates: older ones ignore prefixes.
- **A registration with no `if_none_since` can only create a name.** For a name that has registered before it is `TOO_OLD`. Ask again with the refusal's `revision` as `if_none_since`. The Go client, `tenure hold` and the documented Python client of 6f57596e already send a date. Upgrade those of e249da6 first.
- **A wiped server is swapped in unasked only under its old `--name`.** If its name changes, run `tenure cluster replace`.
- **A candidate that releases a shard gets it back if it is the furthest ahead, and the release counts as a failure.** To hand a shard to a given node, use `tenure lease move`. A program that releases shards as a matter of course should use `ReleaseAs(ctx, client.Planned)` or `"why": "PLANNED"`, or its grants are slowed. A `Position` that always returns zero should return `client.ErrNoPosition`, which spares it the new waits.
- `tenure lease get` prints the candidates after its row. A script that reads its last line should use `--json`.
- **A node that has seen more than the cluster has is refused until `tenure cluster accept-loss`.** Load the new `alerts.yml`. Older nodes work as before; upgrade them, and give them a state file, so that they notice a loss however late they call.
  The client keeps a second file beside that one, with `.stamp` added to its name.
- **`tenure hold` starts only with `--pids` or `--fenced`.** Give `--pids` a command that prints the ids of the database's processes. If the database checks tokens itself, `--fenced` or `TENURE_FENCED=true` will do instead.
  - With `--pids`, the database must be running before it is promoted, so the promote hook cannot be the first to start it. The pids hook must answer within a second.
  - A database that is the first process of its container must be [put under an init](../../docs/use/hold.md#--pids-or---fenced).

### Failovers

- Across regions, a node [uses a server that is near it](../serving/regions.md), and a new leader no longer has to dial the other servers before it commits.
- A majority whose link keeps stalling for up to a second [now elects a leader, and keeps it](../bugs/stuttering-majority.md).
- A new leader says at once which servers died with the last, so nodes do not turn to those.
- When one server of three is down, the other two share the fleet's calls.
- A lost zone's shards are granted [about twice as fast](../leases/lost-zone.md), and shards whose replicas are all down cost the leader nothing while they wait.
- A live replica that is further ahead is [no longer passed over](../bugs/one-second-chance.md) when its call is lost just after another's.
- After a power cut at the end of a reshape, servers [name the removed voter that they wait for](../bugs/unnamed-waits.md), and `tenure cluster accept-risk` ends the wait.
- Calls [no longer stay with a deposed leader](../bugs/writes-stay-with-a-deposed-leader.md) whose link is still bad. A follower that loses large packets to its leader answers `NOT_LEADER` to all but renewals.
- A leader behind a lossy link is [seldom followed by another](../bugs/sick-leaders-in-a-row.md) behind that link.
- An election [no longer starts the ttl again](../leases/last-seen.md) for a node that died just before it.
- The status page adds up the waits of every server, which it fetches as `/server/NAME/metrics`.
- On Linux a server asks for huge pages under its first 2 GB of heap. That shows in its virtual size from the start, and not in its resident size.

### etcd's API

- New: `tenure serve --etcd-listen` serves [the part of etcd's v3 API that coordination uses](../../docs/use/etcd.md), so Patroni, Vitess and etcd's locks run unchanged.
- New: the role `etcd` for certificates, and `tenure etcd import` for [moving a Patroni fleet](../../docs/operate/patroni.md). Backups hold these keys, and one that has any needs this version to restore.

### Upgrades and healing

- New: [`tenure cluster upgrade`](../../docs/operate/upgrading.md). From this version on, adjacent versions run together, and you can go back until you turn the new one on.
- New: [`tenure cluster spares`](../../docs/operate/healing.md) names spares, one of which replaces a dead voter unasked.
- New: the refusal `UNSUPPORTED`, the header `tenure-version`, and the alerts `TenureNoSpareReady` and `TenureUpgradeUnfinished`. A newcomer whose build does not fit is `UNSUPPORTED`, where it was `INVALID`.

### Installing and deploying

- [`make install`, `make dist` and `make rename`](../../docs/operate/installing.md). `make build` works for macOS, without the lab.
- [Kubernetes manifests](../../docs/operate/kubernetes.md). `/livez` and `/readyz` need no certificate. Any other HTTP request without one gets `UNAUTHENTICATED`, where its handshake used to fail.
- [Scheduled backups](../../docs/operate/installing.md#scheduled-backups): `tenure backup DIR --keep N`, a systemd timer, `tenure_last_backup_timestamp_seconds` and the alert `TenureBackupOld`. `tenure backup -` is refused.
- [The Python client is a package](../../docs/use/python.md), with TLS, logging and `close`. A copy of the old page still works.
- [`tenure health`, `--config` and `tenure completion`](../../docs/operate/commands.md). An address may lack its port, a list may have spaces after its commas, and sizes and durations may read `500MiB` and `90d`.
  A size under 1024 bytes is refused, and so is a shard for `hold` that begins or ends with a comma.
- A discovery file may have a byte order mark, and one bad line no longer voids the rest.

### Planned work

- New: [`tenure lease rebalance`](../../docs/operate/planned-work.md#rebalancing), once or always, and `tenure node drain --zone`.
- A drained node is asked for its shards [only as fast as they can be granted again](../leases/handovers.md). So a large drain takes longer, and no shard waits behind the rest.
- `Close` of a node with more than 256 leases ends them by turns in the same way. Call it before the node stops serving.
- New calls: `ReleaseMany`, which the Go client uses when more than two releases are under way, and `Leave`. Upgrade the servers before the nodes.

### Where a node's calls go

- [Go nodes spread their sessions evenly over the servers](../../docs/design/architecture.md#where-a-nodes-calls-go), and send every call by a follower. No server needs a connection from every node, and an election moves nobody. Older nodes still gather at the leader.
- A call no longer waits for half a second after the leader has lost power. A follower's loss now holds up renewals too, for about 60 ms.
- A steady delay of over half the ttl no longer costs leases, and a new node no longer waits at one stuck follower after another.
- A server that is short of connections says `crowded` in its deliveries.

### Routers

- A hundred routers that started together [could depose the leader, and a thousand cost healthy leases](../serving/routers.md). Watchers, lists and backups now share one budget, which leases outrank.
- [Any server serves a watch.](../../docs/design/routers.md) A `Router` takes a packed form from a follower, and goes on at another server without listing again. Older watchers work as before, at the leader.
- [Followers look up the reads of nodes](../../docs/design/architecture.md#a-read), and of programs that use `Conn.Followers` or send the header `tenure-any-server`. Other unary reads are redirected as before.
  Such a `Get` says why a shard is unled only with `explain`.
- A storm's changes cost a server's feed under half as much, and routers leave a new leader, or a server that is being removed, within 2 s.
- New: `Conn.Follow`, `--watch-rate`, and the metrics `tenure_watchers` and `tenure_watch_budget_seconds_total`.

### Running a fleet

- New: [`tenure lease pause`](../../docs/operate/fleet.md#pausing-failovers) keeps a prefix's shards for their last holders, so that a primary can be restarted without a failover.
- New: [`tenure node forget` and `tenure lease retire`](../../docs/operate/fleet.md#forgetting-a-node). A decommissioned database paged for ever, and a node with an old map was granted a shard that had been split.
- New: `tenure lease failovers`, and `tenure lease list --unled` or `--node`. `tenure lease get` shows the last holder, and says when it knows no such shard. With `--must-exist` that is an error.
- The status page names unled shards and silent nodes, and shows failovers and zones. There are metrics of those, and a Grafana dashboard in `deploy/`.

### A fleet's return

- A node that restarts [confirms its candidacies by a digest](../leases/kept-candidacies.md). The Go client does so by itself; others can use `as_before` in a stand, and `withdraw_all` as they stop.
- After a node that had fallen silent registers again, its old shards show it as a candidate that is not live, until it stands or for about 30 s. They used to drop it at once.
- [Handshakes cost about a quarter less.](../serving/handshakes.md#a-fleet-of-20000) The Go client exchanges keys on P-256.

### Overload

- A leader no longer suspects a node, or ends its leases, while its heartbeat may be waiting in a server's queue.
- A flood of writes slows a server's store without stopping it, which could depose the leader. Servers collect garbage half as often, and take about 140 MB more.
- Servers notice a full link. They have their nodes gather calls, and send each other fewer packets. `tenure_credit_gap_seconds` now rises for that too, and at followers when it does at their leader.
- A caller's stands are no longer refused beyond 16,000 candidacies a second. They take turns with other nodes'.
- Large answers that callers have not taken are bounded at 128 MB for each server. Reads of large values get `OVERLOADED` beyond that.

### Renewals and writes

- A busy cluster of three answers a heartbeat in about 2.3 ms, where it took 5.5. Among three voters a relayed renewal or read [needs no further round between the servers](../serving/hot-path.md).
- A server [wakes fewer goroutines for each call](../serving/turns.md), which shortens the wait of the slowest renewals. Many unary or JSON callers at once no longer wait for a tick between their calls.
- A relayed heartbeat costs the leader about a third of the CPU that it did, and makes almost no garbage.
- `tenure serve` gives its threads a millisecond of timer slack on Linux, which saves about a seventh of its CPU.

### Large states

- Under heavy writes a newcomer could fetch one snapshot after another. Servers now [keep all that is written during a download](../../docs/operate/reshaping.md#the-log-that-is-kept-meanwhile), while their disks have room. `--log-limit` still bounds that, if it is set.
- `tenure backup` asks a follower, and any server that has caught up answers `Backup`. The file's format is the same.
- Writes and reads no longer wait behind a mass failover's records in the store. A list that comes just after one may be refused for a moment with `OVERLOADED`.
- A server with many shards starts about three times sooner.

### Choosing a holder

- A replica that was behind was promoted [after the fleet had been cut off](../bugs/first-node-back-wins.md), and [after a hiccup of the primary](../bugs/far-behind-is-promoted.md).
- Two broken replicas [passed a shard back and forth](../bugs/failing-nodes-take-turns.md), and a failed promotion was [granted again at once](../bugs/granted-again-at-once.md). Such a shard now counts as unled.
- So did [nodes that crashed and were restarted](../bugs/crashing-nodes-take-turns.md). When all of a shard's nodes were restarted, [the first to start won](../bugs/first-to-restart-wins.md).
- New: [`max_lag`](../../docs/operate/choosing.md#bounding-the-loss-with-max_lag) bounds what a failover loses. `tenure lease get` and `tenure cluster status` say why a shard is unled.

### Restarts

- A server's snapshot and its original could [lose confirmed writes](../consensus/runs-in-the-log.md) in five ways. The log now says [which run of each server counts](../../docs/design/restarts.md).
- A voter that was down during a reshape no longer waits for an operator, and a power cut no longer waits for a server that has just been removed.
- `/readyz` and gRPC's health service say no while a server is behind, or has yet to get its vote back.

### `tenure hold` and the PostgreSQL example

- By default, a database [led beside its successor](../bugs/hold-and-watchdog-gone.md) if `hold` and its watchdog were both killed or frozen. With `--pids` [it still did](../bugs/pids-of-a-container.md) if it was a container's first process.
  `hold` now promotes nothing that the kernel would not kill, and [does not take its own parent for the database](../bugs/pids-names-a-bystander.md).
- As a container's first process, `hold` and `tenure-postgres` [left zombies](../bugs/hold-reaps-nothing.md), and a demotion could wait on one for ever.
- **The PostgreSQL example is labelled experimental,** and its README gives its costs first.
- A PostgreSQL primary that was [resumed from an image of its memory](../bugs/pg-resumed-memory-image.md) lost committed rows. Its standbys now refuse it, and its reign ends.
  It can still answer stale reads until then, and two nodes that are resumed at once can still lose their last second.
  - Each node uses one more session while it is a standby. Leave two of `max_wal_senders` free, as the default does.
- A [full `max_connections`](../bugs/pg-full-house.md) no longer causes a failover, or prevents one.
- A volume that is [made writable by its group](../bugs/pg-group-writable.md), as by Kubernetes' `fsGroup`, no longer stops PostgreSQL for good.
- A killed server's [files in `/dev/shm`](../bugs/pg-leaks-dev-shm.md) are freed.

### Late registrations, repairs and lost history

- A delayed registration with no date [stopped the live process](../bugs/undated-registration.md).
- A spare that was given a voter's old address [took that voter's place](../bugs/repair-removes-a-healthy-voter.md), and a repair went on though its voter had returned.
- The check for lost history ended by itself once the revision had caught up. Nodes now send a stamp, which no fork can overtake. A node that was told of history which the cluster lacks is [barred](../../docs/operate/disasters.md#history-that-was-lost),
  and the status, `tenure_barred_nodes` and `TenureCallerAhead` say so.
- After a loss of history, a `Router` [kept its wrong map for good](../bugs/router-keeps-lost-history.md). It now lists again.

### Teams and certificates

- Any node could take and read any team's shards. A certificate now names [the prefixes](../../docs/operate/teams.md) that it may hold, read and watch, and refusals are logged.
- `tenure certs ban`, `unban` and `bans` cut off a stolen certificate without a new authority.
- The role `backup` can take backups, and change nothing.
- A renewed certificate that [could not be used](../bugs/unusable-certificate-is-reloaded.md) no longer replaces a good one in a running program.
- `--lifetime` takes days and weeks, such as `90d`, and refuses a time that is not positive.

### Names, addresses and alerts

- [Name servers that are slow or down](../../docs/operate/production.md) no longer cost leases, elections or the example's primary.
- A server that listens on an IPv4 address can dial one on IPv6, and the reverse.
- `tenure cluster publish --hosts-file` follows names that move, and runs `--on-change` when they do.
- [Alerts fire](../bugs/alerts-stay-silent.md) when their disaster removes or resets their series. `TenureServerRestarting` is new.
- A gRPC request that is malformed or has too many fields is refused as `INVALID`, and not `INTERNAL`.
- The witness notices that a Btrfs volume has been mounted again.

### The lab

- Workloads can have [`routers` and `delays`](../../workloads/SCHEMA.md#extensions), and a large fleet costs the lab [about half as much](../proof/lab-at-scale.md).
- [The report](../../workloads/LAB.md#what-else-the-report-has) has each server's packets, drops and stolen CPU, and the parts of each failover.
- Paused nodes resume in turn, at 40,000 tokens a second for each core. `--packets` now needs nftables.
- A driver for another system implements `Node.Send`, which does not wait, in place of `Node.Do`.

## Since e249da6

**Every version from `42fbd0b` to `e249da6`, `254aa6c` among them, could form two majorities, with honest disks. Replace them.** The bugs that are still open are in [the README](../../README.md#known-issues).
No run on 1,000 machines was made, of this version or any other. This one has been run [on up to 500](../../docs/evidence/performance.md).

### What an operator must now do differently

- **To upgrade, take a backup, stop all the servers, and start them all.** The protocol between servers is now version 7, and does not talk to 5 or 6. So [the upgrade](../../docs/operate/production.md#restarts-and-upgrades) stops service for a moment, and cannot be undone.
- Before that, raise any ttl below 1 s. Afterwards, upgrade the nodes. One that has 131,072 leases or candidacies is given no more.
- **After a power cut start all of the servers, and reboot none while another is down.** If one will not return, and no disk has been rolled back, run `tenure cluster accept-risk`.
- Install the new `tenure.service`, or give a container `--witness-dir` in the host's memory. Otherwise each restart counts as a reboot.
- Never resume a machine from an old image of its memory, and delete snapshots of the servers' volumes after a reshape.
- Give each program a certificate of its own, since each now has only [a share](../../docs/operate/production.md#each-callers-share) of a server.
- Give `tenure hold` a `--pids` hook. Under the PostgreSQL example, upgrade `tenure` before `tenure-postgres`, and the standbys before the primary, one at a time.
  - Stop a node's unit *before* you replace its `tenure-postgres`. Over a running one of `e249da6`, [the next failover leaves no primary](../bugs/pg-replaced-while-running.md) until the units are restarted.
  - If the primary is lost when only one standby has been upgraded, upgrade the other at once. [Commits may wait for that](../bugs/pg-failover-in-an-upgrade.md).

### Two majorities, and old disks

- **A server that restarted after missing a reshape could be elected by the configuration that had ended.** That made [two majorities](../bugs/two-majorities.md), and two primaries.
- **`--restart=strict` is the default.** The old default lost acknowledged writes to one rolled-back disk while another server was down. `strict` itself did, with a disk from before a reshape or with two old disks of five, and no longer does.
  - After a *reboot* a server votes only once it has heard from a leader, or from all the other voters. `tenure cluster status` says who is waited for.
  - A restart of the process alone does not wait, by a witness in `/dev/shm` or `--witness-dir`. In versions up to `ea29f3c` [that lost writes](../bugs/witness-vouches-for-the-id.md), if a snapshot of the volume had run on another machine meanwhile.
  - In those versions [so did an original that came back still running](../bugs/original-returns.md). It now catches up first.
- Three of four voters no longer serve after a power cut without the fourth. That [lost writes](../bugs/census-of-four.md) if the cluster had since grown to five.
- **One old disk could bring back the servers from before a reshape**, if a removed one had set its data aside with a stale identity. That lost writes, and made a second holder.

### Elections, reshapes and commands

- A sick leader no longer stays because a voter has restarted or rebooted, because its store is steadily too slow, or because its disk is only a few times slower than the others'.
- A leader whose CPU is saturated is not taken for dead.
- A reshape refuses a spare that has the id of a removed voter, as one from the same image does.
- A leader whose disk hangs no longer stays because a follower had been paused some seconds before, or because that follower's store has hung too.
- A leader whose links lose large packets is replaced even if no write reaches it, and the status names the link. For that, each server sends each other 18 KB a second on a fifth connection.
- A leader that is starved just after a run of elections is replaced. An election is quicker if all disks turn slow at once.
- `tenure node drain` could succeed just before a shard came back to the node. It now waits until others hold its shards. `tenure lease move` took the lease of the node's earlier process for success.
- **One `tenure cluster reshape`, `add`, `remove` or `replace` whose answer was lost could begin its change twice**, and so undo a cancellation or a later change. A `Conn` now gives every reshape an `if_config`; other callers should.
- `tenure cluster add`, `remove` or `replace`, typed just as another change ended, could undo that change. `replace` with an address that is a voter already is refused, and no longer a removal.
- A failing leader no longer outruns its successor on slow disks, and a sound one is not deposed because of the quick disk of a follower that keeps rebooting, or that no entry reaches.
- On a quiet cluster, a removal could pass the point of no return though most of the voters that stayed were deaf or had hung disks, and stop all service. Any reshape could, if the new voters lost large packets. The dry run and the status miscounted such voters.
- The status, the dry run and the metrics counted on a voter whose disk had hung, for as long as nothing was written. They now say so after 5 s.
- A reshape could call a wiped server safe to switch off, if it stayed under another spelling of its address.
- A leader does not hand over when all disks turn slow alike.
- A transfer could take effect after it was refused. An image of a running server that is started elsewhere becomes a spare. A repair takes no spare that has another voter's name.
- A heartbeat that a follower gives up on is `OUTCOME_UNKNOWN`, since it may have renewed. The new `Refusal.cause` has the former reason.
- Servers that are frozen in turn, for over a second each, elect.
- A newcomer whose disk is too slow to keep up gets no vote.
- A repair takes no spare that keeps another cluster's data. A server that is started on an earlier disk of its own is repaired. The status does not call a voter live that nothing reaches.

### Disks and backups

- One flipped bit could bring replaced entries, or an old vote, back into a server's log unnoticed. The data directory's format is now 7; one of format 5 or 6 is taken up at its first start.
- Each log entry says by which rules it is applied, so those of format 5 do after an upgrade just what they did before it.
- An `--if-config` from before a restore could match a configuration of the restored cluster. **A restored cluster's configurations now begin at a random number of thirteen digits**, and not at 1.
- **After a slow read of its log, a leader could send a follower entries that had been replaced.** The follower applied them, and never caught up. Replace a server that is stuck behind since before this version, and do not recover from it.
- A server whose disk is so old that it knows none of the present ids or addresses is repaired.
- A deposed leader could take its sound log for corrupt, and give up its id.
- One flipped bit or unreadable sector in the state could stop a server at every start. It now fetches another state.
- So could one unreadable sector in the log or the identity. The server now sets its data aside and rejoins, if a majority is running without it.
- A snapshot of another cluster is refused.
- **The documented move of a directory, typed again after an attempt that was called off, [vouched for the earlier copy](../bugs/vouch-for-an-earlier-copy.md)** and deleted the original. If you have those lines in a script, take the new ones. `tenure vouch` now refuses a directory with a folder in it that no server made.
- After a restore, an old server that was started by mistake [could keep commands and a `Conn` off the new cluster](../bugs/old-server-captures-a-node.md). It still can a node that has no id, so give nodes the new one.
- `tenure cluster status` said that a majority of vouched servers carries on. They [wait for the rest](../bugs/vouched-servers-wait.md), as after a reboot, and it now says so.
- **`tenure vouch` said to delete the original when only a symbolic link to it had been copied.** It now refuses links, and the original itself by any other path, such as a bind mount.
- Some failed syncs ended a server in a panic that did not name the error.
- A server was killed by SIGPIPE once the reader of its log had gone, and read no second renewal of its certificate while that reader hung.
- A founder whose restored backup has rotted, or has a sector that cannot be read, starts from the state of the others.
- A status page that was open at a follower stopped working when that server's old certificate expired, though it had been renewed.
- A read of the log that hangs no longer keeps a leader in office, or its server from voting.
- `tenure recover` reads on past a bad sector.
- An edit that races another change begins again, and does not say that a server "was removed".
- Two backups to one name could leave a truncated file. The second is now refused.
- `tenure vouch` reads and syncs the whole copy before it says to delete the original.
- `tenure recover` loses nothing to damage in parts of the log that it does not need. It says what is known to be committed, and the rule for choosing among survivors uses that.
- A server starts though its directory has lost the `tenure-format-N` file, or a copy that it set aside lacks a file of values.
- A server scrubs its state at 2 MB/s, and replaces one that has rotted by another server's, under the same id. Damage to the state alone no longer costs a server its id, nor a cluster its majority.
- A snapshot arrives on slow disks, and after a passing read error, and is fetched from another server if its source is slow.
- An aged state keeps to the documented number of open files.
- `tenure backup` follows a redirect to the leader, and `tenure certs issue server` keeps a renewed certificate's hosts.

### Clients and placement

- A node whose lease is about to lapse tries every server at once, so a lossy minority no longer costs it a lease of 2 s, nor a frozen one a node that has just joined. Reads and writes go round a starved follower, several stuck ones, and a leader that has just been deposed.
- **On slow disks a call is answered or refused within 2 s.** A write whose commit takes over 1.8 s is `OUTCOME_UNKNOWN`, and its retry gets the outcome. Give registrations and writes a request id: without one, a retry may take effect again, and be unknown again.
- On slow disks a write with no request id is confirmed, at any server, to a caller that retries when the hint says. A voter that freezes no longer has the others keep calls open for over 2 s.
- **The shortest ttl is now 1 s.** One of 500 ms was accepted, and could not be kept. Raise any shorter one before the upgrade: its acquires are `INVALID` afterwards.
- A dead node's lease is prolonged neither by a run of very short terms, nor by a whole ttl when every server restarts.
- Once a copy of an accept has won a shard, no other copy wins another.
- An acquire that is refused for its ttl no longer spends its request id. A new leader keeps no leases by a sum that may be out of date. After `--undo`, a drain offers at once the shards that had come back.
- `Close` releases what an `Acquire` that was given up may have won, by deregistering the incarnation.
- A drained holder that does not stand for its shard may acquire it again if the candidates will not take it, and `tenure node drain` waits for such a shard across elections.
- A bid that may have been counted is refused as `OUTCOME_UNKNOWN`. **A write whose `settled_below` is above its `request_id` is `INVALID`**: the field was ignored. A waiting `tenure node drain` is not given an earlier one's counts.
- A holder's acquire that followed its release into the log no longer wins the shard past its candidates. `Node.Do` leaves its caller's request alone. The Python client outlives a refusal that is cut off.
- A node that has been paused does not take that for its servers' slowness, and so leaves a dead one in time.
- **With no leader in reach a `Node`'s calls fail after 2 s**, with `ErrNoAnswer` and a retry hint. They used to wait for 10 s, or for ever. `Stand`, `Withdraw`, `Release` and `Close` go on regardless; call them again to wait.
- **So do they beside a leader,** unless `Tuning.CallTimeout` is longer: set it where commits can take 2 s. A call on a `Conn` fails likewise if its context has no deadline.
- **A `Guard` whose directory was moved or replaced could lower another's token.** It now refuses new tokens until it is opened again.
- After a restore at the same addresses, a watch ends with `ErrSupplanted`, and a `Router` empties its table. Both went on showing the old holders.
- A `Conn` whose calls all had deadlines of under 2.5 s never left a connection that had died silently. The Python client outlives an answer that is cut short in its headers.
- A late copy of a move or a drain could undo a later one. Both have `if_none_since`, which a `Conn` fills in.
- The page's Python client follows reshapes, and does not go back to a server that has just failed.
- A move that was never carried out gave a dead holder's shard to the named node, however far behind. It is now called off. A bid with a position must have `canvassed_at`, and a decline without it is ignored.
- A move from before the upgrade no longer skips the canvass, so one that is under way may end at another node.
- A JSON call that stalls in the middle of its head is hung up on, and not answered 400.
- A drain left a shard unled for good if its other candidates declined or were dead. It now goes back to a drained one.
- A silence no longer counts as lateness.
- A rolling restart kept a dead node's leases for as long as it went on, and a server that had been frozen prolonged those and revoked ones if it came to lead. The log has a new command, which reminds such a server of the count.
- A registration that came late, from a `Join` that had failed or from 16 restarts ago, superseded the live process. `RegisterRequest` has `if_none_since`, which a `Node` and a `Conn` fill in, and a restart costs a round trip more.
- Revoking or releasing one lease could make its node's others lapse. A heartbeat may say `in_part`, and its answer then lists as `withheld` the leases that it does not renew.
- A repeated `Release` or `Close` returned nil though nothing had been released. A failed `Join`, `Close` or `Release` that may take effect matches `ErrOutcomeUnknown`. A large `Stand` was left half done.
- `Close` inside `OnLease` never returned.
- A read with too high a `seen_revision` is refused, and no longer raises the alarm for lost writes.
- A `Conn` and a `Router` died when the certificate that they had connected with expired, though it had been renewed.
- A `Conn` lost the cluster to a leftover server, or by being idle after its leader had died, and waited 2.5 s for a leader whose machine was lost. A call whose stream breaks is marked `ErrOutcomeUnknown`.
- A state file that could not be saved is tried again.
- Reads and writes are served while hundreds of thousands of shards are granted, or stood for. They could wait for over 2 s, or for as long as a returning zone's stands kept timing out.
- Hundreds of unary reads of large values at once are answered or refused in time.

### PostgreSQL

- A node that was put back from a copy, whose `data/` was renamed, or that `postgres --single` had written to, could lose committed rows. After a reboot a node is now *in doubt* until it has caught up,
  and a promotion that involves it needs all three nodes, or the operator's word.
- A very fresh copy, a copy from before the first primary, or damaged WAL could still lose rows, and a copy from the middle of a rewind never followed. **A new cluster now needs all three nodes to begin.**
  Mounting the volume again counts as a reboot. A role's own `local_preload_libraries` no longer gets it into a primary that waits for a standby; an administrator must clear `session_preload_libraries` too.
- A copy that was put back with no trace, or damage to the last of the WAL, lost rows. A node now holds its WAL to what PostgreSQL's memory says was acknowledged. **That memory is System V's, so `huge_pages = on` no longer starts.**
  `restart_after_crash` cannot be turned on.
- That figure was lost if the server shut down unwatched, if the kernel took its memory, or if a clone could not be stamped, and a damaged length could pass for a torn record.
  **PostgreSQL now runs under a seccomp filter, so an `archive_command` cannot use `sudo`.** A node whose server's memory has gone unread, as with a new IPC namespace, is in doubt.
- A node that was resumed from an old image of its memory lost rows. The primary now writes the key `committed` to Tenure once a second, and no two nodes that have less are promoted.
- A demotion, or the postmaster's death, showed commits that were still waiting for a standby, so a retry confirmed a row that was then lost. The postmaster's death now kills every backend.
  `hold` kills the monitor hook after the demotion, and no longer before it, so upgrade `tenure` first.
- So did a cancel, `pg_terminate_backend` or `pg_ctl stop`. **Such a commit now goes on waiting for its standby.** The server has a parent process, and needs Linux 5.5.
  **`log_destination` is always `stderr`, and `log_min_messages` is `warning`.**
- A superuser's `log_min_messages` or `update_process_title`, or a PostgreSQL other than 15, still let a cancel show such a commit. **No role or session can set those two now, and no other version is run.** `kernel.yama.ptrace_scope` must be 0 or 1.
- A new session of a primary whose postmaster could not die read stale rows. **Each answer now waits for the server's parent, which knows the lease's deadline, so queries are slower.**
- A node that was cut off from both peers kept the lease for a minute. A standby paused for good when its primary had a higher `max_connections`, which could leave no primary after that had been lowered.
- With `archive_mode = always` and a hung archive, an old primary never rejoined. A shutdown now becomes a kill after 10 s.
- `alter system set synchronous_standby_names` let a primary commit alone until it was deposed. The setting is now on the command line, and names an alias in place of the token. Upgrade the standbys first.
- A standby that was resumed from an image of its memory could lose the rows of the primary's last second. **A commit now waits for both standbys, or for one and a write to Tenure**, so commits are slower, and with a standby down they stop while Tenure does.
  `pg_stat_replication` has a third row, in the state `stopping`, and each node must admit its own replication connection. Upgrade the standbys first.
- A new primary showed rows that were on its disk alone. It now ends its sessions, and lets applications in once a standby has acknowledged its reign.
- A former primary answered after `pg_ctl start`, or when its supervisors were killed or frozen. `hold` now tells the monitor hook the lease's deadline, so upgrade `tenure` with `tenure-postgres`.
  Its open sessions read stale rows if the postmaster was frozen too, or when a whole node thawed. The kernel now thaws the postmaster, and kills the backends.
- Savepoints, a locked catalog, a new password, a default of `serializable` or a long read could leave no primary. A node can now seal, promise and be promoted without SQL.
- With `pg_wal` behind a link, a rewind that was cut short stranded the node. So did a second clone with `pg_wal` a mount point.
- `recovery_min_apply_delay` stopped a failover, and `dynamic_shared_memory_type = sysv` leaked memory. Neither can be set any more.
- The WAL streamer of a clone whose `tenure-postgres` was killed could write into the next clone. It is now ended first.
- A holder whose peers both reject its connections, or its login, gives the lease up after 10 s, and not after `--promote-time`.
- So does a holder whose replay is stuck or slow, if the other two can do without it. An operator's backup no longer excuses a primary that cannot commit. A node that reaches Tenure only through a follower takes its part in a failover.
- A holder outside the charter is not followed. A primary that cannot commit gives way. A rewind makes a local copy first, and can be undone.
- A drained standby, an archive, a lower `max_connections`, or the replacement of all Tenure's servers no longer leaves a node stranded or the database without a primary. The README's URL has timeouts.

### One primary under `tenure hold`

- A promotion outlived the fuse of `--pids`, and one that was in doubt was never undone if `hold` was killed after its lease had lapsed.
- Under `--stop-is-final`, a process that the promote hook had left kept a failover waiting for `--promote-time`, or outlived the lease if `hold` was killed or frozen. It is now killed. A promotion could begin after `hold` had been asked to go.
- A node whose stop hook had failed ran its demote hook no more. A `Guard` that was opened by `..` refused new tokens once the working directory had been removed.
- A node whose demote hook always failed took the lease, if its stop hook worked.
- A promotion under `sudo`, or in a daemon, could take effect beside the next primary if `hold` was killed, frozen, restarted or cut off. The watchdog now renews the lease meanwhile,
  and each promotion is recorded in the shard's metadata, as `tenure-hold/promotion`. The next holder waits out `--promote-time` if it was not seen to its end.
- `--stop-is-final` spares that wait where the stop hook cancels a promotion. The PostgreSQL example gives it, so a pause of Tenure during a promotion no longer costs a minute.
- With `--pids`, the kernel kills a database whose `hold` and watchdog are both killed or frozen. It used to lead beside its successor for ever, and without the flag it still does.
- `--pids` must name a process that is running. It is run during a promotion too. Under `--stop-is-final`, a quick restart of `hold` does not skip the last stop.
- A promotion outlived a promoter that was killed. Its processes are now found by a limit on file locks, or under root with `--stop-is-final` by a UTS namespace, which they inherit.
- A restarted `hold` could relieve the last one's watchdog and exit, so that a late promotion was never undone. It now stays until `--promote-time` is up.
- When a `hold` of several shards was killed, the lease of one that was being promoted was not kept. That could make two primaries, and otherwise cost the ttl and the whole of `--promote-time`.
- What a successful promote hook had left running outlived the fuse of `--pids`, and could make a second primary for good.
- A pause of the promoter or its hook used up `--promote-time`, so the lease was released too soon. **The wait now counts from the hook's end**, and a hook that is late leaves the shard unled for twice that time.
- A `hold` that had just handed a shard over declined it for a second, so a replica that was behind won if the new holder failed.
- A pause of 120 ms no longer makes `hold` kill its watchdog and demote a healthy primary.

### Callers and strangers

- A stranger's handshakes or idle connections, a reader's large messages, or one node's flood could cost every node its leases, or a server its memory. Each caller now has
  [a share](../../docs/operate/production.md#each-callers-share), so one node can no longer have a whole server. A chain may have six certificates.
- One list over keys that had just been deleted could hold up other reads for seconds, and cost an election. A page now ends after 5 ms, so it may be short or empty: follow `next` until that is empty.
- Dozens of reads of 1 MiB at once waited for seconds. A node now has only as many open as their answers would fit, and one that overload keeps for a second fails with `OVERLOADED` and a hint.
- Hundreds of large reads by JSON or through followers, or thousands of one caller's watches, could depose the leader. A caller's unary reads are refused while it has 8 MB of answers unsent, and watches are charged to their caller's share.
- A JSON call whose body came over 10 s late, as from a node that was paused, was refused as `INVALID`. Its connection is now closed.
- An empty `--listen` is refused, and so are unprintable characters in an address or a zone, and a web page's calls under another name to a server in plain text on loopback.
- An operator's change that comes in a session is logged.

### Costly calls

- One node's small conditional writes to a key with a large value stopped all service for as long as they came, and well beyond. Each made every server read the value.
- One node with many leases could stop every server with small calls, and again at each restart. A node now has at most 131,072 leases and as many candidacies,
  and calls that go through all of them are refused with `OVERLOADED` if they come without a pause.

### Full disks

- One node's puts could fill every disk, and no server could start again. They are now refused with `QUOTA_EXCEEDED` (507, `ErrQuotaExceeded`) while leases, deletes and restarts go on.
  The log keeps less on a disk of under 16 GiB.

### Dead nodes

- Dead nodes used up the limits on names, shards and candidates for good. A call that finds no room now has the longest silent of those that hold no lease evicted.

### Sick leaders, dead servers and starved ones

- A node has one renewal at a time with a server that is behind. Two from each could make its queue so long that it refused them all.
- Two sick servers could take turns at leading, and a leader with much the slowest disk stayed. After an outage a dead leader was waited for beyond a ttl.
- A node could stay with a dead leader, a removed server or a third frozen one for long enough to lose a short lease.
- A starved server takes shorter turns, asks for its gap sooner, and drops relayed calls that have waited a second. Writes may wait longer in a failover.
- A polling node is no longer handed invitations that have passed to others. `tenure_lease_used_ratio` was always empty.
- `cluster replace` and `cluster add` wait up to 5 s for a newcomer that is starting.

## Since 254aa6c

### Overload

- Servers that were short of CPU for a few seconds could be kept so by the fleet's retries, and lose most leases. Renewals now merge while their node is behind,
  each delivery carries credit, and a slow server is not taken for a dead one.
- A read or a write that overload holds back for a second fails with `ErrOverloaded` and a hint, where it waited for up to 10 s. `Call.shed` is gone.
- A node whose second session had been slow could lose a short lease when its first fell silent, and one `List` with a prefix that was not UTF-8 ended all of its sessions for 10 s.

### A leader that needs a slow voter

- Leases lapsed if the leader was lost while a voter that its successor needed was slow, far behind or catching up. A new leader now renews before its first commit.
  Such a heartbeat's answer says `interim`, and has no `token_sum`. Other calls are refused with `OVERLOADED` if that lasts.
- The lab has `do: lose_packets`.

### Cost

- A server uses less CPU and memory. Its timers keep time while the garbage collector runs, a fleet's writes share fewer entries and syncs, and the state's writes are combined before they reach Pebble.
  It paces its collector itself unless `GOGC` is set.
- Nodes that alternated between two sessions during a storm were asked everything again, which could double the time until every shard was led.

### Elections

- With four voters or more, a rolled-back disk could forget a vote or an acknowledgement that a frozen server had in hand, and lose a write. The cure for the acknowledgement needs strict restarts.
- A leader that lost some of its packets, or only large ones, stayed in office. A leader is now judged by what it gets done, whatever the cause.
- A follower whose link to the leader lost packets kept its nodes' writes until they were given up. Nodes now write round it.
- A leader in a long turn or a garbage collection is no longer deposed.
- Three healthy servers of five could wait for ever for a hung disk's vote, and a link that had flapped could make the next failover take 11 s.
- A reshape whose newcomers reach too few servers waits where it can be cancelled, and `cluster status` names the missing links.

### Holders and the protocol

- A client that followed the documentation could release a lease whose grant had just arrived. A heartbeat now takes `if_token_sum`, with which no
  client need release what it has not heard of, and the page's Python client is run under faults.
- A holder whose answers came too late to use kept its shards for ever. It now says so, and its leases are revoked.
- A bid that was delayed could count for a later vacancy, so that the furthest replica lost. A bid now names its canvass, in `canvassed_at`.
- A release that was refused left its lease held for ever.
- `tenure lease revoke` takes a shard from a holder that will not yield. A heartbeat's answer may therefore lack `kept`, and a client must then name its tokens.
- A node that speaks JSON can bid, accept and yield. Candidates that ignore their notices no longer reserve a shard.

### An operator's slips

- `cluster status` advised `init` while one of the servers had the data, and a backup was readable by everybody.
- A reshape to servers with a wrong `--advertise` finished, and no node could reach them. `init` and a reshape now try the address that nodes will be told.
- `init` accepted `localhost` for one founder among others, and it and a reshape accepted a server of another format. Each left a server that nobody could reach.
- With no link between two followers, the cluster bore one failure fewer than its status said. The status now names the link, and counts it.

### The PostgreSQL example

- It lost committed rows when a node went on acknowledging while it was cloned, and when a fourth node was counted. A second database on the same
  shard overwrote the first. A shard's charter now records its database and its three members, and strangers are refused.
- It had no primary after losing one machine, if a standby had heard of the last switchover late. Tokens now travel in PostgreSQL's timeline
  history, and `data/reigns` has gone, so a directory that has had a primary under the earlier version must be made anew.
- An old primary that returned too late to be rewound waited for ever, and one with `synchronous_standby_names` overridden went on committing alone.

### The Go client and `tenure hold`

- A node with no `Margin` could still be demoting when its successor was promoted. `Join` now requires one, or `NoMargin`. An `OnLease` that overruns it is logged,
  and `OnOverrun: client.Die` ends the process.
- The coroner started whenever `tenure` was on the `PATH`, and could release while a child still led. It now starts only if `Config.Work` asks, and needs no second program.
  `Coroner.Off`, `Coroner.SkipMargin` and `tenure coroner` are gone. An exit just after `Drop` releases nothing, and an `exec` leaks no coroner.
- A `Margin` without a unit, such as `2`, is refused. One `OnLease` that was stuck kept all of a closing node's shards held, and now keeps only its own.
- When `hold` dies and the stop hook fails, as by a typo, the watchdog runs the demote hook too.
- Two `Guard`s could open one file and accept a superseded token. The file is now locked, until `Guard.Close`.
- A lease that the application was never given, after a lapse or behind a stuck `OnLease`, is released after a ttl.
- `hold` kept a lease after an abandoned demote hook had struck the next reign, and won leases while its hooks were failing.
- `cluster init` asks again while a founder's disk is slow.

## Since ad15999

### Ways to two primaries or lost data, all reproduced

The two about a forgetful disk were closed only in part until after `e249da6`; see the top of this page.

- `tenure hold` released a lease while a promotion could still complete, and its hooks died or blocked when nobody read its log.
- `cluster init` deleted the only copies of the data after all directories had been copied to new disks.
- After a disk forgot its last write, a lagging server could win and overwrite a grant that a reachable server held.
- `client.Guard` forgot a raised token when its storage restarted, and `Node.Close` did not wait out `Margin`.
- A restored cluster issued incarnations again, and trusted a clock that was earlier than its backup.
- A kill just after a data directory was made let a later power cut erase it.

### Ways to stop serving

- Slow syncs or CPU quotas could keep a cluster from electing or keeping a leader.
- A repair whose server had gone blocked all later ones.
- A discovery source with many silent addresses kept a node from the servers that it knew.

### New

- One heartbeat keeps all of a node's leases, and a ttl may be as short as 500 ms.
- Granting is paced by what it finishes, and the client has a budget for copies and retries.
- A holder that is proven dead is not waited for.
- The PostgreSQL example follows without cloning, and rewinds an old primary.

### Changed

- Calls about leases go to the leader, and reads and writes go by a follower. The fleet is no longer spread for an hour.
- A node's reads and writes are tried for at least 10 s, however short its ttl. `Close` waits for them, so give it a context.
- A demote hook now also runs while the node has no lease, so it must leave a follower alone.
- A `client.Guard` comes from `OpenGuard` or `NewGuard`, and `Raise` returns an error.
- `Node.Do` refuses calls that would win or end the node's own leases.
- The stage `PROVING` is now `VERIFYING`.
