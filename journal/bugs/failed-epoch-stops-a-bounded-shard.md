# failed-epoch-stops-a-bounded-shard: under a `max_lag`, a promotion that raises the epoch and fails keeps the others out

**Fixed** by [epochs and quorums](../leases/epochs-and-quorums.md), since an offer never raises the known position. A holder that has led and reported still binds the others to its epoch. The rest of this page is from before that.

Found, in one run, by a model that tested `41cb1156`. `e5991674` has it too.

**How it shows.** Positions begin with an epoch. The target of a move raises that in its promotion, and then fails, every time. The former holder has every write, and is not chosen again. With no `max_lag` it is.

**Cause.** The target's next offer raises the last known position, and all others are then an epoch behind that.

**What to do.** Name the former holder with `--accept-loss`. No fix has been tried. The leader cannot tell that rise from a standby's replaying more of the last holder's writes, which must raise the known position.

**Test.** `TestAnEpochThatNeverLedDoesNotKeepTheLastHolderOut` in `internal/core/placement` is expected to fail.
