# hold-reaps-nothing: as a container's first process, hold left zombies

**Fixed.**

**How it showed.** A demote hook killed its daemon and waited until `kill -0` failed, which it never does for a zombie. After a move nobody led for the 30 s that were watched. A check hook with a timer left 275 zombies under a limit of 300 processes.

**The cause.** The first process of a PID namespace inherits every orphan there, and `hold` waited only for its own children. `tenure-postgres run` did the same.
The kind is wider than the id 1: a script that starts the database and then runs `exec tenure hold` also leaves it a child, and a subreaper stays one across `exec`.

**The fix.** In any of those three cases the process runs the program again as its child, and does nothing but reap (`internal/process/reaper`). It passes SIGTERM on, exits as the child does, and takes the child with it if it is killed.

| what else was considered | why not |
|---|---|
| wait for any child within `hold` | that takes exit codes away from `os/exec`, so a hook's failure could be lost |
| a list of our own children, to reap only the others | each start of a process in two programs would need a lock, and one that is forgotten is a rare race |
| ask for an init in the manual | the default would still hang |

**The tests.** `TestHoldReapsTheChildrenThatItInherits` and `TestAcceptancePostgresReapsAsAContainersFirstProcess`.

**The cost.** One idle process, only in those cases. SIGTERM that is sent to both counts as a second signal, which ends `hold` at once and leaves the database to the watchdog.
