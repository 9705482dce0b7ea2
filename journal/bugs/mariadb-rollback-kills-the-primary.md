# mariadb-rollback-kills-the-primary: a move beside a large open transaction killed a sound MariaDB

**Fixed.** Found by a model tester. The cure of [mariadb-demotion-leaves-sessions](mariadb-demotion-leaves-sessions.md) caused it.

**How it showed.** A session had inserted three million rows and not committed. A planned move took 6.4 s in place of 0.4, and `hold` killed the primary.

**Cause.** The demotion ended the session and waited until it had gone, which is after its rollback.

**Fix.** It does not wait for a session that has been ended and is rolling back, since that can confirm nothing. A statement that is still running keeps its locks through its rollback, and can still make a demotion late.

**Cost.** Such a session may log the end of its temporary tables afterwards, if it has chosen to log statements.

**Test.** "a demotion waits for no rollback" of `TestMariaDB` in `internal/database/mysql`.
