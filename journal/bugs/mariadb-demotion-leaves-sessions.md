# mariadb-demotion-leaves-sessions: a demoted MariaDB went on confirming writes

**Fixed.** Found by a model tester.

**How it showed.** After a plain move, a stored procedure that root had defined went on writing on the old primary, and thousands of confirmed rows were lost. Sessions that closed later logged `DROP TEMPORARY TABLE`, which forked the server. `XA PREPARE` was confirmed there. A session with `LOCK TABLES` made the demotion late, and the sound primary was killed.

**Cause.** The demotion only set `read_only`. A routine runs with its definer's privileges, of which `READ_ONLY ADMIN` passes that, and open sessions can do the rest.

**Fix.** A demotion ends every session but the drivers' and the standbys', and waits until they have gone. `READ_ONLY ADMIN` is given only through a role, which a routine does not get. That is stored, so it also holds on a standby, after a crash, and for a client that reconnects.

| considered | why not |
|---|---|
| Refuse routines with a privileged definer | Most installations load their schema as root. |
| A global `tx_read_only` | It stopped the applier, a session can undo it, and it is gone after a restart. |
| Revoke the privilege only on standbys | A primary that crashes comes back with it. |
| Revoke it for good | Root could then not run `GRANT ALL`. |

**Cost.** A move closes applications' connections. An administrator who logs in over the network needs `SET ROLE` for `GRANT ALL ON *.*`. An account that is granted the privilege keeps it for up to two seconds, and sessions that are open by then keep it until they end. One that has it through a role of its own, or is an account of `localhost`, can still write on a standby, which is then [a fork](mariadb-own-gtids-win.md).

**Test.** "a demoted server confirms nothing" of `TestMariaDB` in `internal/database/mysql`.
