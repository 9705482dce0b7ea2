# overlapping-backups: `backup` exited 0, having replaced the last good file with a truncated one

**Fixed.** A run locks its unfinished file, and a second run to the same name is refused. Found by a reviewer of `e249da6`.

**How it showed.** Two runs to one name overlapped, and the second was killed. The first printed its digest, and no whole backup was left.

**The cause.** Both wrote `FILE.next`. The first checked its own descriptor and renamed the *name*, which by then was the second's file. `recover` shares the code.

**The fix.** `FILE.next` is created exclusively and locked, and only the lock's holder renames or removes it. One that nobody holds is a dead run's, and is removed.
A name for each run was the first version. It let an older, slower backup replace a newer one that had already reported success, and every killed run would have left gigabytes behind.
The hosts file of `cluster publish` and the files of `tenure certs` had fixed temporary names too, and now have their writer's own; the certificates and keys are also synced. Files in a data directory are under its lock.

**The test** is `TestOverlappingWritersLeaveOneWholeFile`, and the planted bug `backups-overlap`.

**What it cost.** A run that is stopped, and not dead, holds up later ones, which say so. The file system must support `flock`.
