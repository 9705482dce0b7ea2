# silent-heir-gives-up-the-floor: a loss that is accepted for one replica is accepted for all

**Open.** It is what is left of [failed-grant-ends-a-doubt](bug-failed-grant-ends-a-doubt.md), which a model that tested 41cb1156 found. e5991674 has it too.

**How it shows.** An operator accepts a loss for a node whose position the leader has not heard. That is always so if the shard is led, since there is then no canvass. The node's promotion fails, the former holder is away, and a replica that is further behind is chosen.

For the same reason every other replica is doubted from position zero, so the next failover can wait for an operator even if positions begin with an epoch.

**Cause.** An heir is invited without an offer, so the leader cannot lower the floor to its position. It drops the floor.

**What failed.** 6a293c5c kept the whole floor until the heir had led. That was worse in three ways, so we took it back.

- A model that tested b5e255c0 moved a shard from a primary at 1000 to a standby at 800, which wrote to 900 and crashed after 8 s. The old floor still stood, the former primary was exactly at it, and so it passed for sound and was chosen, even when drained.
- Another found that after the heir's failed promotion nobody was ever chosen. `TestAcceptancePostgresDoesNotWaitForASuccessorThatCannotStart` failed in 6 runs of 8.
- In the simulator's seed 867 the floor kept its own holder out, after two leases of a node that gives no positions.

That second fault stayed after the floor was dropped, if the standby was a little behind the former primary. The doubts said that somebody might have led, since the position at which the promotion began was zero. They now give the floor for that.

**Not tried.** Asking the heir for its position before it is invited. An heir that gives none must still get the shard, so that needs a limit on the wait.

**Tests.** `TestAnHeirThatMadeNoOfferLetsNoLaggardIn` in `internal/core/placement` is expected to fail. `TestTheFloorThatWasGivenUpBearsOutNoFork` there fails with the whole floor kept, and `TestTheFormerHolderIsChosenOnceAnHeirThatMadeNoOfferHasFailed` without the floor in the doubts.
