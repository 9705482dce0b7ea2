# reused-id-passes-for-the-last-holder: a new node inherited a forgotten holder's right to a forbidden zone

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** The holder was forgotten, and so were 4,096 other nodes. The next node got its id, and the shard.

**Cause.** The id was compared without the name.

**Fix.** The exemption asks the table for the last holder, which checks the name.

**Cost.** None.

**Test.** `TestANewNodeDoesNotInheritAForgottenHoldersRightToAZone` in `internal/core/placement`.
