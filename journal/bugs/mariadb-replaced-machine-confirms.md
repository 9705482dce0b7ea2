# mariadb-replaced-machine-confirms: a MariaDB standby's old machine went on confirming under its name

**Fixed.** Found by a model tester. It lost about 200 rows.

**How it showed.** A machine was replaced, and its old server ran on with no `hold`. The primary and that machine were cut off together, and the new one voted.

**Cause.** An account was tied to a name, and every standby had the same password.

**Fix.** A standby gives its account a random password each time it is pointed at the holder, and ends the account's other connections. Each promotion sets the shared one again, which an earlier release's standby needs.

**Cost.** Following takes one more statement. The old server confirms until the new one has first reached the holder.

**Test.** "a replaced machine confirms nothing" of `TestMariaDB` in `internal/database/mysql`.
