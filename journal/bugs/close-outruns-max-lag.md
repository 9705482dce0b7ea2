# close-outruns-max-lag: a closing node gave no position

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** A node with 80,000 leases served for 6 s of its `Close`, and a standby with none of those writes was promoted.

**Cause.** The client declined every canvass of a shard for which it was not a fit candidate, and `Close` withdraws first.

**Fix.** It answers for any shard that it holds. It also gives its last position before it releases, which is logged.

**Test.** `TestAHolderThatHasWithdrawnStillGivesItsPosition` and `TestCloseTellsTheLastPosition` in `client`.

**Cost.** `Close` calls `Position` once more for each lease, and waits up to a second for that.
