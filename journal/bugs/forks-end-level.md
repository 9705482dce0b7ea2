# forks-end-level: two forks that end at the same position pass for one history

**Fixed** by [epochs and quorums](../leases/epochs-and-quorums.md). Being level proves nothing. The rest of this page is from before that.

Found by [the search of histories](../leases/floors-and-doubts.md), in seed 158 with stale readings. To see it, run `go test ./internal/core/placement -run TestNoGrantLosesWritesThatALiveReplicaHas -histories 600`.

**How it shows.** Two replicas parted at 2432, and each was written to 3206. The one whose writes had been given up was granted the shard, though the last holder was back.

**Cause.** The leader hears only positions, and believes a doubted replica that is level with the last holder or an undoubted one.

**What to do.** Begin positions with a number that each promotion raises, so that no two forks end level.

**Test.** `TestAForkThatEndsAtTheSamePositionIsNotChosen` in `internal/core/placement` is expected to fail.

The same search has found [other losses](rare-histories-lose-writes.md).
