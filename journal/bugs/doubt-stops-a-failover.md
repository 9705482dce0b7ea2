# doubt-stops-a-failover: a shard waits for an operator though its furthest replica is sound

**Open with bare numbers,** which cannot show that a replica has not forked. `TestBareNumbersFailBackWithoutAnOperator` in `internal/core/placement` is expected to fail.

**Fixed** by [epochs and quorums](../leases/epochs-and-quorums.md), for nodes that give epochs or ordered numbers. With bare numbers the shard waits by design, and says why. The rest of this page is from before that.

It is the price of the cure of [abandoned-primary-wins](abandoned-primary-wins.md), and was listed by the model that made that.

**How it shows.** A former primary is rebuilt, and the holder dies within two or three seconds of its return. It is ahead of every other replica. The shard is unled until the holder is back, or an operator names one.

The same wait meets a former primary that is drained and not rebuilt, which e5991674 passed over. That is so too if the holder has overtaken it and no standby has, since it then looks like a drained standby that has stalled with the most writes. It lasts longer if every standby is doubted and the holder gives no true position, since there is then nothing to compare them with.

**Why it stays.** The leader has heard the same numbers as if the replica had not been rebuilt. Either choice loses confirmed writes in one of the two cases. Only a position that names its history can tell them apart, and one that begins with an epoch does.

**Test.** `TestAReplicaThatHasJustBeenRebuiltSucceedsAHolderThatDies` in `internal/core/placement` is expected to fail.
