# Two primaries under `tenure hold`

The leases were right in every run on this page. The databases were not. A review made two of them lead at once in three ways, with a
database that is only a file, a ttl of 10 s, and 35 s of watching:

| what was done | both led for | now |
|---|---|---|
| `lease move` during a promotion of 4 s that runs under `timeout` | 31.8 s, until the watching stopped | never |
| the reader of `hold`'s log dies, and then `hold` is killed | 26.0 s, likewise | never |
| the reader stalls, and then `hold` gets SIGTERM | 15.1 s | never |

Our tests had missed them because none let a promotion's work leave its process group while the lease was given up, and all read the log.

## A demotion proves nothing while a promotion is under way

On a move, `hold` killed the promote hook's process group, demoted, and released. `timeout` makes a group of its own, so the work lived.
Demote succeeded, since the database did not lead *yet*.

The first thought is a better way to kill. We needed one, and these were the candidates. Only the last was built.

| how to find a promotion's processes | why not |
|---|---|
| its session | `setsid` leaves it |
| a mark in the environment, or an inherited descriptor | `env -i` and `sudo` drop them |
| a cgroup | it must be delegated to us, which many containers and plain shells do not do |
| a PID namespace | it needs privilege, and a database started in it has a wrong id in its pid file and dies with it |
| `hold` or the watchdog as a subreaper | a promotion's orphans would be mixed up with other hooks' and other shards' |
| **a subreaper for each promotion, the promoter** | chosen. It needs no privilege, and `wait` failing with `ECHILD` is the kernel's word that none is left |

But killing is not the rule that was missing. To kill `ssh` or `pg_ctl promote` does not take back what it asked for. It only throws away the
one process that would have told us when the work was done. And on a move there is no hurry, for the lease is ours. So the rule is that **a
lease is released only after a demotion that began when no promotion could take effect any more**, and most of keeping it is waiting:

- A move, a drain and SIGTERM let the hook finish. SIGTERM used to close the node first, which ended the lease; now that comes last.
- A hook that is cut short all the same has given no answer. We run stop rather than demote, since the process that was asked is usually the
  database, and keep the lease until `--promote-time` is up. That is the only bound that anybody has given us.
- A process that we may not kill is waited for.

### What a successful hook leaves running

`pg_ctl start` and `(sleep 4; promote) &` look the same: the hook exits 0, and a process lives on. To kill such processes at the demotion would
kill a database that had just been made a follower, and that may lead other shards. Our first version therefore trusted success, and the
promoter exited at once. That left the second hook with the very fault that we were mending. Now the promoter stays for `--promote-time`,
and the lease is kept while any of those processes lives. A demotion that shuts the database down ends the wait. The price is paid by a database that
was started by its promotion, survives its demotion, and is moved within that time: its shard is unled for the rest of it.

We thought of ending the wait once `--check` had passed. But a check may be a mere ping, which a follower passes too.

### What cannot be seen

A daemon may take the work and finish it when the lease is gone. Nothing can prevent that, so a node without the lease now runs demote twice a
second, for ever, and a watchdog that has outlived `hold` does so until `--promote-time` is up. A database that we promoted behind `hold`'s back
led for 88 to 499 ms in 11 tries. Before, it led until somebody noticed.

This changed what demote must be. The PostgreSQL example's was a plain shutdown, which would have stopped every standby twice a second. A
separate hook to ask "does it lead?" would have spared that, but a protection that has to be switched on is missing where it is needed.

A watchdog that goes on demoting would also demote the next reign of a restarted `hold`. So `hold` listens on an abstract socket named for its
node, shard, stop hook and directory, and the watchdog leaves when somebody is there. A lock file would have needed a directory that we do not have.

## Nothing that stops a database may depend on the log

`hold`'s own lines already went through a queue that drops. Its hooks were handed its stderr, and died or blocked on their first `echo`.

| where hooks could print | why not |
|---|---|
| `/dev/null` | nobody learns why a hook failed |
| a temporary file | a full disk fails the `echo`, and `set -e` does the rest |
| a file in memory | a database that a hook starts fills it for months |
| a pipe to `hold` | such a database blocks when `hold` is frozen, and gets SIGPIPE when `hold` exits |
| a pipe to one logging process | stopping would depend on that process |
| **a pipe to whoever waits for the hook, passed to a scribe if the hook leaves a writer behind** | chosen |

A promotion has its scribe from the start. If that dies the promotion may fail, which is safe.

## Siblings

Each of these was found by asking where else the same thing was assumed, and each has a test that the old code fails.

- With the log on a full disk, no hook that printed could succeed.
- On a terminal with `tostop`, hooks were in a background group, and were suspended when they printed. They now have sessions of their own.
- At start the shards were demoted one by one, so one whose stop hook kept failing left the rest leading. And a missing certificate ended
  `hold` before it had demoted anything.
- A late demote hook under `timeout` survived being killed, and could have hit a later reign.
- `hold` waited for a hook that it had killed, which is for ever if the hook is stuck on a disk or has become another user's.

## What it costs

On a busy 32-core VM, with hooks that touch and remove a file:

| | before | after |
|---|---|---|
| a move, from one database's demotion to the other's promotion: median of 11, and worst | 22 ms, 27 ms | 23 ms, 28 ms |
| a node with one shard and no lease, with its hooks, over 20 s | 0.2% of a core | 0.7% |

To see the tests, run `go test ./verify/e2e -run Hold`.
