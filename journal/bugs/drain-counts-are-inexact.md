# drain-counts-are-inexact: a large drain understates its stranded shards

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Drain a node with thousands of shards, of which only the last few have no other candidate, and read the answers as it goes. `stranded` begins at zero.

**Cause.** The leader looks at a drained node's shards in slices, and counts only those that it has reached.

**A cure to try.** Say how many have yet to be looked at.

**Test.** `TestALargeDrainCountsAllOfItsStrandedShards` in `internal/core/placement` is expected to fail.
