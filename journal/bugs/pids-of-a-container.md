# pids-of-a-container: --pids took a container's first process, which its signal cannot kill

**Fixed.**

**How it showed.** The pids hook printed the host's id of a container's first process, as `docker inspect` gives it. With `hold` and its watchdog killed or frozen, the database led beside its successor for all 10 s that it was watched.

**The cause.** We believed that such a process ignores SIGKILL only from within its namespace, and so refused only the id 1. Linux forces a `kill` from outside through, but drops the signal of a pipe, which is what [the fuse](hold-and-watchdog-gone.md) is.

**The fix.** `checkKillable` refuses a process whose `NSpid` ends in 1, and says to use an init. We looked for the other ids that protect nothing, and refuse those too:

| the id is of | how it comes about |
|---|---|
| a thread of the kernel | a container's pid file says 7, which on the host is one |
| a zombie | it counts as ended |
| `hold` alone | `pgrep -f` finds the hooks in `hold`'s command line |
| whatever another namespace's `/proc` shows | `unshare -p` without a new `/proc`. We would look at one process and tie another |

| what else was considered | why not |
|---|---|
| the watchdog calls `kill` | the fuse is for when the watchdog is gone |
| tie the first process's children instead | a database that is itself the first process would live on |

**The tests.** `TestADatabaseThatAFuseWouldNotKillHasNoPosition` and `TestHoldDoesNotPromoteADatabaseThatTheKernelWouldNotKill`.

**What is left.** A security module that forbids the signal cannot be asked beforehand. Nothing was run under a real Docker or Kubernetes.
