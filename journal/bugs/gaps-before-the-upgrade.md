# gaps-before-the-upgrade: a new version's safeguards begin only with `cluster upgrade`

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Roll this build onto a cluster at version 10, and do not upgrade it. A candidacy cannot declare its quorum, so a laggard can still win a shard's [first choice](first-choice-has-no-quorum.md). A model tester also showed, on real processes, a former primary winning without the whole of a later reign.

**Cause.** The old build must be able to return, so nothing that it would misread may be logged.

**A cure to try.** The leader could keep declared quorums in its memory, and make the shard wait. An election would lose them.

**Test.** `TestNoReignIsLostBeforeTheUpgrade` in `internal/core/placement` is expected to fail.
