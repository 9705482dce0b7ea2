# name-changes-case: a drained host came back in capitals, undrained

**Fixed.** Found by a model that tried other systems' reports on f716d47a. The drained `db-1` returned as `DB-1`, was a new node, and won the next failover.

**Fix.** The leader refuses a registration whose name or zone differs only in case from one that a node has, or that is on its way to the log (`lease/spellings.go`). `cluster init` and a reshape refuse such a server.

| option | why not |
|---|---|
| Take the two for one name | Certificates, bans and stored records compare bytes, and a cluster that has both would have to merge two nodes |
| Refuse in the log | It would need a version, and entries that have both must still replay |
| Warn in `health` | The drained host would still be promoted |
| Refuse shards too | Programs make their names, often from keys, in which case matters. A shard that nobody stands for leaves the table between leases, and after a restore all do, so a cluster that has `aB` and `Ab` would lose one of them |

A spelling that is stored goes on working, even beside its twin. To change a node's, forget the node first.

**Tests.** `TestASecondSpellingIsRefused` in `verify/sim/world`, and `TestSpellingsThatAreBothStoredBothWork` in `internal/core/lease`.
