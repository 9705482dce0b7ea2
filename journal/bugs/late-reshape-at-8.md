# late-reshape-at-8: at version 8 a delayed reshape begins after a cancel that found nothing

A model that tested `f76ffb45` showed it in 2 runs of 2. At version 9 the reshape is `TOO_OLD`.

**Cause.** [The guard](late-reshape-or-transfer.md) is a date in the log, which servers of version 8 do not keep.

**Not tried.** The leader could keep the date in memory. That would be lost with it, and a reshape names no term. `tenure cluster upgrade` ends the bug.

**Test.** `TestAtVersion8ALateReshapeUndoesNoCancel` in `verify/sim/world` showed it.

**Fixed.** No cluster serves at version 8 any longer: [its first leader raises it](../consensus/one-behaviour.md).
