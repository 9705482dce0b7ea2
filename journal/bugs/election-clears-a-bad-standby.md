# election-clears-a-bad-standby: a new leader takes a standby that was known to be bad for a sound one

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** The only standby is 900 beyond a `max_lag` of 10, and `node can-stop` refuses the primary. After `cluster transfer` it approves for about 9 s, and that stop leaves the shard unled. If the standby has another cluster's epoch instead, it approves until somebody runs `lease get`.

**Cause.** `Chooser.inquiries` is only the leader's memory. A new leader asks standbys at the tenth probe under a `max_lag`, and otherwise never. Until then it presumes them sound.

**A cure to try.** Have `can-stop` ask the standbys of the shards that it concerns, and wait for their answers.

**Test.** `TestABadStandbyIsNoSuccessorAfterAnElection` in `internal/core/placement` is expected to fail.
