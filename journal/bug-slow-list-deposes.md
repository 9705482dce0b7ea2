# slow-list-deposes: one list that passes over many deleted keys holds up other reads, and deposes the leader

**Open.** On [the unreleased branch](unreleased-work.md), just after 2 GB of metadata had been deleted, one page of a list passed over 120,000 tombstones in 3 s, and the leader was replaced. The code that allows it is here too,
though here keys can be deleted only one by one. It has not been reproduced on real servers of this code.

**Cause.** A page is bounded in what it returns, but Pebble cannot bound what it skips. Lists share the workers of other reads, and a store that ends no read for half a second is taken to have stalled (`Applier.Stalled`).

**What has been tried.** That branch gives lists workers of their own, and does not count them towards a stall. It has not been carried over.

**Test.** `TestOneSlowListDeposesNoLeader` in `verify/sim/hostile`, in which the list's time is given.
