# restarted-primary-stays-primary: a primary that has restarted as a standby keeps its lease

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** Run `hold` with hooks and `--pids`, and with neither `--check` nor `--monitor`. Kill the database, and start it again within half a second. `hold` logs the restart and keeps the lease. Nobody leads, and the health port says that this one does. It is what is left of primary-cannot-commit.

**Cause.** The reign's check accepts whichever process `--pids` names at present.

**A cure to try.** End the reign with the process that was promoted.

**Test.** `TestAPrimaryThatRestartsAsAStandbyGivesUpItsLease` in `verify/e2e` is expected to fail.
