# long-import-loses-keys: an import succeeded, and a leader's key was gone while its lease lived

**Fixed.** Found by a model that tested e5991674.

A session with a ttl of 5 s had the first and the last of some thousands of keys. The import took 10 to 12 s and exited with 0. The first key was missing, and keep-alives of its lease were answered.

**The cause.** A lease was granted at its first key, and nothing renewed it. It lapsed, and its next key granted the same id afresh. Nothing was checked at the end.

**The fix.** The import grants each lease once, before any key, and keeps them all alive while it works. It then reads the copy back, requires that a new plan has no step, and renews every lease once more.
It plans a second time once the leases are held. With only the first plan, a copy's lease that ended while a large prefix was being read would fail every run.

To write the leased keys last would have broken the order of creation. To fail whenever the source changes during the import was rejected too: it can as well change a moment later, and a busy prefix could never be copied.
A lease that also has keys outside the prefix is copied without them. To refuse that would stop two prefixes from being imported in turn, so the page says to choose a prefix that covers them.

**The test.** `TestAnImportKeepsItsLeasesAliveAndLeavesThemTheirWholeTTL` and `TestAnImportThatLeavesLessThanItsSourceHasFails`, in `verify/e2e`.

**The cost.** Tenure's keys are read three times, and each lease is renewed twice a second during the import.
