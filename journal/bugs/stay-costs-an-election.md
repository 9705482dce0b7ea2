# stay-costs-an-election: a transfer to the sitting leader costs an election after one that failed

**Open.** Found by a model that tested the fix of [transfer-outlives-a-newer](transfer-outlives-a-newer.md), whose page has the figures and the other ways that were tried.

**Cause.** The message that tells a voter to campaign cannot be recalled, so the leader stands again to outdate it. It does so after any failed transfer of its term, even if that voter has since restarted and no longer has the message.

**Test.** `TestATransferToTheSittingLeaderCostsNoElectionAfterOneThatFailed` in `verify/sim/world` is expected to fail.
