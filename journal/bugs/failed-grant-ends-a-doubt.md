# failed-grant-ends-a-doubt: a grant whose promotion failed ended its node's doubt for good

**Fixed.** Found by a model that tested `41cb1156`. `6091f358` has it too, and `e5991674` does not.

**How it showed.** A primary crashed at 1000. Its successor wrote from 800 to 900. The former primary was drained, and returned without a rebuild. The successor crashed, so the former primary, now alone, was granted the shard. Its promotion failed, and by then the successor was back.
The former primary was granted the shard again, and the successor's writes were lost, in 3 runs of 3.

A loss that was accepted has the same fault, and [that is open](heir-is-not-asked.md).

**Cause.** `Table.succeed` dropped the holder's [doubt](../leases/floors-and-doubts.md) at the grant. And the last holder was never doubted, though it had not led.

**Fix.** A grant only suspends its node's doubt, which counts again if the node releases as `NEVER_LED`, or if it tells of its promotions and the lease ends before it has said that it leads. Until then its positions bear nobody out.

The leader logs that ahead of the grant, in a new field, so an earlier log's grants do as they did. We did not have the table restore every doubt: one that the vacancy had refuted would have come back without its evidence, and stopped a second try.

**Test.** `TestADoubtOutlastsItsNodesFailedPromotion` and `TestADoubtEndsOnlyOnceItsNodeHasLed` in `internal/core/placement`. The search of histories has a third kind, in which one promotion in five fails. In 1,200 runs of it the losses went from 9 to 1, in which two forks ended [one apart](forks-end-level.md).
That kind has no replays, and lets a replica be passed over that has had its tries. With both counted, the losses went from 21 to 12. The three that we read were [known](rare-histories-lose-writes.md).

**Cost.** A doubted holder that dies in the second after its promotion is doubted again, so the shard may wait.
