# restart-in-a-promotion: a winner that loses its tail while it is being promoted leads without it

**Open for a hook that makes no check,** as the last paragraphs say. `TestAWinnerThatLosesItsTailUnseenDoesNotLead` in `verify/e2e` is expected to fail.

**Fixed.** Found by a model that tested [epochs and quorums](../leases/epochs-and-quorums.md) on the real programs, under a quorum of 2 of 3.

**How it showed.** The winner's database crashed while the promote hook ran, and was restarted without its unsynced writes. The hook went on, stored the token, and succeeded. A live standby had the confirmed writes that it lacked.

**Cause.** `hold` checked that the database had not restarted before it ran the hook, and could not see what happened within it.

**The fix.** Only the step that stores the token can be sure, so it is given the position that was offered. A driver calls `Promotion.Admit` over the connection that it then promotes by. A hook gets `TENURE_OFFERED_EPOCH` and `TENURE_OFFERED_OFFSET`.

A hook may ignore those, so with `--pids` `hold` does two more things by default.

- If the position has an epoch, the hook is killed 50 ms after the database's process has ended. A hook that fails by itself within that time spares the wait for `--promote-time`. `--promote-restarts` turns this off, for a database whose promotion is a restart.
- After any restart in a promotion, the offset is compared with the offer. A database that is behind does not lead, and declines the shard for as long as it has that token, so its epoch outranks nobody.

That refusal at first applied to drivers too. Redis's offset begins again with each epoch, so one that was killed just after it had stored its token declined the shard for good.
With the old primary restarted too, a quorum then waited for ever. A driver's `Admit` already rules the shortfall out, so only hooks are now held to it.

**Rejected.** To compare after every promotion would refuse a database whose offset begins again with each epoch. To cut the hook short for bare numbers too would break the hooks of f716d47a, which may restart the database; a bare number outranks nothing, so the comparison is enough.

**What is left** is an assumption of the manual. A hook that makes no check can still lose writes if there is no `--pids`, or if it reaches the restarted database within those 50 ms or under `--promote-restarts`, and new writes then hide the shortfall or a standby copies the token.
The refusal is kept in memory, so a restart of `hold` ends it. A Go program knows what its own `Progress` returned, so the client has no new call.

**Tests.** `TestAWinnerThatLosesItsTailInItsPromotionDoesNotLead` and `TestThePromoteHookIsGivenThePositionThatWasOffered` in `verify/e2e`.
