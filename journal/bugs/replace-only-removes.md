# replace-only-removes: replacing a server with one that was a voter already removed a voter

**Fixed.** Found by a tester who had not written the code, by reading. No data was lost, but a mistyped address left a cluster of five with four, and the command succeeded.

**Cause.** An address that is a voter already is not added again, so that a repeat is harmless. That held also when the old server was still there.

**Fix.** It is refused, unless the old server has gone, which makes it a repeat (`Edit.apply`).

**Test.** `TestAnEditComesToTheSameVotersEachTime` in `internal/cli/operator`.

**Cost.** None.
