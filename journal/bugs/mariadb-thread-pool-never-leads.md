# mariadb-thread-pool-never-leads: a MariaDB with a pool of threads could not lead

**Fixed.** Found by a model tester. The cure of [mariadb-shared-pid-file](mariadb-shared-pid-file.md) caused it.

**How it showed.** With `thread_handling = pool-of-threads`, every replica declined for good, and blamed a container.

**Cause.** Such a server gives 0 as the id of each session's thread.

**Fix.** The driver then asks the kernel which process has locked Aria's control file in the server's folder. The pid file would bring the old bug back.

**Cost.** For such a server, `hold` must be able to read that file, as the server's own user can.

**Test.** "a server with a pool of threads is found" of `TestMariaDB` in `internal/database/mysql`.
