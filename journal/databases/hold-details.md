# `tenure hold` and its drivers: the details

The manual once had these details. They were true at version 10, and few users need them. [The page on `hold`](../../docs/use/hold.md) has the rules.

## Drivers

[Redis](../../docs/use/redis.md), [MariaDB](../../docs/use/mariadb.md) and [PostgreSQL](../../docs/use/postgresql.md) have pages of their own. A driver needs Linux, and `hold` must run as the database's user.
It takes no hook but `--rebuild`. A password on the command line is refused, so use `password-file`.

A leader whose process ends is given up at once. One that passes no check for three fifths of the ttl is demoted, and is killed if that takes another quarter.
`--check-time` and `--demote-time` change those times. **A leader is also killed if `hold` crashes or freezes,** so have a service manager restart the database. A standby is never killed.

## Standbys

A standby follows the holder as soon as that is granted the shard, since a synchronous promotion may be waiting for it. It follows again after a restart, and after it was read for a vacancy. It never does so beside its own promotion.

| a standby that | is shown as | and |
|---|---|---|
| has lost its process, or fails a reading | down | stands as unfit until it works, so no failover waits for it. While the shard is vacant, that begins only after 5 s |
| has failed to follow for 5 s | behind | is tried again |
| can never follow with the data that it has | needing a rebuild | stands as unfit, and is tried again every 6 s, or is given to `--rebuild` |

**`--rebuild` destroys writes that only that replica has.** It runs once the holder leads, has no limit, and is killed if `hold` stops. It must leave the database ready to start as a follower.

## Hooks

| hook | when it runs | its limit | if it fails |
|---|---|---|---|
| `--position` | when the shard is vacant, for planned work, after a promotion or a restart, and each second on a leader under a `--max-lag` | 15 s, or `--check-time` on a leader | the node declines the shard. Under a `--max-lag`, a leader steps down after three failures in a row, or one that is late |
| `--promote` | when the lease is granted, or resumes with the same token after an outage | `--promote-time` | see [promotions](../../docs/use/hold.md) |
| `--follow` | on a standby, as above. **It must leave alone one that already follows that holder** | `--check-time` | it is run again. The exit code 65 says that the standby needs a rebuild |
| `--check` | twice a second while leading. **It must fail on a follower** | `--check-time` | after three failures in a row, or when none has passed for that long: demote, and release |
| `--monitor` | once the promotion has succeeded. It waits for the database to die | none | however it ends: demote at once, and release |
| `--pids` | at the start, and with each reading, promotion and check. It prints the ids of up to 128 processes, without which the database cannot lead | `--check-time` | the node declines the shard. On a leader it counts as the check |
| `--demote` | on SIGTERM, a move or a drain, and `--demote-time` plus `--stop-time` before an unrenewed lease can end | `--demote-time` | stop |
| `--demote` | at the start, beside a standby's reading, and again and again on a standby that has led. **It must leave a follower alone** | `--demote-time`, or `--check-time` at the start | the node declines the shard until it works. At the start, or within `--promote-time` of having led, lasting failures lead to a stop |
| `--stop` | when demote has failed, or a promotion was cut short | `--stop-time` | it is run until it succeeds, or the processes of `--pids` are gone. The lease is kept meanwhile |

Hooks get `TENURE_SHARD`, and `TENURE_TOKEN` when there is a lease. Follow and rebuild get the holder's token, `TENURE_HOLDER` and `TENURE_HOLDER_ADDRESS`.
Demote and stop must succeed only when the database does not lead, and must bear being run twice, or both at once. The database must never start as a leader by itself.

Hooks have no terminal, and ignore SIGHUP. What they print goes into `hold`'s log, and can never block them.
The monitor hook may read descriptor 3, which gets a line ten times a second: the time by which the database must have stopped, in nanoseconds of `CLOCK_BOOTTIME`.

A demote, stop or follow hook that is late is killed. What survives that, under `sudo` or on a stalled disk, may strike a later reign. So whenever such a process runs, the node steps down and declines the shard, and the log names its session.

## Promotions

