# launcher-passes-for-the-database: a shell that had started `hold` counted as a running database

**Fixed.** A model that tested 9cdef1c6 found it. That commit, the fix of [database-passes-for-a-launcher](database-passes-for-a-launcher.md), caused it.

**How it showed.** With `pgrep -f`, under `sh -c '(tenure hold ... &); ...'` or a pipe into `while read`, a killed database still had the lease after 15 s, and a node with none was promoted.
With `pgrep -of`, which named only the shell, the database led beside its successor once `hold` and the watchdog were killed, in 3 of 3 runs.

**The cause.** A process with the hook in its command line was now tied, in case it was the database. Whatever was tied also counted as proof that the database ran.

**The fix** (`database.running`). It is still tied, but proves nothing, to the hook or to the watchdog. A shell that reads the log of `hold` is left out.
To leave them all out, as e5991674 did, would untie a database that takes the command of its `hold` as an argument.

**The test.** `TestASearchOfCommandLinesNamesOnlyTheDatabase` fails without the fix.

**The cost.** The fuse kills a shell that has detached `hold`, if the search finds it. It cannot be told from a script that serves.
