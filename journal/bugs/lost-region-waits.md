# lost-region-waits: the loss of the leader's region keeps calls for over 2 s

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Run `workloads/region-paused.yaml` in the lab. [The page on regions](../serving/regions.md#what-is-left) has the figures.

**Cause.** A node whose sessions are all in that region has to notice their silence, dial a distant server and shake hands, after the election.

**A cure to try.** Keep a ready session in another region, and resend a late call there at once.

**Test.** `TestCallsAreAnsweredInTimeWhenTheLeadersRegionFreezes` in `verify/e2e` (slow) is expected to fail.
