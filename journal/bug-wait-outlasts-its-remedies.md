# wait-outlasts-its-remedies: a shard waited on a doubt though its last holder was back with all its data

**Fixed.** Found by a model that tested f76ffb45. [The new rules of doubts and floors](floors-and-doubts.md) had brought it in, and no release had it.

**How it showed.** A former primary had stood still ahead of the holder. That crashed and restarted, level with its standby, and nobody led.

**Cause.** Only the very process that had led, or a floor, could give the second word against such a replica.

**Fix.** The last holder's next process can too, unless it is below what the holder had reported. The tester's other case, a holder that dies just as a drained former primary returns, is [still a wait](bug-doubt-stops-a-failover.md), and the manual now says so.

**Test.** `TestAHolderThatRestartsWithItsDataBearsOutTheStandbys` in `internal/core/placement`.
