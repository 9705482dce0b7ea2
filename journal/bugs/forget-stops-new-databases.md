# forget-stops-new-databases: once any node had been forgotten, no new PostgreSQL database got a primary

**Fixed.** A founder registers as `hold` does. A model that tested e5991674 found it.

**How it showed.** After `tenure node forget` of an unrelated node, the three nodes of a new database logged `TOO_OLD` for good.

**The cause.** To record the charter a node registers for a moment. It dated that by its own last incarnation, which is zero for a new name, and Tenure refuses a date from before a node that it has forgotten.

**The fix.** It asks with zero, and asks again with the revision in the refusal. To give no date would let a late copy supersede `hold`.

**The test.** `TestAcceptancePostgresIsFoundedAfterANodeHasBeenForgotten`.

**The cost.** There is none.
