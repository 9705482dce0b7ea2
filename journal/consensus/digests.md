# Servers compare digests of their state

**The problem.** The simulator checks that all servers have one state at each index. Nothing in production did. The stamps of [lineage](../../internal/core/lineage/lineage.go) cover the log, and checksums cover the disk,
so a bug in applying an entry, or a bad bit in memory, would have gone on giving wrong answers. One [such bug](../bugs/old-log-new-rules.md) has happened.
The check must cost the leader's loop next to nothing at 2 million shards and 8 GB, and must never stop a sound server.

| option | why not, or why. Only the last was built |
|---|---|
| A running hash of what each entry does | It misses a stored record that is wrong until a command depends on it, and a read never counts as that |
| A sum of the hashes of all records, kept up at each write | Each put would have to read the value that it replaces. It also trusts the store to keep what it was given |
| A hash of the whole store, at an entry logged for that | It needs a new version and wakes an idle cluster's disks. Its view would keep overwritten values on disk for the minutes that 8 GB take |
| **A hash of one slice of the store, at an entry that the leader's gossip names** | Chosen. Nothing is logged or stored, so it works at version 9 too, and an old server simply takes no part |

**What is hashed.** The revision, etcd's keys, the metadata, five fields of each node and five of each held shard. Whole records would be simpler and would cover more. But two builds that serve side by side need not write the same bytes,
and those records stay. Candidacies, positions, pauses and receipts are therefore not covered. A difference there shows once it changes a lease or a write.

**Which entry.** The first plan was to name the leader's last entry. A busy server has passed that before the order arrives, so the leader names the next one unless its log has been still for a whole period.
Servers cut an update at that entry. A server that is further behind than one period misses the round.

**The cost.** The loop compares one index for each update, and a few gossiped digests at each tick. `BenchmarkDigest` hashes a slice of 8 MB of the largest fleet's shards in 51 ms, on a busy machine, with 5 KB of garbage. That is 1% of one core.
The first version decoded each record, and made several objects for each. `Store.View` would also have made the store's writer wait until Pebble had taken its buffer, so `PrepareView` only seals that buffer, and skips the round if Pebble is busy.
Under 12,000 writes a second all three servers took part in each of 12 rounds. The cost was not measured at full size.
A new leader orders nothing for five seconds, which keeps the work out of a failover. A state of 8 GB is covered in an hour and a half, and the shards of the largest fleet alone in a little over a minute.

**Who stops.** A server that differs from a majority of voters who agree. Two majorities meet, so those that stop are always a minority. To exit would only have it restarted on the same state, so it sets its data aside as for any other evidence, and is repaired.
That takes seconds, so the others report it for an hour. With no agreeing majority nobody stops, and all report it. Digests are compared only within one history, so a [lost history](../../docs/operate/disasters.md#history-that-was-lost) is not destroyed by this.

**Rot.** At first a bad block that the digest met counted as one that an answer had met, so the server went down until it had fetched a state. Beside a dead server that cost the majority,
and the digest mostly came before the scrub. `TestRotInAFollowersStateCostsNeitherASwapNorItsID` showed it. The digest now leaves damage to the scrub, which mends it while the server votes.

**What it cannot do.** A bug that every server has makes no difference.

**Tests.** A value is planted in a leader's and a follower's store, idle and busy, in the simulator, and in a real server's. Every simulated run compares each 0.4 s, across restarts, snapshots, rollbacks and upgrades, and fails if any two digests differ.

## A copy is no witness

A newcomer that had copied a damaged follower [outvoted the sound server](../bugs/newcomer-outvotes-the-sound-server.md).

| option | why not, or why |
|---|---|
| Compare the fetched checkpoint with a second server's | No other server has its state at that entry |
| Have every replica earn its vote afresh at each start | After a rolling restart nobody could stop a damaged server |
| **Mark a fetched state in the identity, until each slice has agreed with two witnesses or with all voters** | Built. It covers a newcomer, a repair, a catch-up and a mend. A copy that has differed from a witness is also the last choice as a source |
| **Compare the whole state before a working voter gives way** | Built too. With the mark alone the sound data survives, but two servers of three go on giving the wrong value |

In that *review* the leader orders each slice as soon as all have agreed on the last, or half a second after it if they have not. By count that is a tenth of a second or so for 8 MB: within the probation of 2 s for small states, and a few minutes for 8 GB.
It was not measured at full size. A change that only adds servers, or replaces dead ones, does not wait.

The first review never ended in one simulated run. The simulator's ordinary rounds come every 0.4 s, and kept cutting short the half second. A review now has the rounds to itself.
A state that an older release fetched has no mark, and counts as a witness.
