# heir-is-not-asked: the leader does not know how much of a loss was accepted

**Fixed** by [epochs and quorums](../leases/epochs-and-quorums.md). The heir is asked, and its position becomes the known one. The rest of this page is from before that.

Models that tested 41cb1156 and 671975ec found its two forms.

**How it shows.**

- An operator accepts a loss from 1000 down to a node at 990. That node's promotion fails, the former holder is away, and a replica at 700 is chosen. e5991674 does so too.
- After an accepted loss every other replica is doubted from position zero. The next failover can then wait for an operator, even if positions begin with an epoch. e5991674 fails over.

**Cause.** The node that is named, the heir, is invited without an offer. So the leader drops the whole floor, and does not know where the others may have parted from it.

**What failed.** Two cures were built, and each lost writes in a new way, so we took both back.

1. 6a293c5c kept the floor until the heir had led, lowered to its last offer if it had made one. The heir of a shard that is led never has.
   - A model that tested b5e255c0 moved a shard from a primary at 1000 to a standby at 800, which wrote to 900 and crashed after 8 s. The former primary was exactly at the old floor, so it passed for sound and was chosen, even when drained.
   - Another found that after the heir's failed promotion nobody was ever chosen. `TestAcceptancePostgresDoesNotWaitForASuccessorThatCannotStart` failed in 6 runs of 8.
   - In the simulator's seed 867 the floor kept its own holder out, after two leases of a node that gives no positions.
2. 2a3f1a36 doubted the others only beyond the heir's offer in the canvass before. A model that tested b18711e5 paused the shard, restored the heir from 800 to 100, and accepted the loss. The heir wrote to 500 and crashed.
   A replica at 790 in the old history had never been doubted, and was chosen. A limit on the offer's age would have left the same loss if the heir fell just before the move.

**What was kept.** If the heir fails its promotion, the former holder may return. The doubts used to say that somebody might have led, since the position at which the promotion began was zero. They now give the floor for that, or the last known position under a `max_lag`, since a holder that crashes leaves no floor. With neither they give one, so the former holder is still kept out while an heir that has failed goes on offering.

**Not tried.** Asking the heir for its position after the move, and before it is invited. An heir that gives none must still get the shard, so that needs a limit on the wait.

**Tests,** in `internal/core/placement`. `TestALossIsAcceptedOnlyDownToTheHeir` and `TestAnAcceptedLossDoubtsTheOthersOnlyBeyondTheHeir` are expected to fail.
`TestTheFloorThatWasGivenUpBearsOutNoFork` and `TestAnHeirsEarlierOfferClearsNobody` fail with the two cures, and `TestTheFormerHolderIsChosenOnceAnHeirThatMadeNoOfferHasFailed` and `TestAHolderThatCrashedIsChosenOnceTheHeirOfItsBoundedShardHasFailed` without what was kept.
