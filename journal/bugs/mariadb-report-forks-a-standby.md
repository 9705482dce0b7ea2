# mariadb-report-forks-a-standby: a procedure that only read made a MariaDB standby need a rebuild

**Fixed.** Found by a model tester.

**How it showed.** The application called a report on each standby, which ran `CREATE TEMPORARY TABLE ... SELECT`. Both then needed a rebuild, so the shard confirmed nothing.

**Cause.** A standby's format was `MIXED`, for its applier's sake. In that format MariaDB logs such a statement of a routine even on a read-only server.

**Fix.** The format is `MIXED` only while the driver starts the applier, which keeps it. Readers get `ROW`, which logs nothing for a temporary table. To excuse the statement would not do, since later ones name the table as they would a real one.

**Cost.** A reader that logs in during those milliseconds, or before the server first follows, has the format that it finds. An applier that is started by hand logs the driver's statements as rows.

**Test.** "a report on a standby is no fork" of `TestMariaDB` in `internal/database/mysql`.
