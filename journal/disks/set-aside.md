# When data that was set aside may be deleted

## The problem

All three directories of a cluster were copied to new disks. Each server saw that it was a copy, set its data aside and became a
spare, as designed. `cluster status` then said that they were waiting for `cluster init`. That succeeded, each server voted, and each
deleted what it had set aside. The only copies of the data were gone, and a shard's token fell from 17 to 5.

The rule had been "delete it once this server votes again". It was written with one sick server in a healthy cluster in mind, and
never asked *where* the server votes. Reading every path that deletes or replaces found more of the same:

| path | what it did | now |
|---|---|---|
| `init` | founded a cluster over the data | refused, by the command and by each server |
| a reshape of another cluster | took the spare, which then deleted its data | refused. If another cluster's repair takes it, the data stays |
| its own cluster, with a majority rolled back | deleted the only copy of acknowledged writes | the data stays, and `status` lists it |
| being condemned twice | deleted the second, newer data, on the argument that it had never voted | each is kept: `aside`, `aside-2`... |
| being condemned with a state missing, and then again | deleted the first, which still had a log | kept |
| `recover` | could not read what was aside once there was a newer state | `--from` |
| `vouch` | said that it was too late | brings the copy back |

A cancelled learner, a snapshot and `restore` never touched it, and still do not.

## How a server knows that its cluster holds something

1. **Never delete.** Simple and safe, but every repair would leave a whole state on the disk for a person to judge, and a person has
   less to go on than the server.
2. **The same cluster id.** Mends the first two rows, and not the third.
3. **The same id, and an index at least as high.** A cluster that was rolled back passes that index soon enough, with other entries.
4. **The same term at that index,** which is Raft's own test. It was my first choice, and it is wrong here. Log Matching rests on a term
   having one leader, and servers that are rolled back together hold that election again. It takes no coincidence: stop, copy the disks,
   start, write, go back to the copies. Planted as a bug, this rule deleted the only copy of a write in
   `TestDataThatItsOwnClusterLacksStaysAside`, on real processes.
5. **Name the history.** Chosen. Each replica already draws a number when it starts, and a leader now puts that in every batch, for nine
   bytes. The state keeps the last proposal of each term, since a repaired server starts from a snapshot and has no log to look in. An aside
   is held if the state has its last proposal's term, from the same proposer, at that index or later.

The proposal that counts is the last in the log, and not the last known to be committed: a follower learns of a commit after the client
does. I expected that to leave data behind after many honest repairs, since a leader can die with entries that nobody else has. I killed a
server under about 700 writes a second on loopback, and started it on a copy:

| the server | trials | data still aside after the repair |
|---|---|---|
| the leader | 20 | 0 |
| a follower | 20 | 0 |

A leader sends an entry while it syncs it, so the others nearly always have it too. One that was cut off before it died will keep its data,
and so will one that cannot be read. That costs disk until an operator looks, which is the right way to be wrong.

## The way out

`recover` and `restore` already worked on such data, but they end the cluster, drop every lease and cost a minute with no shard led, all for
a command that was forgotten. A spare that nobody has named has promised nothing, so to its cluster the old id has only been down. `vouch` therefore
takes a copy back out, on the same word as before. It does so only if the seal was all that was held against it, which a note beside the data
now records. Two vouched servers of three are enough: the third is repaired, finds that the cluster holds its data, and deletes it.
