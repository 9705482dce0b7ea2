# hold-refuses-documented-launchers: with `pgrep -f`, nothing was promoted under many a launcher

**Fixed.** A model that tested 9cdef1c6 found it. That commit, the fix of [database-passes-for-a-launcher](database-passes-for-a-launcher.md), caused it.

**How it showed.** Nothing was promoted under `tini-static`, `podman-init`, `ksh93`, `mksh`, `flock`, `tmux`, root's shell, or a shell that piped the log through two filters. e5991674 promoted under each.

**The cause.** Launchers were known by two short lists of names, and only the first reader of the log was seen.

**The fix** (`bystanders.go`). A program of any name is left out if it has one thread, which is asleep in a wait for its one child, and that leads to `hold`. The log is followed down its pipeline, and the lists are longer.
Another user's shell is left out unseen: the kernel does not show what it does, and `hold` must run as the database's user.

| what else was considered | why not |
|---|---|
| leave out an ancestor from which no named process descends | a search can find a stranger, such as a `tail` of the database's log |
| count a stopped shell as waiting | a script that serves could be continued after `hold` had died |

**The test.** In `TestNoAncestorIsTiedToTheFuse`, `flock` stood for a database, and now must be left out. A program with a worker, and one that reads requests, must be refused in its place.

**The cost.** What may be serving is still refused: a program with threads or other children, and a shell that is stopped, or has started something since `hold`.
A database that is a shell script of another user's, has the hook as an argument and runs its workers as the user of `hold`, has only those tied, as at e5991674.
