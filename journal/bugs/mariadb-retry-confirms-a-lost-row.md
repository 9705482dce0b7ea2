# mariadb-retry-confirms-a-lost-row: a new MariaDB primary answers a retry by a row that only it has

**Open.** Found by trying the story of [pg-confirms-an-unsafe-row](pg-confirms-an-unsafe-row.md).

**How it shows.** A primary dies with a commit that one standby has received, and whose answer was lost. That standby is promoted. The application repeats the write as `INSERT IGNORE`, which is answered OK. The row is lost if the new primary dies before any standby has followed it.

**Cause.** A statement that changes no row is not logged in the `ROW` format, and so waits for nobody. The `MIXED` format logs it, but [loses rows in ordinary use](mariadb-temporary-tables.md). A duplicate key is reported at once in both.

**Not yet tried.** A promotion could keep [the gate](mariadb-cancelled-commit.md) closed until a standby has confirmed a write of the new reign. The gate would have to open sooner than at the next check, or every failover would take longer.

**Test.** "a retry that changes nothing waits for a standby" of `TestMariaDB` in `internal/database/mysql`, which is expected to fail.
