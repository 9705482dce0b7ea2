# late-transfer-outdates-a-newer: a copy of a transfer to the sitting leader had a newer transfer refused

**Fixed.** A model that tested `f76ffb45` found it, in 4 runs of 4. It came with [the fix of late transfers](late-reshape-or-transfer.md).

**Cause.** The leader did not ask whether such a call was itself late. So each copy moved the date on, and a newer transfer was `TOO_OLD`.

**Fix.** One that is late, or of another term, is told who leads and moves no date. That costs nothing.

**Test.** `TestACopyOfATransferToTheSittingLeaderOutdatesNoNewerOne` in `verify/sim/world`.
