# recover-trusts-a-failed-acceptance: `recover` advised a deposed leader's file

**Fixed.** No release had it. Found by a model that tested the fix which had brought it.

**How it showed.** A leader stored an acceptance that reached nobody. Its file said that a loss had been accepted in it, and the advice is to prefer such files. It lacked 100 confirmed writes.

**Cause.** The acceptance and the marks were read after the unconfirmed entries had been replayed.

**Fix.** They are read before. It costs nothing.

**Test.** `TestRecoveriesOfTwoHistoriesCanBeToldApart`.
