# watchdog-ends-its-siblings: the first watchdog of a killed `hold` left the others unable to act

**Fixed.** Found by a tester who had not written the code. It cost time, and made no second primary.

**How it showed.** A `hold` with several shards was killed during a promotion, and twice it was 13.7 s before its shards were led again.

**Cause.** Each lease has a watchdog, and each released by the node's will, which [ends the incarnation](proof-of-death.md#one-call). The watchdog of a shard that was simply leading did so at once. That of a shard that was being promoted
could then neither renew its lease nor withdraw its intent. So the lease ran out, and only then did the next holder begin to wait out the whole of `--promote-time`: by default 78 s in all, however soon the promotion had ended.

**Fix** (`executor.release`). Where a `hold` has several shards, a watchdog withdraws its own shard's candidacy and releases its own lease, and leaves the incarnation alone. It falls back on the will if that is refused, as when a new `hold` has registered.

**What a plain release would have broken.** It honours a move, while the will calls one off, since a dead holder has finished nothing for the node that was named. So a shard that is being moved is still released by the will,
and a sibling that is then being promoted waits as it used to.

**Tests.** `TestEachShardOfAKilledHoldIsReleasedInItsOwnTime` and `TestAMoveEndsWithAKilledHoldOfSeveralShards` in `verify/e2e`.

**Cost.** Such a release takes two commits and a read, where it took one commit. For about a second the dead node still counts as a candidate for the shards that it did not hold.
