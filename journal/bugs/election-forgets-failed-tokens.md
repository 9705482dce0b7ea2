# election-forgets-failed-tokens: after an election, a failed promotion's token passes for a reign

**Open.** Found by a model that tested [epochs and quorums](../leases/epochs-and-quorums.md). No data is lost.

**How it showed.** A replica stored its token and failed its promotion, again and again, and Tenure's leader changed after the first time. Its equal was never tried, though the `max_lag` allowed that.

**Cause.** Only the leader's memory has the epoch that a replica had before its failed promotions. The next leader sees a higher epoch, and offsets of different epochs measure no lag.

**What might cure it.** The known position's epoch could stand in for that memory, but a reign that was never measured would then pass for a failed promotion. That has not been modelled. The record could also keep the epoch, at the cost of an entry for each failed promotion.

**Test.** `TestTheTokensOfFailedPromotionsKeepNobodyOutAfterAnElection` in `internal/core/placement` is expected to fail.
