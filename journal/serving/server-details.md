# Running servers: the details

The manual once had these details. They were true at version 10, and few users need them. [Running in production](../../docs/operate/production.md) has the advice.

## Each caller's share

A caller is a certificate's role and name, on however many connections. In plain text it is the node that a session names, or else one connection. At each server it has:

| of | its share | beyond which |
|---|---|---|
| open calls | an eighth: 16,384 renewals, as many grants, and 4 MiB of writes, 256 reads of metadata or 4 lists. Less when many certificates together have nearly filled the server | `OVERLOADED`, with a hint. The Go client then holds its calls back |
| unsent answers | 8 MB for each session, and as much for all of its unary calls. Less once large answers to all callers pass 64 MB, and none at 128 MB | reads get `OVERLOADED`, with a hint |
| time | the cores divided by the callers, but at most one, and at least a quarter of one on servers of four. That is some 20,000 small calls a second | its connections are read more slowly |
| the leader's loop and its log | an equal turn with the others whose calls of that sort are waiting | its calls wait, and get `OVERLOADED` after 1.5 s. A session's heartbeat keeps its turn |
| memory and connections | whatever is free of 384 MiB, and of the limit on open files | the caller that has most loses connections, and of equals a reader before a node |

The log says `a caller is over its share`, and names it. Give each program a certificate of its own, since those that share one also share all of this.
A message may have 262,144 fields and elements, and a call 16 KiB of headers.

