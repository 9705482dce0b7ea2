# slow-list-deposes: one list that passes over many deleted keys holds up other reads, and deposes the leader

**Fixed.** On [the unreleased branch](../code/unreleased-work.md), just after 2 GB of metadata had been deleted, one page of a list passed over 120,000 tombstones in 3 s, and the leader was replaced. The code that allowed it was here too,
though here keys can be deleted only one by one. Found during [the unreleased work](../code/unreleased-work.md).

**Cause.** A page was bounded in what it returns, and not in what Pebble steps over to find that, nor in how many files its values are in. Lists shared the workers of other reads, and a store that ends no read for
half a second is taken to have stalled (`Applier.Stalled`).

**Fix.** A page ends after 5 ms, or after 16 keys if that is later, and deleted keys count (`storage/store/paged.go`). Its `next` is the last key that it looked at, so the next page does not pay for those again. A watcher's opening list
is read in the same way. Lists also have two workers of their own, so no other read waits behind one, and they cannot take every core.

**Cost.** A page may be short of its limit, or empty, with more to follow. The contract always said that the last page is the one with no `next`, and every client here goes by that. But a caller that took a short page
for the last, or `limit: 1` for a test of emptiness, can now be wrong.

**The other way.** That branch only gives lists workers of their own, and does not count them towards a stall. The list then still takes its 3 s, which is longer than a call may stay open, so it fails each time that it is tried.

**A wrong guess.** This entry said that Pebble cannot bound what it skips. It has no call for that, but it shows `SkipPoint` every key, and compares each with a limit that can be lowered from there. The first test below fails if a later
version does otherwise.

**Tests.** `TestAListOverDeletedKeysEndsEachPageEarly` and `TestNoReadWaitsBehindAList` in `internal/server`, and `TestPagesThatAreCutShortMissNothingAndRepeatNothing` in `internal/storage/store`. They replace a story in
the simulator, which was told that a list takes 3 s, and so could not show that none does.
