# close-leaves-a-stray: `Close` succeeded, and the node held a shard for a ttl

**Fixed.** Found by a tester who had not written the code. It made no second holder.

**How it showed.** With no fault, a process is told to stop while it is in `Acquire`, and calls `Close`. That returned nil six times of six, and the closed node then held the shard for 10 s.

**Cause.** A grant that comes late is released when its answer comes, or when heartbeats find it. `Close` waited for neither, since the acquire had finished.

**Fix.** A node that has ever ended an acquire in doubt, or left a grant untaken, ends its closing by deregistering its incarnation with `release_all`. That also stops a copy that is still on its way. It would release a revoked lease too, so `Close` now
waits for the margin of a lease that has been lost.

**Tests.** `TestCloseReleasesWhatAnAcquireThatWasGivenUpHasWon` in `client`, and the story `ending` of `holder`.

**Cost.** One more commit in such a `Close`, which fails if the cluster is away. Just after a revocation any `Close` may take a margin.

**The other way.** To wait for the acquire's answer would miss a copy whose session has broken.
