# retire-interrupted: an undo brought a shard back with only some of its keys

**Fixed.** It was a known limit of [retiring](../serving/retiring.md).

**How it showed.** A retirement was interrupted between two pages of deletions, and then undone.

**Cause.** Nothing recorded that deleting had begun.

**Fix.** The retirement is marked once a key has gone. An undo is then refused until none is left.

**Test.** `TestAShardDoesNotComeBackWithHalfOfItsKeys` in `internal/core/state`.

**Cost.** It is in force from version 9.
