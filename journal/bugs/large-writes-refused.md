# large-writes-refused: a burst of large writes is refused by an idle cluster's client

**Fixed,** when [renewals got their own way](../serving/own-way.md). Its tests pass. The rest of this page is from before that.

A node may have 1,024 writes to a round trip, and is to refuse only those beyond that, or under overload. In the simulator, 50 ms from an idle cluster, 30 of 102 writes of 256 KiB were refused as `OVERLOADED`. A refused write
has had no effect. Found by a reviewer who compared the guarantees with their earlier wording: the page had been changed to suit the code, which was the same at `e249da6`.

**Cause.** A node's open writes are also bounded in bytes, at about 1 MiB (`calls.MaxWriteBytes`), and one that has waited a second for its turn is refused.

**What has been tried.** Raising the bound, which is what a renewal may queue behind on its stream. It trades a refusal for a lapsed lease, so it was undone.

| writes of 256 KiB | 1 MiB | 2 MiB | 16 MiB |
|---|--:|--:|--:|
| simulated, 50 ms away: refused of 102 | 30 | 0 | 0 |
| of 1,024 | 952 | 880 | 0 |
| real servers, one session of 4 MB/s and a ttl of 2 s, twice: written of 102 | 19, 18 | | 1, 1 |
| the lease | kept | | **lapsed** |

So 2 MiB would pass the test and mend little. A cure would give large writes a stream of their own, and even then no link of 4 MB/s carries that burst in 2 s.

**Test.** `TestABurstOfWritesWithinTheWindowIsNotRefused` in `verify/sim/world`.
