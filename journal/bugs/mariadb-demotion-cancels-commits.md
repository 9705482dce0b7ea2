# mariadb-demotion-cancels-commits: the demotion of a cut-off MariaDB confirmed commits that no standby had

**Fixed.** Found by a model tester. It lost 4 to 18 rows.

**How it showed.** Inserts queued behind an `ALTER`, and the primary was cut off. The demotion listed the slow statements and killed them one by one. The inserts ran into their wait for a standby in between, where a kill [ends the wait with OK](mariadb-cancelled-commit.md).

**Fix.** If `read_only` cannot be set at once, the driver first makes a write of its own, and ends sessions only once a standby has confirmed that. Otherwise the demotion is late, and the server is killed. Closing the socket in place of `KILL QUERY` was our first cure, and by reading it is not enough, since the rest of the commit's group is answered.

**Cost.** A cut-off primary on which a session holds a lock is killed. A cut that begins in the milliseconds between the confirmation and the kills is not covered.

**Test.** "a demotion cancels no commit" of `TestMariaDB` in `internal/database/mysql`.
