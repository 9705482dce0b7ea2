# pg-stand-in-deadlock: with a standby down, `VACUUM FULL` of the catalogs ends in a failover

**Partly fixed.** Found by a tester who had not written the code. [The stand-in](bug-pg-resumed-memory-image.md) brought it, and is kept because the bug before it lost rows. This one loses none.

**How it shows.** One standby is down, and a superuser runs `VACUUM FULL` on a whole database. Commits and logins stop for 8 s, the check hook fails, and the sound primary is replaced.

**Cause.** A commit keeps its locks while it waits for the stand-in, and the stand-in asks by SQL what the standby has flushed. It also logs in again after any error, an election of Tenure's among them.

**Fix.** It no longer reads `pg_authid`, so that table can be rewritten. A whole database still cannot; which lock is in the way then was not traced.

**What is left.** If the lock does not hold up the check hook too, commits stop until the third node returns; that was shown only by altering a system view. A standby's machine that is lost with Tenure's leader on it stops commits for 2 s,
and a switchover with a standby down tends to end in a kill. The cures would be to read the positions from the server's shared memory, and to keep the connections when only Tenure has failed. Neither has been tried.

**Test.** `TestAcceptancePostgresRewritesItsCatalogsWithAStandbyDown` in `verify/e2e` requires the first, and is expected to fail at the second.
