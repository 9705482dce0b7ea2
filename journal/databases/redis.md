# Redis: a position that outlasts a restart, and standbys that follow only a promotion

**The problem.** Under hand-written hooks, Redis failed over sooner than under Sentinel, and had three faults. After an orderly stop of all databases no shard was ever led again, since Redis forgets its offset when it starts from its
append-only file. A standby that was pointed at the winner too soon waited a second to try again. And a primary that restarts as an empty master is copied by its standbys within that second.

## Where the token is kept

| option | outcome |
|---|---|
| A key | `FLUSHALL` and eviction remove it. The standby that has applied the flush then has epoch 0, and loses to one that is behind. |
| A key, written again at each check | The same, for half a second. |
| **A comment in a function library** | It is replicated and stored like data, and no command on keys touches it. It needs version 7. A full server refuses it, so the limit is lifted for that one packet. |

## An offset that outlasts a restart

| option | outcome |
|---|---|
| Snapshots alone, which keep the offset | It is exact, but a crash of the primary and its confirming standby loses the writes themselves. |
| Count the commands in the append-only file since a mark | Not built. It would be exact, but the count is unknown after each rewrite or full copy until the next mark, and a failover in that moment would wait for good. |
| Add the file's bytes to a stored offset | Wrong: the stream also has a `GETACK` for each `WAIT`, and pings. |
| A restarted primary claims to be ahead of its whole epoch | It does so from last night's backup too. |
| **Marks twice a second, and a restarted primary claims the end of its last interval** | That is true under `appendfsync always`, which a quorum therefore requires. A demotion writes a last mark, so an orderly stop needs no setting. |

A leader that is read writes a mark and gives that, since a standby that restarts could reach no place between two. A standby that has restarted [says that it is unsure](../bugs/crashed-standby-understates.md) of the rest. What is left is [an image from the last interval](../bugs/redis-image-of-the-last-mark.md).

The first design kept the stream's id in the mark, to tell whether an offset is true. A master changes its id when its first replica connects, so the mark was wrong just after each cold start. The driver asks whether there is a backlog instead.

## A master that nobody promoted

`replicaof` in the configuration file prevents one, but the driver cannot check that, since it may be an argument. So standbys log in as a user that only the promotion creates, and that a restart forgets.
`CONFIG REWRITE` on a primary defeats both, so [the driver puts the line back](../bugs/redis-commands-lose-writes.md).

## Smaller choices

- A demotion is one packet: the last mark, and `REPLICAOF` to a port where nothing can listen. The standbys stay connected and drain it, and the former primary follows later with no full copy. A pause and a `WAIT` were planned, and were not needed.
- redigo gives a plain connection. go-redis, which more programs use, pools and reconnects by itself, and a promotion must not.
- With HAProxy's default of three retries, a crash stopped writes for 0.54 s, though the failover took 36 ms: a connection that the dead primary had refused was held for a retry. `deploy/haproxy.cfg` now has `retries 0`.
- A check of an idle primary is one `ROLE`. With the whole look at each check, 300 shards took 0.19 cores, and with that they took 0.13. It was [given up again](../bugs/redis-acl-load.md).
- The rig first waited for `tenure health` between faults. That calls a shard unled for a while after it has changed hands three times, so the rig asks for the quorum instead.

The figures are in [Failover managers](../../docs/evidence/databases.md).
