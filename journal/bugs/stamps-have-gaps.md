# stamps-have-gaps: a node's stamp can miss a small loss of history

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** A node with no state file, or whose machine loses power just after a stamp, returns without it. If the servers have lost that history, it does not tell them. [A small loss at a resumed leader](../disks/disaster-details.md) can be missed too.

**Cause.** A stamp is saved only in the state file, and is never synced.

**A cure to try.** Sync the stamp before a new lease is used, at the price of a sync for each grant.

**Test.** `TestANodeThatRestartsStillShowsALostHistory` in `verify/sim/world` is expected to fail.
