# mariadb-grant-shuts-standbys-out: a `GRANT` that waited for a standby kept every standby from following

**Fixed.** Found by a model tester. No write was lost.

**How it showed.** A `GRANT` ran on a new primary before any standby had followed it. No standby then could, and no commit was confirmed.

**Cause.** The statement keeps MariaDB's lock of the privileges while it waits. A standby's driver read the view `mysql.user` on the holder, which waits for that lock without limit. It also waited for the driver's own lock of the accounts, which a change of the quorum had, behind the same statement. And a standby that could not change its password tried the one that it had at the last holder.

**Fix.** It reads the table `mysql.global_priv`, and takes the lock only if there is no quorum. If it has no password that works, it tries the one that a promotion sets.

**What is left.** A standby that is rebuilt while such a statement waits does not know the password that its account was given earlier in the reign. By the code, another standby must then end the wait.

**Test.** "a grant that waits keeps no standby out" of `TestMariaDB` in `internal/database/mysql`.
