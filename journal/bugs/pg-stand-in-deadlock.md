# pg-stand-in-deadlock: with a standby down, `VACUUM FULL` of the catalogs ended in a failover

**Fixed.** Found by a tester who had not written the code. [The stand-in](pg-resumed-memory-image.md) brought it. It lost no row.

**How it showed.** One standby is down, and a superuser runs `VACUUM FULL` on a whole database. Commits and logins stop for 8 s, the check hook fails, and the sound primary is replaced.
A switchover with a standby down also tended to end in a kill.

**Cause.** A commit keeps its locks while it waits for the stand-in, and the stand-in asked by SQL what the standby had flushed. It logged in again after any error, an election of Tenure's among them.
And a shutdown ended its SQL session together with those whose commits were waiting for it.

**Fix.** The stand-in has no SQL session. It reads the positions in the server's memory (`senders.go`), and keeps its stream when only Tenure has failed.
It hangs up when the server asks for a last reply, which is after the sessions have ended.

**A wrong turn.** At first the query was only kept from reading `pg_authid`. But a session reads other catalogs again whenever they have been rewritten.

**Tests.** `TestAcceptancePostgresRewritesItsCatalogsWithAStandbyDown`, `TestAcceptancePostgresStandsInAgainWithoutLoggingIn` and `TestAcceptancePostgresShutsDownCleanlyWithAStandbyDown` in `verify/e2e`. Each fails without the fix.
The first was expected to fail, and gave the statement 15 s. It now waits for two minutes, since a deadlock never ends and a crowded disk may be slow.

**Cost.** More of PostgreSQL 15's memory layout is relied on. With a standby down, commits still wait for Tenure: for 2 s if its leader is lost without a word. If somebody ends the stand-in's own connection
just while a commit has `pg_authid` locked, it cannot log in again, and the check hook replaces the primary.