**A lease is not released while a promotion may still take effect.** A move, a drain or SIGTERM waits for the promote hook to finish.

| how the promote hook ends | what happens before the lease is released |
|---|---|
| it succeeds | demote. If processes that it started outlive that, `hold` waits until they end or `--promote-time` is up, and demotes again |
| it fails | everything that it started is killed, a database too; then demote |
| it is late or is cut short, or the lease lapses | everything that it started is killed; then stop, and demote until `--promote-time` is up |

The shard is unled meanwhile, so set `--promote-time` no higher than you need. A process that `hold` may not kill, as under `sudo`, is waited for however long it takes.
The hook's processes are known by a very large hard limit on file locks (`ulimit -x`), so leave that alone.

**No sidecar can see work that a hook hands on,** by `ssh`, `systemctl` or a request to the database. So the promote hook must wait for such work, `--promote-time` must cover it, and the stop hook should cancel it.
Otherwise it can take effect beside the next holder, and only the token protects the data until the next demotion.

**The next holder waits out a promotion that was not seen to its end,** as when its node died. That takes up to 67.5 s by default. `hold` records each promotion in the shard's metadata as `tenure-hold/promotion`, so leave that key alone.

**`--stop-is-final` spares the record and those waits.** Give it only if `hold` may kill everything that the promote hook starts, so not with `sudo`, and if the stop hook cancels whatever was handed on. It needs Linux.
Under root the hook then has a UTS namespace of its own, so do not set the host's name from it.

## `--pids` or `--fenced`

No hook can run once `hold` and its watchdog are both gone, so with hooks it refuses to start until it is told what protects the data then. You may give both flags.

**Give `--pids`** if the database runs on the same Linux machine. The kernel sends its processes SIGKILL whenever the watchdog dies, freezes or has to stop the database, and never after a demotion in good order.
`hold` promotes nothing that the kernel would not kill, and logs why:

| the hook names | what to do |
|---|---|
| no running process | start the database as a follower. The promote hook cannot be the first to start it |
| the first process of a container | run the database under an init, as with `docker run --init`, and name the database. In a Kubernetes pod, set `shareProcessNamespace` |
| any other ancestor of `hold` | name only the database. If that starts `hold` itself, let it do so through a shell that ends: `(tenure hold ... &)` |
| another user's process | run `hold` as the database's user, or as root outside a user namespace |
| a thread, or a part of the kernel | print the process's id as `hold` sees it, and not as its container does |

A search such as `pgrep -f` also finds `hold` and what has started it. The usual shells and wrappers are left out, but anything else is killed with the database, so narrow the search, as with `pgrep -x`.
A process that starts later is covered a tenth of a second after `--pids` has first named it. A freezer of cgroup v1 holds back even SIGKILL.

**Give `--fenced`** only if the database checks tokens itself: the promote hook hands it `TENURE_TOKEN`, and its replicas or its storage refuse any token below the highest that they have seen.
`hold` cannot check that. If it is untrue, two databases can lead.

## Redis

**A write is confirmed only when `WAIT` on the same connection returns at least `copies` less one.** Redis answers `OK` before any standby has the write, so a failover can lose one that is not waited for.
`WAIT` counts only members: each has a login of its own, and a new one follows once it is in the holder's `members`.
A standby that has just taken a full copy confirms from memory until it has rewritten its file, so a crash then is as bad as a lost disk. From Redis 7.2, `WAITAOF` waits for the disk too.
If the primary's disk is lost while a standby crashes, the shard may wait for you, since that standby cannot tell how far it had got.

The driver sets `min-replicas-to-write`, and owns `masteruser`, `masterauth` and the users named `tenure-standby-*`. Under a quorum it takes `REPLCONF` from the primary's other users until a restart, so attach any other replica to a standby, and give no new user that right. It keeps its token in the function library `tenure`, which `FLUSHALL` and eviction leave alone.
Avoid `FUNCTION FLUSH`: the library is put back within half a second, but a failover before that can lose writes. An offset is ten billion for each half second with writes, plus the bytes since, so give a `max-lag` in those units.

## MariaDB

