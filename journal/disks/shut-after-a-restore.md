# etcd's locks stay shut after a restore, until an operator opens them

**The problem.** A restored cluster refused etcd's locks for 60 s, which is the longest ttl of a shard. An etcd lease may have any ttl. A lock of 300 s that was taken after the backup was granted again after 64 s.
And Patroni [promoted the primary that the backup named](../bugs/restore-promotes-by-an-old-copy.md) as soon as the wait was over.

| option | why not |
|---|---|
| Wait for the longest ttl in the backup | A lease that was granted after the backup is not in it. It does nothing for Patroni |
| Limit etcd's leases to 60 s | It shortens leases that programs rely on, and does nothing for Patroni |
| Drop the keys that have leases | It was tried by hand, and lost 213 of 883 rows when the former primary booted first |
| Shut the whole port until one command | One team could not come back before all the others, and the operator needs to read and delete keys |
| **Shut each prefix until it is opened** | It was chosen. It costs a command after each restore |

**The rule** is in `internal/core/keyspace/shut.go`. The leader refuses a put on a lease, and a transaction that compares and puts, unless every key that it names has been opened. An accepted loss shuts the keys as a restore does,
since it also gives up history in which locks changed hands. An opening carries the revision that the operator saw, so a late copy opens nothing in a later history.

**Old leases.** A keep-alive names no key, so it goes by the keys that its lease has. The first sketch let a lease with no keys be kept alive. That is wrong: it may have been given a lock after the backup, and each answer would tell its
holder that it still has that. So such a lease is refused, and runs out. One with a shut key does not run out, since a waiter would take the deletion for its turn, and it has its whole ttl after the last opening.

**What is left to the operator's word.** Opening says that the programs which used the prefix have been stopped. The wait of 60 s stays, for one who opens at once without stopping them, and for a cluster at version 9, which shuts nothing.

**The cost** is one comparison for each call once every key is open. Before that, a write is decoded once more. It was not measured.
