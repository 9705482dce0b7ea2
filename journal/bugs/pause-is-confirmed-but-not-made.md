# pause-is-confirmed-but-not-made: a pause of an hour was confirmed, and lasted two seconds

**Fixed.** Found by a model that tested e5991674.

**How it showed.** Somebody paused the prefix for 2 s between the caller's reading of the revision and its call. The call succeeded, and changed nothing.

**Cause.** Any later pause of the prefix passed for the call's own copy.

**Fix.** The table remembers the last 16 orders, and confirms an overtaken one only if it is among them.

**Test.** `TestACopyOfAnOrderIsConfirmed` and `TestAMistypedNameIsNotTakenForACopy` in `internal/core/state`.

**Cost.** About 300 bytes more with each update of the store. It is in force from version 9.
