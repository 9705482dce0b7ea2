# unconfirmed-without-an-id: on very slow disks a write with no request id may never be confirmed

**Open.** While commits take over 1.8 s, a registration or a write with no request id is answered `OUTCOME_UNKNOWN`. So may every retry be, and each takes effect.

**Cause.** It is the price of [held-open-on-slow-disks](bug-held-open-on-slow-disks.md), before which the caller was kept waiting until the commit. An answer is due in 2 s, so the outcome can reach only a later request, and without an id that may be a new wish.

**What has been tried.** An equal request takes the first one's place at the leader, until that is applied. That confirms most writes of a caller that retries at once. Even so 4 of 1,500 hostile clusters had some that were not, and
their writer now has ids where the disks are slow. Giving an equal request an outcome that has been applied loses a write: that is the planted bug `old-outcome-for-a-new-write`.

**Test.** `TestACallWithNoRequestIDIsConfirmedOnSlowDisks` in `verify/sim/hostile`.
