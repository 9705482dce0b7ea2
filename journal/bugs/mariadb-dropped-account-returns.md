# mariadb-dropped-account-returns: a dropped MariaDB account came back on a standby with no password

**Fixed.** Found by a model tester. The cure of [mariadb-demotion-leaves-sessions](mariadb-demotion-leaves-sessions.md) caused it.

**How it showed.** Accounts with all privileges were created and dropped in quick succession. A standby was left with some of them, with no password, and both standbys were unfit now and then.

**Cause.** The driver lists the accounts that pass `read_only`, and then grants each a role. Its sessions had an empty `sql_mode`, under which a grant creates an account that has gone since.

**Fix.** Its sessions have `NO_AUTO_CREATE_USER`, and an account that has gone is no error. It costs nothing.

**Test.** "a dropped account stays dropped" of `TestMariaDB` in `internal/database/mysql`.
