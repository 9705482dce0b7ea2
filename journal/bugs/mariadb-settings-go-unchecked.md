# mariadb-settings-go-unchecked: MariaDB was given a quorum beside settings that broke it

**Fixed.** Found by a model tester.

**How it showed.** `relay_log_recovery` and `sql_safe_updates` each lost 20 of 20 rows. With `replicate_wild_do_table`, a healthy shard never failed over.

**Cause.** The driver had a list of bad values, and read it only at the start.

**Fix.** Each observation refuses any replication variable that is neither at its default nor on a list of allowed ones. Each check restores what the driver owns, and ends the reign with a last position if the primary has given up on its standbys. It also disconnects replicas that are no members, if more acknowledge than are members. The driver's updates name their key. Turning `sql_safe_updates` off in its session was not enough, since a standby's applier has the server's value.

**Cost.** A later MariaDB's new variable is refused if it is set, until it is listed. A replica that was attached by hand with `rpl_semi_sync_slave_enabled` can confirm writes for half a second after each of its logins.

**Test.** "settings are owned or allowed" of `TestMariaDB` in `internal/database/mysql`.
