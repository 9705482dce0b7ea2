# burst-takes-several-turns: a burst of calls is no longer taken in one turn

**Open for writes.** Renewals now [go on by the clock](../serving/own-way.md#the-leaders-loop). Suppose that 1,800 renewals, 4,000 grants and 2,200 writes are waiting, and the last turn of the loop applied nothing. The next turn used to take all the renewals and writes.
It now takes 539 renewals and 34 writes. The last renewal is taken in the fourth turn, and the last write in the eighth. [A review of the changed tests](../proof/changed-tests.md) found that this case had been dropped.

**Cause.** A turn takes 640 calls, plus one for each shard that the turn before it changed. That keeps a turn to a millisecond or two, so that a burst cannot keep the loop from Raft.

**Why it stays.** The case needs a turn of over 5,000 calls, which is eight times as long, and a starved server would then be away from Raft for most of a second.
The case that the test was written for still holds: after a long turn of applying, the next takes everything. We have not timed the extra turns on a real server.

**Test.** `TestAStormThatHasYetToBeAppliedLeavesNoRenewalOrWriteWaiting` in `internal/core/hosting`, which is expected to fail.
