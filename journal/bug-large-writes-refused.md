# large-writes-refused: a burst of large writes is refused by an idle cluster's client

**Open.** A node may have 1,024 writes to a round trip, and is to refuse only those beyond that, or under overload. In the simulator, 50 ms from an idle cluster, 30 of 102 writes of 256 KiB were refused as `OVERLOADED`. A refused write
has had no effect. Found by a reviewer who compared the guarantees with their earlier wording: the page had been changed to suit the code, which was the same at `e249da6`.

**Cause.** A node's open writes are also bounded in bytes, at about 1 MiB (`calls.MaxWriteBytes`), and one that has waited a second for its turn is refused.

**What has been tried.** Nothing. The bound is what a renewal may queue behind on its stream, which is most of a second at a saturated server, so to raise it would trade a refusal for a lapsed lease. A cure would give large writes a stream of their own.

**Test.** `TestABurstOfWritesWithinTheWindowIsNotRefused` in `verify/sim/world`.
