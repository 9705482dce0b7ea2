# Restores and lost history: the details

The manual once had these details. They were true at version 10, and few users need them. [Disasters](../../docs/operate/disasters.md) has the steps.

## History that was lost

Servers that go back in time together [may not know it](../../docs/design/restarts.md#what-no-server-can-detect). That happens if a majority's disks are put back, if a server is resumed from an image of its memory while the other holders of a write are away,
or if disks from before a growth are a majority of the cluster as it then was. The cluster carries on from the earlier point, and uses the lost revisions and tokens again.

The nodes can tell. Each answer has a *stamp*, a digest of the cluster's history so far, and a node sends its latest with every call. A leader that lacks that history refuses the call, however far its own revision
has risen, and *bars* the node's name. The node gets no grant, renewal or write, and no shard of its certificate is granted to any other node. Other nodes keep the leases that they have. `tenure cluster status`, `lost_history` in its JSON, the status page, `tenure_barred_nodes` and
[an alert](../../docs/operate/runbook.md#tenurecallerahead) say so, through elections and restarts.

The servers can tell too. One that was away, and has the lost history, takes no part: it does not vote, serve or give a backup, and the others take nothing from it.
While it runs, no shard is granted. It keeps its data, and `tenure cluster status` and `tenure health` name it. Healing leaves it alone, but any other change of servers makes it set its data aside.

`tenure cluster accept-loss` needs a barred node, or such a server that is running. It lifts every bar. It raises the revision to the leader's wall clock in microseconds, which [no history has reached](../../docs/operate/disasters.md#why-new-numbers-are-higher), so no later token repeats a lost one.
etcd's revision, the configuration's number and the term go on from there too, which takes one election. A server that has the lost history then [sets its data aside](../../docs/operate/disasters.md#data-that-was-set-aside), and rejoins under a new id.
As after a restore, nothing is then granted for 61 s, since leases of the lost history may still run. `--leases-ended` is your word that none does, and skips that wait.
A node that was away until then is told to register again, and raises no new alarm. A restored or recovered cluster has a new id, and no bars.

These are the limits:

- Nothing is noticed until a node calls that was told of the lost history. Until then a token can be issued twice, and a shard can have two holders until the
  lease from the lost history runs out. That stays so for other teams' shards, and for etcd's clients, until you accept the loss.
- At version 9 a bar stops the grants of every team, and `accept-loss` needs `--leases-ended`.
- Until you accept the loss, a server that remembers the lost history but has none of its entries, such as a retired one, can still pass on its configuration and its bans, or show that disks were put back. That may stop the cluster.
- If a majority of the lost history's servers runs, it serves too. Stop it before you accept the loss.
- A node that restarts remembers its stamp only if it has a state file. It saves the stamp after each grant and every 5 s, but does not sync it.
- A caller that sends no stamp is not checked.
- A `Router` that finds the cluster behind its own revision lists again. One that connects only later may have a wrong map until you accept the loss. Every watch then ends with `REVISION_GONE`, and routers list again.
  An older `Router` that has stopped because its revision was in the future must be restarted.
- One kind of loss can be missed: the resumed server was the leader and went on in its own term, the node knows of fewer than 256 lost entries of the log, and it stays away for 131,072 more. That is seven minutes under
  a whole fleet's writes. After 256 times as long, the size of such a loss no longer matters. Any other loss is noticed for 65,536 elections.

## Why new numbers are higher

The old cluster may have issued tokens, incarnations and revisions that the backup does not show. A storage layer that has seen
such a token rejects anything lower, and a process that has such an incarnation must not pass for its successor. All three are
counted from one revision, so the new cluster's first act is to raise that to its leader's wall clock in microseconds. An old
process is then told `STALE_INCARNATION`, and an old watcher `REVISION_GONE`. Configurations and changes are numbered from a random
number of thirteen digits, so an old `--if-config` is told `CONFLICT`.

Tenure trusts a wall clock only here, and when [a loss is accepted](../../docs/operate/disasters.md#history-that-was-lost). A restore refuses one that is earlier than the backup:

| whose clock | what happens | what to do |
|---|---|---|
| the machine that runs `restore` | nothing is written, and the error says by how much | set the clock, and run it again |
| the new cluster's leader | metadata can be read, but registrations are refused with `RESERVED` and the reason, and the wait does not end | set the servers' clocks, and restart them |

A backup can show only that a clock is earlier than itself. Every new number is above every earlier one, even if one backup is
restored twice, provided that:

- the new leader's wall clock is not behind that of any earlier restore or acceptance; and
- no cluster has run ahead of that clock, which takes a million commands a second on average from its own restore.

So check the clocks before starting the new servers. If one is far *ahead*, that cluster's backups, and its `accept-loss`, are
refused by any clock that has not got as far. So is a backup from any leader whose clock was ahead: check the date that `tenure backup` prints.

## Moving the nodes

Nodes remember the cluster's id, and stay off a cluster with another, even at the same addresses. Restart each with the new
addresses and the new id (`Cluster.ID`, or `--cluster-id` for `tenure hold`; `tenure cluster status` shows it). It registers
and stands for its shards as if for the first time. A node that uses plain JSON checks no id: point it at the new servers,
and have it register again.
Drain again any node that was drained. `tenure hold` promotes nothing until a promotion from before the restore would be over, going by its own `--promote-time`.

To remove a node's state file will do in place of the id, but only if no old server answers at its addresses. A node with neither [stays with the first server that answers](../bugs/old-server-captures-a-node.md).

Restart routers, watchers and `tenure cluster publish` in the same way. If the new cluster has the old addresses, a watch ends with `ErrSupplanted`, a `Router` has that
error and an empty table, and `publish` says that it is keeping its last list. At other addresses they cannot tell a restore from an outage, and only `Router.Age` shows it.

## Data that was set aside

A server that cannot trust its data moves it to `aside/` in its directory, and becomes a spare. If that happens again it uses
`aside-2/`, and so on. Where a majority is well, the leader brings the server back and there is nothing to do.

**No command deletes such data.** The server does, once it votes again in a cluster whose state is known to include the last
thing in it. `cluster init` refuses a spare that has any, and so does a reshape of another cluster.

`tenure cluster status` lists it, with the reason. If no leader answers, take the first of these that applies:

| the case | the way out | what survives |
|---|---|---|
| a majority still has its data, and is only stopped | start those servers | everything |
| the directories were copied after their servers had stopped | on each: stop the server, run `tenure vouch --data-dir DIR` as its user, and start it | everything: the cluster's id, its leases and its metadata |
| the data is damaged or may be out of date, or only a minority has any | [recover](../../docs/operate/disasters.md#recovering-from-a-survivor) and restore | the metadata, and tokens go on rising |
| the data is not wanted | stop each server, and empty its directory | nothing, and a new cluster issues tokens from the beginning |

A late `vouch` is the same promise as [an early one](../../docs/operate/disasters.md#moving-a-directory), and the servers likewise wait for each other. If one will not return, or is not vouched for, [accept the risk](../../docs/operate/runbook.md#tenurenoleader).
The `vouch` is refused for data that was set aside for any other
reason than being a copy, and once the server has joined a cluster under its new id. So the last ones may be refused, because the majority that is back has already taken them in; just start those.

If the server votes again and the data stays, it is one of these:

- it ends in entries that were never committed, as when a leader dies in the middle of a write;
- it is too damaged to tell what it holds;
- it has acknowledged writes that the cluster lacks, because a majority was rolled back. See [TenureCallerAhead](../../docs/operate/runbook.md#tenurecallerahead).

The server cannot tell the first from the last. Unless a majority of the disks may have gone back, or once you have read it with
`tenure recover --from aside`, stop the server, delete that directory, and start it again.

## A state that has rotted

Each server reads through its state all the time, at 2 MB/s. If it finds a damaged or unreadable file it logs `this server's state is damaged`, fetches another
server's, and keeps its id and its vote throughout. Check that disk, and replace the server if it happens again.

If a read or a start meets the damage first, the server logs the same and keeps its id, but answers only probes until it has the new state. If no other server gives it one for two minutes, it sets its
data aside. So it does at once for damage to its log or its identity. But for a sector that *cannot be read* it does so only if a majority of the voters is running without it, since the volume may come back.
Otherwise it stops, and looks again at its next start.

## What is in a data directory

| | |
|---|---|
| `tenure-format-N` | the format, and the lock. It is the cluster's version, and 8 on a new spare. A server takes up a directory of format 5, 6 or 7 when it starts, and from then on the program that wrote it refuses it |
| `data/` | the id, the log and the state |
| `aside/`, `aside-2/`... | [data that was set aside](../../docs/operate/disasters.md#data-that-was-set-aside), until a cluster is known to hold it |
| `seed/` | a restored backup, until the cluster is founded |
| `addresses.json` | where the servers' [names last led](../../docs/operate/production.md), if they have names. It can be deleted |
| `scratch/` | checkpoints on their way to other servers; emptied at each start |

Leave room for three times the state (a snapshot beside the state, or data set aside, and Pebble's own slack), and for
the log's limit.

## When an old build turns up afterwards

It stops or is refused, says why, and changes no data. Start a build that knows the version, and it carries on.

| where | what happens |
|---|---|
| on a member's directory | it exits: "DIR is in format 10, and this program knows only formats 5 to 9" |
| on a member that went down at the moment of the switch | it exits as soon as another server tells it: "the cluster is at version 10" |
| on a spare that is named in a reshape | the reshape is refused with `UNSUPPORTED` |
| on an empty disk at a voter's address, or on a spare that is named for healing | the leader does not bring it in, and the status says why |
| taking or restoring a newer backup | it exits: "the backup is at version 10" |

A server never skips an entry of the log that it does not wholly understand. It exits with "wrong version of Tenure", and names the
entry and the field. That takes a bug in some build, and the remedy is the newest build that has run in the cluster.

## Backups and nodes

A backup has the newest version of the build that wrote it, so that it leaves out nothing which keeps a stale replica from leading. Any build of that version or a later one restores it. A new cluster starts at the newest version that all of its founders know.

Nodes and routers of f716d47a or later need not be upgraded with the servers. [The changelog](../../CHANGELOG.md) says what else a release asks of them. Upgrade the cluster before nodes
begin to use what it adds. A call that needs a later version than the cluster's is refused with `UNSUPPORTED` (409), and has no effect. A server goes by the version that it has heard of, so one that was away during the switch refuses until it is back in touch.

Over gRPC and in sessions, a server drops the fields that its build does not know. So a call that relies on a field of a later version than 9 should say so, in `Call.needs_version` or the header `tenure-version`.
