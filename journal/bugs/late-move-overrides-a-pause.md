# late-move-overrides-a-pause: a delayed move promoted a laggard through a pause

**Fixed.** Found by a model that tested e5991674.

**How it showed.** A planned move was delayed until the primary had died and the shard was paused. Position 5 was then promoted against 1,000,000.

**Cause.** A move was compared only with other moves, so one that was meant for a live holder passed for the acceptance of a loss.

**Fix.** The end of a lease and a pause both overtake it. [Some cases are left](late-orders-remain.md).

**Test.** `TestAMoveDoesNotOutliveTheLeaseThatItWasMeantFor` in `internal/core/state`.

**Cost.** It is in force from version 9.
