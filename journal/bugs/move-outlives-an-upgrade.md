# move-outlives-an-upgrade: a move whose holder had died under format 5 still gave the shard to a replica that was behind

**Fixed.** Found by reading. It is what [replica-behind-wins](replica-behind-wins.md) had left.

**Cause.** Under format 5 a move outlived its holder, and [an old log must do what it did](old-log-new-rules.md). So a shard that was vacant at the upgrade could have a successor for which nobody had finished any work, and the new leader invited that without a canvass.

**Fix.** Only a move with a date skips the canvass (`Shard.Heir`), and those of format 5 have none. That is the leader's choice alone, so no entry is applied differently.

**Test.** `TestAMoveThatOutlivedItsHolderUnderFormat5SkipsNoCanvass` in `internal/core/placement`.

**Cost.** A move that is under way at the upgrade still has its holder yield, but the furthest candidate gets the shard. Ask for it again.
