# narrowed-again-keeps-a-lease: a node that was fenced again kept another team's shard

**Fixed.** Found by a model that tested e5991674.

**How it showed.** A node registered with a certificate for `kv/`, was lent `pg/`, took `pg/1`, and was fenced to `kv/` again. Four ttls later it still held `pg/1`.

**The cause.** The leader looked into a heartbeat only if its certificate was narrower than the one that the node had *registered* with, and remembered its verdict for the term. It also let a heartbeat through unchecked when a tick's allowance
was used up. A leader in its interim did not check at all, and no leader checked a renewal by name.

**The fix.** Each node has a set of prefixes that is known to cover all that it holds or stands for (`lease/reach.go`). A grant or a stand outside the set drops it. A renewal whose certificate includes the set costs a comparison, and any other
walks the node's shards and leaves a new set. One function, `refuseCertificate`, is asked by the desk, by the path for vectors and by the interim. Leases of an earlier incarnation do not count, since nothing renews them.

To clear the leader's verdict at each grant would have been less to change, but it leaves the interim a second copy. To walk at each heartbeat costs about 0.1 µs for each shard.

**The tests.** `TestANodeThatIsNarrowedAgainRenewsNothing` and `TestALeaderInItsInterimGoesByTheCertificate` in `internal/core/replica`. With `TestANodesShardsAreWalkedOnlyOnceForANarrowerCertificate` in `internal/core/lease`, they replace one that required the unchecked heartbeat.

**The cost.** A comparison for each grant and stand of a node that has prefixes. If a whole fleet has been narrowed without a restart, each server walks its shards once, when it first leads, and that is no longer spread over ticks. It was not measured.
