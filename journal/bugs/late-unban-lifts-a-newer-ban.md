# late-unban-lifts-a-newer-ban: a delayed unban lifted a later ban

**Fixed.** Found by a model that tested e5991674.

**How it showed.** A relay held one copy of an unban until after the next ban. A delayed `cluster spares` likewise turned healing on again.

**Cause.** Those requests had no date, and the client repeated them.

**Fix.** They have `if_none_since`, which `Conn` fills in, and a transfer has `if_term`.

**Test.** `TestALateOrderUndoesNoNewerOne` and `TestEveryDatedCommandIsTriedLate` in `internal/core/state`. `TestEveryOrderThatMayBeRepeatedIsGivenADate` walks the table of calls.

**Cost.** It is in force from version 9.
