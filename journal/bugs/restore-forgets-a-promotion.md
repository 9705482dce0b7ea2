# restore-forgets-a-promotion: a restore made two primaries

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** A backup from before a promotion of 75 s was restored. The next holder was promoted after the embargo of 60 s, and the first promotion landed beside it.

**Cause.** `hold` took the absence of the record for proof.

**Fix.** The leader says how long ago the cluster was restored, and `hold` waits until a promotion with its own times would be over. A longer embargo would have cost every node, and the servers do not know the times.

**Test.** `TestAPromotionThatARestoreHasLostIsWaitedOut` in `internal/cli/sidecar`. It checks the length of the wait; only a run by hand has real processes wait it out.

**Cost.** One read before a process's first promotion. With the default times, promotions come about 8 s later after a restore. It goes by the leader's wall clock. It does not cover a peer with a longer `--promote-time`, or `accept-loss` within that time of the loss.
