# pg-replaced-machine-still-confirms: a replaced machine, or a copy, confirmed commits in a member's name

**Fixed.** A model tester found it in 699a9561.

**How it showed.** A standby's `hold` was stopped, and a new machine took its name. The old server went on confirming, and the failover lost those rows.

**The cause.** The primary counts any connection that has the name.

**The fix.** Each link has a replication slot with a random name. A `hold` that links its standby first drops the other slots of its node, so the old server cannot come back, and a slot takes only one connection. The primary drops a slot that has been idle for 5 s. Leaving the name out of the quorum while it had two connections would not have helped once the new machine was down.

**The cost.** A standby that loses its link for 5 s needs its `hold` to connect again. A slow standby keeps WAL on the primary. With no free slot, or under the release before, a link has none and is not protected.

**The test.** `TestAcceptanceNeitherACopyNorAReplacedMachineConfirmsInAMembersName`.
