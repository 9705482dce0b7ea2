# log-reader-is-the-database: a shell loop in the pipeline of `hold`'s output was left off the fuse

**Fixed.** Found by a model that tested `671975ec`. `e5991674` has it too, and [the fix of hold-refuses-roots-tmux](hold-refuses-roots-tmux.md) had widened it again.

**How it showed.** One `sh -c` started `hold` in the first stage of a pipeline, whose last stage was a loop that applied jobs. `--pids` named the loop. When `hold` and its watchdog were killed, the loop went on applying its backlog beside the promoted successor.

**The cause.** A shell was taken for a bystander if it read a pipe that `hold` could write to. But others may write there too, so that does not show it to be no database. The manual had no such exception.

**The fix** (`bystanders.go`). The exception is gone, so such a shell is tied like anything else that the hook names. The finder's three cases now apply no job after the failover.

**The test.** `TestAShellThatReadsTheLogIsTied` fails without the fix. It replaces a test that asked for the opposite.

**The cost.** If `pgrep -f` finds a shell loop that only copies the log, that is killed whenever the fuse blows, and the rest of the log is lost. `hold` withstands that. A narrower search avoids it.
