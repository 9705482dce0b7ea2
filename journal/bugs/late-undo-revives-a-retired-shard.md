# late-undo-revives-a-retired-shard: a delayed undo brought back a shard that had been retired again

**Fixed.** Found by a model that tested e5991674.

**How it showed.** A split was finished while an undo was on its way. The undo then took effect, and a node with an old map was promoted.

**Cause.** Retiring a name that was retired already did not renew its date.

**Fix.** Every order renews its subject's date, even if it changes nothing else. The rule is in `lease/dates.go`, and `Dated` is a trait in the table of calls.

**Test.** `TestALateOrderUndoesNoNewerOne` and `TestEveryDatedCommandIsTriedLate` in `internal/core/state`.

**Cost.** It is in force from version 9.
