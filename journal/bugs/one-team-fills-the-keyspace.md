# one-team-fills-the-keyspace: one certificate took all the room for etcd's keys

**Fixed.** Found by a model that tested the clients after e5991674.

**How it showed.** A certificate for `/a/` put 512 MiB. Another team's first put was refused, so its Patroni could not have taken a leader key.

**The cause.** There was one bound for all keys, and one for all leases.

**The fix.** A certificate with prefixes may have at most seven times what it leaves free, of either. The leader logs the prefixes with each put and grant, from version 9. What a prefix weighs is counted when first needed, which is only
once the keyspace is seven eighths full, and kept up from then on. It follows from the keys, so it is not stored, and every server has the same figure.

A fixed quota would need a flag, and would refuse a lone team that fits today. An owner in each key's record would change the format, and be wrong for prefixes that overlap.

**The tests.** `TestATeamLeavesRoomForOthersKeys` and `TestATeamLeavesRoomForOthersLeases` in `internal/core/keyspace`.

**The cost.** One team has 448 MiB, and not 512. Each further team that takes all it can leaves an eighth of what it found, so five leave 16 KiB.
