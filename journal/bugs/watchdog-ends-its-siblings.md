# watchdog-ends-its-siblings: the first watchdog of a killed `hold` left the others unable to act

**Fixed.** Found by testers who had not written the code.

**How it showed.** A `hold` with several shards was killed during a promotion, and twice it was 13.7 s before its shards were led again. Then, with a promotion under another user that outlasted `--promote-time`, the same kill made two primaries for 0.1 to 0.2 s, in three runs of three.

**Cause.** Each lease has a watchdog, and each released by the node's will, which [ends the incarnation](../leases/proof-of-death.md#one-call). The watchdog of a shard that was simply leading did so at once. That of a shard that was being promoted
could then neither renew its lease nor withdraw its intent. So the lease ran out, and only then did the next holder begin to wait out the whole of `--promote-time`: by default 78 s in all, however soon the promotion had ended. And one that could not be killed, which is waited for however long it takes, was not waited for beyond that.

**Fix** (`executor.release`). Where a `hold` has several shards, a watchdog withdraws its own shard's candidacy and releases its own lease, and leaves the incarnation alone. It uses the will only if the incarnation has ended anyway, as when a new `hold` has registered.

**What a plain release would have broken.** It honours a move, while the will calls one off, since a dead holder has finished nothing for the node that was named. So the lease of a shard that is being moved is left to run out.

**Tests.** `TestEachShardOfAKilledHoldIsReleasedInItsOwnTime`, `TestAHoldOfSeveralShardsThatIsBackAtOnceHasItsOldLeasesReleased` and `TestAMoveEndsWithAKilledHoldOfSeveralShards` in `verify/e2e`. `watchdog-ends-its-siblings` is the planted bug.

**Cost.** Such a release takes two commits and a read, where it took one commit. A shard that was being moved waits for the ttl, and so may one whose release meets an election. For about a second the dead node still counts as a candidate for the shards that it did not hold.
