# vouch-for-an-earlier-copy: the documented move, typed a second time, vouched for the first copy and deleted the original

**Fixed.** Found by a tester who had not written the code, with real servers.

**How it showed.** A move of every server's directory was called off after the `cp`, and the servers ran on. Later the same lines of [the page](../../docs/operate/disasters.md#moving-a-directory) were typed again.
A confirmed write was gone, and a second node was granted a shard under the token of a lease that still ran.

**Cause.** `cp -aL A B` copies to `B/A` if `B` exists. `vouch` read the earlier copy in `B`, which was whole, and overlooked the folder in it. The page's "copy it again" led the same way.
Nor did a failed `cp` stop the next line.

**Fix.** The page's lines make the destination with `mkdir`, and each runs only if the one before succeeded. For those who copy in their own way, `vouch` refuses a directory with a folder in it that no server made
(`checkHoldsNoCopy`). It does not look for a marker in that folder, since the copy may have been cut short.

**Tests.** `TestThePagesMoveKeepsTheOriginalIfAnEarlierCopyIsInItsWay` in `verify/e2e` runs the page's own lines. `TestNoVouchIsGivenForAnEarlierCopyThatHasALaterOneInside` in `internal/storage/datadir` finds the planted bug
`vouched-around-a-copy`.

**Cost.** An operator's own folder in a data directory must be moved out before a `vouch`. A start does not mind it.

**What remains.** An old copy with nothing in it looks like a fresh one. That it is fresh is the operator's promise.
