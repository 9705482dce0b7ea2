# pids-miss-the-database: if --pids named only a wrapper, only that was killed

**Fixed.** It was found by reading the code and its manual.

**How it showed.** After `flock FILE mydb & echo $! >pid`, the fuse was tied to `flock` alone.

**The fix.** A kill reaches [all descendants](pg-busy-session-outlives-the-kill.md) of what is named. If only wrappers and shells are named, what they wrap must be killable too, or nothing is promoted.

**A second gap** was reasoned, and never seen. A hook has copies of the watchdog's files between its fork and its exec. If it was frozen just then, the watchdog's death closed no pipe, and no shard's fuse blew. The pipes now belong to one thread with a table of files of its own, which no fork copies. A signal at the parent's death was rejected: it would not reach a child that is frozen before it has asked for one, and would kill the shell by which strays are found.

**Tests.** `TestNoSessionOutlivesTheKillOfItsServer` in `verify/e2e`, whose server is a shell, and `TestAWrapperOfADatabaseThatCouldNotBeKilledIsRefused` and `TestAFuseBlowsThoughAHookIsFrozenBeforeItsExec` in `internal/cli/sidecar`.
