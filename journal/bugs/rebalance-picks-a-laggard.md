# rebalance-picks-a-laggard: standbys that lagged alike counted as caught up

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** A primary at 1,000,000, whose position hook worked only on a standby, was replaced by a standby at 5.

**Cause.** A holder that declined was left out of the comparison, and was not waited for once it had yielded.

**Fix.** Only the holder's answer makes a mark. A holder that yields and then declines is waited for like any other.

**Test.** `TestNothingMovesWhoseHolderGivesNoPosition` in `internal/core/balance`. It replaces a test that required the fault.

**Cost.** A database must give its position on a primary to be rebalanced. The PostgreSQL example now does.
