# old-report-clears-a-former-primary: an old report passed for proof that a holder had never written

**Fixed.** Found by a model that tested f76ffb45. [The new rules of doubts and floors](../leases/floors-and-doubts.md) had brought it in, and no release had it.

**How it showed.** Both standbys were doubted. The holder gave 900, wrote to 950 and died. The former primary won at 1000, past the standby that had those writes.

**Cause.** Every doubt was set aside if the holder's last report, of any age, was not beyond the grant.

**Fix.** Only what a holder says once it has stopped counts for that. Otherwise the shard waits if two doubted replicas are beyond the grant, and differ.

**Test.** `TestAnOldReportDoesNotShowThatAHolderNeverWrote` in `internal/core/placement`.
