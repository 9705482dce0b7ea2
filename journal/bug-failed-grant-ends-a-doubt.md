# failed-grant-ends-a-doubt: a grant whose promotion failed ended its node's doubt for good

**Fixed.** Found by a model that tested `41cb1156`. `6091f358` has it too, and `e5991674` does not.

**How it showed.** A primary crashed at 1000. Its successor wrote from 800 to 900. The former primary was drained, and returned without a rebuild. The successor crashed, so the former primary, now alone, was granted the shard. Its promotion failed, and by then the successor was back.
The former primary was granted the shard again, and the successor's writes were lost, in 3 runs of 3.

Likewise an operator accepted a loss from 1000 down to 990, that node failed its promotion, and a replica at 700 was promoted.

**Cause.** `Table.succeed` dropped the holder's [doubt](floors-and-doubts.md), and an accepted floor, at the grant. And the last holder was never doubted, though it had not led.

**Fix.** A grant only suspends its node's doubt, which counts again if the node releases as `NEVER_LED`, or if it tells of its promotions and the lease ends before it has said that it leads. Until then its positions bear nobody out.
An accepted loss lowers the floor to the heir's last offer. If the leader has heard none, [all of the floor goes](bug-silent-heir-gives-up-the-floor.md).

The leader logs both ahead of the grant, in new fields, so an earlier log's grants do as they did. We did not have the table restore every doubt: one that the vacancy had refuted would have come back without its evidence, and stopped a second try.

**Test.** `TestADoubtOutlastsItsNodesFailedPromotion`, `TestADoubtEndsOnlyOnceItsNodeHasLed` and `TestALossIsAcceptedOnlyDownToTheHeir` in `internal/core/placement`. The search of histories has a third kind, in which one promotion in five fails. In 1,200 runs of it the losses went from 9 to 1, in which two forks ended [one apart](bug-forks-end-level.md).
That kind has no replays, and lets a replica be passed over that has had its tries. With both counted, the losses went from 21 to 12. The three that we read were [known](bug-rare-histories-lose-writes.md).

**Cost.** A doubted holder that dies in the second after its promotion is doubted again, so the shard may wait. The position of an heir that does not tell of its promotions is a floor for a minute, as after a planned handover.