1. Save `my.cnf` as `/etc/mysql/mariadb.conf.d/90-tenure.cnf` on each machine, with a `bind-address` that the others reach. Restart MariaDB, and create the user `tenure` as above, with the same password everywhere.
2. Put the shard's line in `/etc/tenure/shards`, with `database=mysql://tenure@127.0.0.1:3306?password-file=/etc/tenure/mariadb-password`. The user `mysql` must be able to read both files.
3. Copy [hold.env](../../deploy/hold.env) to `/etc/tenure/hold-mysql.env`, fill it in, and run `systemctl enable --now tenure-hold@mysql`.
4. Put your machines' names and ports in [haproxy.cfg](../../deploy/haproxy.cfg).

**If MariaDB already has data,** make the standbys from a backup of the primary, set their `gtid_slave_pos` to the backup's, and start `hold` beside the primary first. Do the same for a standby that is reported as needing a rebuild, or give `hold` a `--rebuild` hook that does. None is shipped.

| setting | why |
|---|---|
| `read_only` | A server takes no write until it is promoted. **No application may have `READ_ONLY ADMIN` or `SUPER`.** |
| `skip_slave_start` | A standby that crashes keeps what it has confirmed, and the driver applies that. **Never run `START SLAVE` yourself,** since that deletes it. Under a quorum, a server that has started by itself is refused. |
| `log_bin`, `log_slave_updates`, `gtid_strict_mode` | Replicas are compared by their GTIDs, and any can feed the others. |
| `init_rpl_role = SLAVE` | A primary that crashes rolls back what no standby had confirmed, and so can follow without a rebuild. One that is killed in its promotion may still need one. |
| `slave_parallel_threads` | Standbys keep up. A failover waits until they have applied what they have. |
| the last three | A crash loses no commit. `hold` refuses a quorum without them. If you leave `init_rpl_role` out, `innodb_flush_log_at_trx_commit` may be 1. |

The driver owns `server_id`, the semi-synchronous settings, the replication channel, the size and syncing of its files, and the table `tenure.epoch`. A promotion closes applications' connections. Each standby logs in without TLS, by an account `tenure-standby-NODE` that the driver creates on the primary. Under a quorum only the holder's `members` have one. An offset counts transactions.

Servers that share a machine each need a `tmpdir` of their own. One that starts deletes the temporary tables that it finds there, which can crash the others.

`copies` can be 2 at most, since MariaDB waits for one standby. Any replica that you attach by hand must leave `rpl_semi_sync_slave_enabled` off.
A primary that is cut off with a commit under way cannot be made read-only, so it is killed. Debian's unit then starts it again.

## PostgreSQL

- **The driver owns** `standby.signal`, `primary_conninfo`, `synchronous_standby_names`, `tenure.node` and `wal_retrieve_retry_interval`. It commits an empty record twice a second. The server always starts as a standby, whoever starts it. Empty `primary_conninfo` in any copy of a standby, or the copy confirms commits in its name.
- **A quorum has `copies=2`,** of any number of members. It needs `fsync` on, and `synchronous_commit` at `on` or `remote_apply`. A session that lowers that can lose its commits.
- **Only a `COMMIT` that succeeds with no warning is safe.** PostgreSQL shows a row whose wait for a standby was cancelled, or cut short by a restart. A retry that finds such a row must write again, as `ON CONFLICT DO UPDATE` does.
- **A primary that no standby can reach keeps its lease,** and its commits wait.
- **A replica whose data directory is missing, or that is being rebuilt, counts as one that has lost its disk.** So start `hold` only once its volume is mounted.
- **A demotion is a restart.** One whose shutdown is not over within three quarters of `--demote-time` becomes a crash, so run `CHECKPOINT` before planned work. Either keeps every commit, so Tenure takes the server that starts within about a ttl to have them. Stop `hold` before you replace a data directory.
- **A failover keeps no replication slot,** so a logical consumer must start again.
- **To lower `max_connections`,** or another limit that a standby's must reach, stop `hold` on the standbys and then on the primary. There, change the setting, stop the server, remove `standby.signal` and start it. Start its `hold`, and the others once that has the lease. Only then change the standbys.
