# emptied-by-demotion-ends-the-wait: a holder that its demotion had emptied let a laggard win

**Fixed.** Found by a model that tested [the five rules](../leases/five-rules-of-choosing.md).

**How it showed.** The demotion restarted a database in memory, at position 0. A drain then promoted a standby at 5, and did not wait 2 s for one at 1,000,000.

**Cause.** Nobody is waited for once an offer reaches the holder's last position, and that was read after the demotion.

**Fix.** A last position is never lower than one that was given under the same token.

**Test.** `TestAHolderThatItsDemotionEmptiesEndsNoWait` in `internal/core/placement`.

**Cost.** None was found.