Watches, lists and backups are paid for from [one budget for all callers](../../docs/design/routers.md#one-budget): a third of the cores, and at most `--watch-rate`.

## Names and addresses

Servers can go by host names, IPv4 addresses or IPv6 addresses, in any mix. A server dials from the address that it listens on, if the destination
can be reached from there.

Servers, Go nodes and commands look a name up for each new connection, so a server can move to another IP address. They try all of a name's addresses.

| trouble | what happens |
|---|---|
| The first name server is dead | The next in `resolv.conf` is asked after 150 ms, and the third after 300 ms |
| The first is slow, and a later one gives another address | A process tries that address until the first has answered once, and then no longer believes it. A hosts file that is published meanwhile can have it |
| Name servers are slow or down, or the name is withdrawn | After 50 ms the last answer is used, however old. The look-up goes on, and its answer is used when it comes |
| A server restarts while they are down | It uses the answers in `addresses.json`, in its data directory. If `--listen` has a name, it first waits for that look-up to fail |
| A node or a command starts while they are slow or down | It waits for an answer. A command may need a longer `--timeout`. A node that was given an IP address can start without one |
| A newcomer's name is slow to resolve | The reshape is refused as `OVERLOADED` until the leader has an answer, and the command retries |

A Go program that sets `Cluster.Dialer` does its own look-ups.

## Choosing a ttl

A node chooses its own, from 1 s to 60 s. A dead node's shards are unled for about a ttl. That count outlasts the loss of a leader.
It starts again only if the leader is lost before the node has missed two heartbeats. A live node stops leading if it, the network or the cluster pauses
for longer than the ttl less its margin and one heartbeat interval.

| ttl | the Go client's heartbeat, with no margin | heartbeats a second from 4,000 nodes | the longest pause that is always forgiven |
|---|---|--:|---|
| 10 s | 500 ms | 8,000 | 9.4 s |
| 2 s | 400 ms | 10,000 | 1.58 s |
| 1 s | 200 ms | 20,000 | 790 ms |

| choose | if | [an earlier version, on servers of four cores](../runs/machines-four-cores.md), with 4,000 nodes |
|---|---|---|
| 10 s, the default | servers may be starved, or nodes may pause | no lease was lost even with the servers at a tenth of their CPU, where a renewal took up to 5.1 s |
| 3 s | servers have cores of their own | with a quarter of the CPU a renewal took up to 1.9 s. With all of it, and the leader lost, under 1 s on all but the slowest machines |
| 1 s | besides, the database stops in well under 500 ms and never pauses for long | no lease was lost through swaps, elections and the loss of a zone. Even a brief starvation of the servers can lose them |

A shorter ttl is refused, since it would not outlast the replacement of a leader that is stuck.

The number of shards makes no difference. Before you shorten a ttl, watch `tenure_lease_used_ratio` through a change of leader and a reshape.
Its highest bucket that has counted anything, times the present ttl, is about the shortest ttl that would have survived them. Allow twice that.

## Monitoring

`/livez` answers from when the server has loaded its state, also while it replaces a damaged one. `/readyz` and gRPC's health service say yes while the server votes, and the leader counts on it:
it keeps up, new callers can reach it, its disk has not stalled or filled before the others', and it has a sound link to every other voter that has any. A newcomer is unready until its change has ended, so a replaced disk is too.
So while every voter is ready, any one may be stopped; [`tenure health --strict --only-servers`](../../docs/operate/commands.md#health) asks that of the whole cluster. The two paths need no certificate: `curl -k https://HOST:7402/readyz`.
Do not restart a server for being unready: spares, newcomers and every server during an election are.

The **status page** is at `/` on any server's HTTP port. A browser needs a reader's certificate, from `tenure certs issue reader NAME --all-shards`, and must trust `ca.crt`:
`openssl pkcs12 -export -in tls.crt -inkey tls.key -out reader.p12`.

**Prometheus** should scrape every server at least once a minute, and load [deploy/alerts.yml](../../deploy/alerts.yml):

```yaml
- job_name: tenure
  scheme: https
  tls_config: {ca_file: reader/ca.crt, cert_file: reader/tls.crt, key_file: reader/tls.key, server_name: localhost}
  dns_sd_configs: [{names: [tenure.internal], type: A, port: 7402}]
```

Every server's certificate from `tenure certs` names `localhost`, so this goes on working as servers are replaced.
For **Grafana**, import [deploy/dashboard.json](../../deploy/dashboard.json).

| from every server | |
|---|---|
| `tenure_wait_seconds` | from reading a call to answering it, by class: renewals (with heartbeats), grants, metadata. Counted where the caller is connected. It leaves out the network and the sockets |
| `tenure_queue_delay_seconds` | where that time goes: in the sockets before a call is read, in the inbox by class, and before its answer is written. All are a millisecond or two in good health |
| `tenure_credit_gap_seconds`, `tenure_credit_window` | what the server asks of its nodes. A gap means that it or its leader is short of CPU or has a full link, and has them gather their calls. A window means that their reads and writes are being held back or refused. Both are zero in good health |
| `tenure_calls_expired_total`, `tenure_calls_served_late_total` | calls that waited out their time, and work that was finished only after that |
| `tenure_lease_used_ratio` | how near nodes come to lapsing: the share of its time that a node had used up when it was renewed, by its own clock. At 1 its leases lapsed. In good health it is a little over one heartbeat's share. See [choosing a ttl](../../docs/operate/production.md#choosing-a-ttl) |
| `tenure_loop_turn_seconds` | one goroutine decides everything, and a renewal can wait for one of its turns. The rate of the sum is how busy it is; at 1 it has nothing to spare |
| `tenure_refusals_total` | by reason |
| `tenure_log_sync_seconds`, `tenure_disk_stalled` | the disk |
| `tenure_stage`, `tenure_is_leader`, `tenure_has_leader`, `tenure_leader_changes_total`, `tenure_configuration` | its place in the cluster |
| `tenure_barred_nodes`, `tenure_callers_ahead_total` | nodes that were told of [history that the cluster lacks](../../docs/operate/disasters.md#history-that-was-lost), and their refused calls. Both should be zero for ever |
| `tenure_differing_servers` | servers whose [state has differed](../../docs/operate/runbook.md#tenurestatesdiffer) from this one's within the hour. It should be zero for ever |
| `tenure_watchers`, `tenure_watch_budget_seconds_total` | routers and other watchers. At a rate near 1 their budget is used up, and if that is mostly `news`, they are falling behind |
| `tenure_leases_ended_total`, `tenure_failover_vacant_seconds` | leases that have ended, by [cause](../../docs/operate/fleet.md#what-became-of-a-shard), and how long a shard was vacant after a failure. Every server counts them all, so do not add servers up |
| `tenure_last_backup_timestamp_seconds` | when a [backup](../../docs/operate/installing.md#scheduled-backups) was last stored and verified, or zero if none has been since the server started. Take the greatest |
| `tenure_sessions`, `tenure_certificate_expiry_timestamp_seconds` | |

| from the leader | |
|---|---|
| `tenure_problems` | how many problems [`tenure health`](../../docs/operate/commands.md#health) would name |
| `tenure_disks_full` | whether puts are refused because no majority has room |
| `tenure_failures_tolerated` | how many more voters may fail, counting both majorities during a reshape |
| `tenure_cluster_version`, `tenure_newest_version` | the version that the cluster is at, and the newest that any member's build knows |
| `tenure_spares_named`, `tenure_spares_ready`, `tenure_healing_rest_seconds` | the state of [healing](../../docs/operate/healing.md), while it is on |
| `tenure_unled_shards`, `tenure_leases`, `tenure_nodes` | a shard is unled if it has candidates, live or dead, and no holder, or if its lease is revoked or its holder late |
| `tenure_zone_nodes`, `tenure_zone_silent_nodes`, `tenure_zone_drained_nodes`, `tenure_zone_leases` | by the zone that nodes name, for up to 32 zones |
| `tenure_at_risk_shards`, `tenure_degraded_shards`, `tenure_bad_standbys` | shards [that one more failure would stop](../../docs/operate/standbys.md), those with a bad standby, and those standbys |
| `tenure_failsafe_covered_shards`, `tenure_failsafe_exposed_shards`, `tenure_failsafe_stuck_shards` | shards that [the failsafe](../../docs/operate/failsafe.md) covers, that an outage would stop, and that wait for a sponsor |
| `tenure_paused_prefixes` | [pauses](../../docs/operate/fleet.md#pausing-failovers) in force |
| `tenure_vacancies_filled_total`, `tenure_granting_saturated_seconds` | how fast unled shards are granted, and for how long the leader has been the limit |
| `tenure_relay_delay_seconds` | from a follower's reading a call to the leader's taking it, by class |
| `tenure_server_live`, `tenure_server_lag_seconds` | each voter and learner |
| `tenure_server_downloaded_bytes`, `tenure_server_download_size_bytes` | a snapshot on its way |
| `tenure_change_phase` | the reshape in flight |

**Logs** go to stderr, as JSON with `--log-format=json`. A healthy server writes nothing. If nobody reads them, lines are dropped and
counted, and the server goes on.

**Profiles** are under `/debug/pprof/`, for operators:

```
curl --cacert ca.crt --cert tls.crt --key tls.key -o cpu.pprof 'https://t1.internal:7402/debug/pprof/profile?seconds=20'
```

## What to give each server

These figures are from [runs on real machines](../../docs/evidence/performance.md). The large fleet has 20,000 nodes and 2 million shards, and needs five servers.
**With quorums and a ttl of 3 s, five servers of eight cores did not carry that fleet through the loss of a zone** without losing healthy leases. The limits were the speed of one core at the leader, and links of about 50,000 packets a second.

| | measured | give it | grows with |
|---|---|---|---|
| cores | 3 to 5 for the large fleet, with the kernel and the tunnel; the process takes about half | 8 of its own. Four are enough for 4,000 nodes | messages, and writes |
| network | a follower takes in 30,000 packets a second among three servers with 4,000 nodes. Among five with the large fleet it takes 40,000, and 55,000 in a failover | 100,000 or more. Let renewals ride on heartbeats | calls and routers, over the followers |
| memory | 0.8 GB for 120,000 shards, and 2 to 3 GB for 2 million, besides the page cache | twice that, and the state's size. Even the smallest cluster needs 1 GiB, and a server whose container has less warns as it starts | nodes and shards |
| disk | 3.5 GB for a state of 2, and 6 GB while fetching a snapshot over an old state | 3 times the state, and twice what is written during a download | state |
| open files | two sessions a node, spread evenly over the servers; one, if they are short of files | twice the nodes, over the servers that are left after a loss, and 2,048 | nodes |
| replacing servers | 26 to 50 s for one, and 22 to 63 s for all three, with 2 GB | | state, over the slowest link or disk |

Any voter may lead, so size them alike. Give the DNS server room for every node to ask at once.

## Healing

It swaps one voter for one spare by an ordinary [reshape](../../docs/operate/reshaping.md), so the cluster never shrinks, and no lease is lost. It takes the voter that has been dead for longest.
It prefers a spare in that voter's zone, and otherwise one in the zone that has fewest voters. That may leave a majority in one zone, so keep a spare in each.

In one run of [`healing.yaml`](../../workloads/fleet/healing.yaml) on 32 cores, with 2 GB of state and 20,000 writes a second, the swap ended 8 s after `--dead-after` had run out.

The change shows in `tenure cluster history` as "a spare for a dead voter". The spare leaves the list when it gets its vote. Name another, or `TenureNoSpareReady` will remind you.

Then healing *rests* for `--at-most-every`, however the change ended, and even if you turn it off and on again. An election does not restart the rest. A server that has restarted counts it from its own start, so it may last longer, and never less.
To replace a second voter sooner, use `tenure cluster replace`, or lower the time.

| if | then |
|---|---|
| a majority is down | nothing, since a reshape needs one. That time is not counted against any voter |
| the leader changes | the new one counts `--dead-after` from the start |
| the voter is cut off from the leader, and another member hears it | it stays |
| the voter is slow, or keeps restarting | it stays, as long as it is heard. Replace it by hand |
| the voter catches up before the spare has its vote | the change is cancelled, and the spare is a spare again |
| the voter comes back later | it retires. Empty its directory, and it can be named as a spare |
| a spare answers at the voter's own address and name | that one is [swapped in](../../docs/operate/reshaping.md#wiped-restored-and-moved-disks) at once, and no named spare is used. If it advertises a wrong address, or its repair gets nowhere for a minute, the voter counts as dead |
| a spare is down, is in another cluster, holds a backup or another cluster's data, or has too old a build | it is passed over. The leader looks at each one every second |
| the spare is silent for 5 s while it catches up | each other ready spare is tried once, and then the change is cancelled |
| the spare fetches and stores nothing for a minute | the next ready spare is tried. The last is waited for |
| you reshape or cancel while the spare catches up | yours wins. After a cancel the leader tries again when the rest is over, unless you turn healing off |
| the cluster is restored or recovered | healing is off, since a backup has no servers in it. Name the spares again |

## The etcd gateway's limits

| what | limit | beyond it |
|---|---|---|
| a request | 1.5 MiB | etcd's "request is too large" |
| a list in a transaction | 128, less what its parents have; and 2,048 comparisons and operations in all | etcd's "too many operations" |
| the keys and values in an answer | 4 MiB | `ResourceExhausted`. Ask with a `limit`, and go on from the last key |
| the keys that a write reads or changes | 8 MiB, where a key counts as 512 bytes more than it has: about 15,000 small keys | `ResourceExhausted`, and nothing is changed |
| the keys of a lease | 4 MiB, counted in the same way: about 7,500 | `ResourceExhausted` |
| all the keys | 512 MiB, counted in the same way. A certificate with prefixes may have seven times what it leaves free | etcd's "database space exceeded", for a write that would add to them |
| leases | 262,144, shared in the same way | the same |
| the servers' disks | down to their reserve | the same, for puts and grants, and for a delete whose answer is much larger than what it frees. They resume when there is room, with no alarm to disarm |
| memory held for all of a server's callers | 384 MiB: about 4,500 gRPC clients that each watch | the caller that has most loses connections |
| streams of watches and keep-alives on a connection | 4,096; one stream may have any number of watches | `ResourceExhausted` |
| the window of events | the last 100,000 revisions, or 64 MiB of them; 1 MiB on full disks | "compacted" |

The window is stored too, so it outlives restarts and snapshots.

## The etcd gateway under load

A server reads a connection only when it has time and room for another call, and takes the callers in turn. So a client that sends too much waits behind its own calls, and gets no error until its own deadline.
A caller is a certificate, or in plain text a connection.

Beside 2,000 nodes or more, this port shares a third of each server's cores with [routers](../../docs/design/routers.md). With fewer it may use more, up to nearly all, and it gets less while the server is behind.
`tenure_watch_budget_seconds_total{class="etcd"}` shows its use. A flood costs nodes no lease and the cluster no election, but [it does slow renewals](../../docs/evidence/etcd-compatibility.md#a-flood).

A server that is behind ends no lease for that. The leader puts off every expiry by as long as a quiet caller's keep-alive may have been waiting at any member, so under a flood by many callers a dead client's lease can last some seconds longer.
While a connection is held back by its own caller's calls, the server keeps up to 4,096 of its leases alive for it, and at least 16 whatever others do. etcd's Go client still gives a lease up if it hears nothing for a ttl, so keep bulk writes off a connection that holds a lock.

## The etcd gateway when servers fail

Any server takes any call, and passes it to the leader. It holds the call through an election and sends it again, for up to 5 s, or 2 s if the caller requires a leader, and a write takes effect once however often it is sent. After that a read fails with "no leader", and a write with "request timed out", which
means that it may have taken effect. A write whose own server dies is in the same doubt. A spare answers "no leader" at once.
Patroni, which is known by its `User-Agent`, has its connection closed in place of either error, since only that makes it try another server.

A server ends its watches within about 6 s if it cannot show that they are up to date, as when it is cut off or has fallen behind. It ends all its streams when it becomes a spare. The error is `Unavailable`, after which
etcd's Go client resumes from the revision that it had reached, or "no leader" for a caller that requires one. A watch of one key that is still there, and has not changed, resumes however old it is.

A server that a reshape has retired goes on forwarding for as long as it runs, through any later reshapes. That gives clients time to read the member list again. One that never does needs a DNS name, or that server.

A lease lasts at least its ttl after the last keep-alive was sent that got an answer. A keep-alive needs a majority's word and no disk. Time in which the cluster could not have answered is not counted, and a new leader starts every count again. So, as in
etcd, elections that come more often than its ttl keep a dead client's lease alive.

After [a restore](../../docs/operate/disasters.md#restoring), revisions and `raft_term` jump to about the wall clock in microseconds, so neither goes back. The cluster's id is new, and every earlier watch is "compacted".
Any lock may have been taken or have changed hands after the backup, and may have any ttl. So the keys are **shut**, as they also are after `tenure cluster accept-loss`. Puts on a lease, transactions that compare and put, and
keep-alives of the old leases get `Unavailable`. Reads, plain puts and deletes are served. Stop the programs that have used a prefix, and then run `tenure etcd open PREFIX`; `tenure etcd open --all` opens the rest, and until then `tenure health` says degraded.
An old lease keeps its keys while any is shut, and then has its whole ttl again. For the first 60 s no lease or lock is served, even under an open prefix.

[An import](../../docs/operate/patroni.md#the-import) takes the revision past its source's, if it is lower. Watches go on across the gap. One that starts inside it is "compacted", and so is one of the imported keys that starts at any revision which their source had reached.

etcd's clients carry no proof of the history that they have seen. So if a majority of the servers is rolled back, nothing tells them, and the keyspace's revision goes back.

## The import

`tenure etcd import` reads the keys at one revision of etcd, and changes nothing there. `--from-cert` and `--from-key` give etcd a certificate, and `--from-user` with
`TENURE_FROM_PASSWORD` a password. `--dry-run` says what would be done. It is a copy of one moment, and does not follow later changes.

It refuses a `--to` that is not Tenure, and succeeds only once it has read its copy back. Tenure then has

- the same keys and values, in the same order of creation, which is the order of a lock's waiters;
- their leases, with the same ids, each with its whole ttl from the end of the import. They belong to the certificate that imported them, so use the cluster's own; and
- a revision no lower than etcd's, so a program that uses revisions as fencing tokens never gets one twice. Each key's revisions are no lower than in etcd either. Its `version` starts again.

Restart the programs that watch those keys, so that they read them afresh. etcd's past events are not imported. A watch that resumes from one of its revisions is "compacted".

Choose a prefix that covers all the keys of its leases. A client whose keep-alives are answered takes all its keys to be there.

If the import fails or is interrupted, run it again.

| what Tenure has under the prefix | what the import does |
|---|---|
| nothing, or some of the same keys with the same values | writes the rest. A key with no lease that is out of order is deleted and written again |
| no key where an import that finished had put one | names those keys and does nothing. With `--overwrite` it writes them again |
| a key that differs, that etcd lacks, or that is on a lease and out of order | names those keys and does nothing. With `--overwrite` it replaces or deletes them |
| such a key on a lease that etcd lacks | does nothing, even with `--overwrite`, because a client may have moved and rely on that key. A lease that nobody keeps alive ends by itself |
