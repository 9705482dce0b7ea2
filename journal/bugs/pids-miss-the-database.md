# pids-miss-the-database: if --pids named only a wrapper, only that was killed

**Fixed.** It was found by reading the code and its manual.

**How it showed.** After `flock FILE mydb & echo $! >pid`, the fuse was tied to `flock` alone.

**The fix.** A kill reaches [all descendants](pg-busy-session-outlives-the-kill.md) of what is named. If only wrappers and shells are named, what they wrap must be killable too, or nothing is promoted.

**Tests.** `TestNoSessionOutlivesTheKillOfItsServer` in `verify/e2e`, whose server is a shell, and `TestAWrapperOfADatabaseThatCouldNotBeKilledIsRefused` in `internal/cli/sidecar`.
