# pg-demotion-confirms: the end of a reign showed commits that no standby had

**Fixed.** No session answers once a demotion, the fuse or the postmaster's death has ended a commit's wait.

**How it showed.** Found by a tester who had not written the code. A primary was cut off, and an `insert … on conflict do nothing` waited for a standby. Its retry, in another session, waited for that. When `hold` demoted the primary,
the retry succeeded, with no warning, and the row was then on no node: in 8 of 12 partitions. `kill -9` of the postmaster did the same.

**The cause.** A backend gives up its wait, and shows its row, when it is sent SIGTERM or sees that the postmaster has died. A fast shutdown signals the backends one by one, so the others were still answering.
The gate covered the start of a reign, and nothing covered its end.

**The fix** (`waiters.go`).

| the reign ends by | and no session answers because |
|---|---|
| a demotion | every process is held by SIGSTOP until the postmaster has signalled them all. The shutdown is still clean, so a switchover needs no rewind |
| the stop hook | the postmaster is killed last |
| the fuse | it sends SIGQUIT, which ends no wait. `hold` used to kill the monitor hook first, so that the fuse began every demotion, and now kills it last |
| the postmaster's death | [that kills every backend](pg-frozen-postmaster.md), and one that sees it a moment earlier [is held by the server's parent](pg-cancelled-commit.md) |

**The tests.** `TestAcceptancePostgresConfirmsNoWaitingCommitAsItsReignEnds` has each such end. Each is a race, and without the fix one of them was lost in each of three runs. `TestAMonitorHookOutlivesTheDemotion` always fails without it.

**The cost.** A demotion lists the processes once more. A primary that the fuse ends has no last checkpoint. Under an older `tenure` each demotion would be such an end, so upgrade that first.

## Under the driver

The driver stops every session until the postmaster has told them all to end, and stops them all before it kills any. `TestAcceptanceADemotionConfirmsNoRetry` has 30 waiting commits with a retry behind each, and failed in one run of three without that. A postmaster that somebody else kills or stops still ends the waits one by one, which is [pg-cancelled-commit](pg-cancelled-commit.md).
