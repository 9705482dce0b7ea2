# mariadb-shared-pid-file: `hold` watched and killed a neighbouring MariaDB

**Fixed.** Found by a model tester. Two primaries confirmed writes for 10 s.

**Cause.** The driver believed the pid file, which Debian's configuration gives to every instance on a machine.

**Fix.** It asks for the id of the thread that serves its own connection, and takes that thread's process. The socket's inode would need the right to read the server's descriptors, which a server that has changed its user does not give.

**Test.** "a long statement does not keep off the demotion" of `TestMariaDB` in `internal/database/mysql` first writes a neighbour's id to the file.
