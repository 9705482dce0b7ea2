# hold-refuses-roots-tmux: another user's tmux or flock was taken for the database

**Fixed.** Found by a model that tested the fix of [hold-refuses-documented-launchers](hold-refuses-documented-launchers.md). `e5991674` promotes in both cases.

**How it showed.** Root's `tmux` or `flock` started `runuser -u postgres -- tenure hold`, and `--pids` was a `pgrep -f` that found it too. Nothing was promoted. Seventeen other launchers worked.
Under `hold | cat | while read`, the loop that read the log was also tied to the fuse.

**The cause.** The kernel hides the program of another user's process, and what that waits for, so only its name can excuse it. `tmux` adds its role to that, as `tmux: server`, and `flock` was known only by its wait.
A shell was seen to read the log only if it did so directly.

**The fix** (`bystanders.go`). A name ends before its role, `flock` is a wrapper, and the log is followed through a shell's siblings. All nineteen launchers now work.

**The test.** `TestAnotherUsersLauncherIsKnownByItsName`, which needs root, fails without the fix. To spare the loop was a mistake, which [has been undone](log-reader-is-the-database.md).

**The cost.** Another user's program of an unknown name, such as root's `xargs`, is still refused. We considered leaving out any that has one thread and one child, but a database can look so, and [to leave one out could make two primaries](database-passes-for-a-launcher.md).
