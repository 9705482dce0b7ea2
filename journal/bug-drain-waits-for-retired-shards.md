# drain-waits-for-retired-shards: a drain failed if its node still stood for a retired shard

**Fixed.** Found on real processes, in [the check of the promises](promise-checks.md).

**How it showed.** Twenty shards were retired, and their candidates did not withdraw. `tenure node drain` of one of those nodes then failed after 5 s, saying that "no other node has taken 20 vacant shards". The node was in fact drained.

**Cause.** The leader counted every shard that the node stood for and that had no holder. A retired shard never gets one.

**Fix.** `Chooser.Unsettled` asks `Shard.Vacant`, as the rest of placement does.

**Test.** `TestADrainDoesNotWaitForARetiredShard` in `internal/core/placement`.

**What is left.** By reading, a drain still waits for a shard that its node acquired without standing, gave up for this drain, and that was then retired. That ends when the node restarts.
