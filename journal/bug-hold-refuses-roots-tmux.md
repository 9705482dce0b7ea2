# hold-refuses-roots-tmux: another user's tmux or flock is taken for the database

**Open.** Found by a model that tested the fix of [hold-refuses-documented-launchers](bug-hold-refuses-documented-launchers.md). `e5991674` promotes in both cases.

**How it shows.** Root's `tmux` or `flock` starts `runuser -u postgres -- tenure hold`, and `--pids` is a `pgrep -f` that finds it too. Nothing is promoted. Seventeen other launchers worked.

**Cause,** by reading. Another user's `tmux` is known only by the name `tmux: server`, which is not among the wrappers. That another user's `flock` only waits cannot be read.

We keep the rule, since the one before it [could make two primaries](bug-database-passes-for-a-launcher.md). There is no test yet.

**Lead.** Under `hold | cat | while read`, the fuse seems to kill the loop that reads the log.
