# hold-and-watchdog-gone: with both killed or frozen, a database led beside its successor for ever

**Fixed, by refusal.** It is cured for a database whose processes `--pids` names. For one that only a hook can stop no cure is possible, so `hold` starts only with `--pids` or `--fenced`.
Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

**How it showed.** `tenure hold` and its watchdog were killed together, or frozen together, as by a kill of their cgroup. The lease ran out, another node was promoted, and the first database never stopped leading.

**The cause.** Only hooks stopped the database, and a hook needs a process to start it.

**The fix.** A hook, `--pids`, prints the database's process ids, and the watchdog ties each to a *fuse* (`sidecar/fuse_linux.go`), which is two things that the kernel does by itself.

- The watchdog has both ends of a pipe, with `O_ASYNC`, `F_SETOWN` for the database and `F_SETSIG` for SIGKILL. When the watchdog dies, the kernel closes one end and so signals the owner of the other.
- A POSIX timer on the lease's clock sends the watchdog SIGKILL half of `--stop-time` before the lease can end. Each renewal puts it off. It ends even a stopped process, and so closes the pipe.

The hook is run during a promotion too, which may start the database long before it ends, and the promote hook's own group is tied to its promoter.

Neither needs a privilege, nor that `hold` started the database. It has to be a flag, because hooks are opaque, and nothing else tells `hold` which processes the database is.

**Why the rest has no cure.** Take a database that leads until some command is run, and has no process that we may kill: a file, as in the tests, or a server on another machine. Kill or freeze every process of ours on its node.

1. The cluster sees only silence, exactly as if the machine had died. So it must either grant the shard to another node, or never fail over from a dead machine, which is what it is for.
2. So the database has to be stopped from its own node, by the command, and no process of ours is left to run that.
3. What is left is what we have asked of the kernel beforehand. It will send signals, close descriptors and reset the machine, and none of those stops this database. It starts programs only as the machine's root, outside every container,
   by `core_pattern` or the `release_agent` of a cgroup v1. The second could run a stop hook when the watchdog has gone, but it is the best-known way out of a container, needs that root, and is being withdrawn with cgroup v1.
   It has not been tried, since a sidecar has no business there.

So the claim is for a `hold` without the machine's root, and the fault is that of all its processes. A third process would survive a fault that names two, as the test's does, and not a kill of the cgroup, which the test stands for. A service manager's `ExecStopPost` is such a process, and [production.md](../../docs/use/hold.md#if-hold-fails) advises it.
Only the token protects such a database. The same holds for a machine that is paused whole, with its kernel, and for a process that a promotion starts just before the fault, which nobody is left to name, or that it has asked a daemon for. [The promotion itself is aborted](promotion-outlives-the-fuse.md).

| what else was considered | why not |
|---|---|
| `PR_SET_PDEATHSIG`; a PID namespace whose first process dies | only for a database that `hold` has started, and neither notices a freeze |
| `cgroup.kill` | somebody has to write to it |
| have the successor stop it, as by `ssh` | a promote hook can try. If it gets no answer, it is as in step 1 |
| have each answer wait for a process of ours, as [PostgreSQL's do](pg-frozen-postmaster.md) | only for a database that we have started, under a filter. Such a one has a process, and `--pids` cures it |
| a watchdog device | there is one for the machine, it is root's, and it takes every other shard down |

**The tests.** `TestTheKernelKillsADatabaseThatNothingIsLeftToStop` requires the process to be dead when its successor is promoted. Each case fails without `--pids`, and `fuse-has-no-timer` is the planted bug.
`TestAPromotionDoesNotOutliveEveryProcessOfHolds` kills the promoter as well. `TestADatabaseThatWasDemotedIsNotKilled` shows that the fuse is taken out again.

**The cost.** With the flag, the death of the watchdog alone, or of `hold` alone, kills the database, where it would have been demoted or stopped by its hook. One more hook runs twice a second.

## The refusal

While `--pids` was optional, the default still made two primaries. Now one of two flags is required. `--fenced` changes nothing in what `hold` does: it is the operator's word that the database checks tokens.

With `--pids`, a failure of the hook before the promotion used to be ignored, since the promote hook might be what starts the database. So a database with a wrong hook was promoted with an empty fuse, and demoted only when the promote hook had ended, up to a minute later.
Now the watchdog starts only with a process to kill, and the promotion begins only if one of those still runs.

| option | verdict |
|---|---|
| warn without `--pids` | the default would still make two primaries |
| let `--fenced` excuse a pids hook that names nothing | a variable in the environment would silently weaken a flag on the command line |
| check only before the promotion | the node would win each canvass and give the lease back. So the hook also runs beside the position hook, and the node declines |
| run the hook again just before the promotion | a second hook in each failover. Looking at the ids that the fuse has costs a few reads of `/proc` |

The price is that a promote hook can no longer be the first to start the database. A false `--fenced`, and a machine that is paused with its clock, remain beyond any sidecar.

`TestHoldStartsOnlyWithAWayToStopTheDatabase` replaces the expected failure, whose `hold` no longer starts. `TestHoldDoesNotPromoteADatabaseThatTheKernelWouldNotKill` replaces a test that let the promotion happen and asked only for a demotion.
In `TestAPromotionDoesNotOutliveEveryProcessOfHolds` a database now runs beforehand, and the hook starts its replacement; the fault and the assertion are the same.
