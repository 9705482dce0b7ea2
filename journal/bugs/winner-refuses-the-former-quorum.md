# winner-refuses-the-former-quorum: no driver could be promoted under a quorum that only a leading holder could change

**Fixed.** Found by a model tester, on the real programs. The cure of [primary-outside-its-quorum](primary-outside-its-quorum.md) had caused it, and no release had it.

**How it showed.** All members were lost, and a backup was put on new machines. The move that accepted the loss failed, since the node was no member of the old quorum.
A shard with `copies=3` whose machines got the new program and `copies=2` one by one had 39 failed promotions in 30 s, and never took a write again.

**Cause.** A promotion keeps the quorum that the cluster has, and is refused if it cannot. The quorum in the file replaces that only once the database leads.

**The fix.** A winner that cannot keep the cluster's quorum, and can keep its own, removes the cluster's first. That needs no position, and is always true. It is then promoted under its own, as in a shard's first reign, and `/primary` gives 503 until the cluster has that.

**Rejected.** To promote under the file's quorum at once leaves the cluster relying on a false one for a moment. A quorum that both satisfy can be set only with a position from a database that leads. A quorum of the winner alone would confirm nothing in Redis, and everything in PostgreSQL.

**What it leaves.** If that promotion fails, the shard has no quorum in its record. From version 11 every declared member must then answer. At version 10 the choice is that of a shard with no quorum.

**Test.** `TestAcceptanceAnAcceptedLossPromotesANodeOutsideTheFormerQuorum` in `verify/e2e`.
