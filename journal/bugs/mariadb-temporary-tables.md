# mariadb-temporary-tables: a MariaDB standby's restart lost the temporary tables that later statements needed

**Fixed.** Found by a model tester.

**How it showed.** After a rolling restart of the standbys, their appliers stopped for good, or silently copied 10 rows of 60. A move that ended an update of an Aria table halfway stopped them too.

**Cause.** The default format logs statements, which a standby must be able to repeat.

**Fix.** The driver has a primary log rows. To refuse the default would have stopped every installation. An applier that meets data which does not fit is said to need a rebuild, and stops receiving.

**Cost.** A large update logs each row, and a standby is slow to apply it if the table has no key.

**Test.** "a temporary table outlasts a standby's restart" of `TestMariaDB` in `internal/database/mysql`.
