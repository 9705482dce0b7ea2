# one-watchdog-ends-all: the watchdog's death ends every reign on its machine

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Kill the watchdog of a `hold` that leads many shards. All of its primaries are demoted.

**Cause.** [One watchdog serves the machine](../databases/one-hold-for-a-machine.md), and no database leads unwatched.

**A cure to try.** Start another, and hand it the reigns, within the time that the leases have left.

**Test.** `TestReignsOutlastTheirWatchdog` in `verify/e2e` is expected to fail.
