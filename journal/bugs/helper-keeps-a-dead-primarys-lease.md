# helper-keeps-a-dead-primarys-lease: a process that a crashed primary had started kept its shard unled

**Fixed.** A model tester found it on the real programs. [An earlier fix](failed-pids-hook-proves-a-death.md) had caused it.

**How it showed.** Under hooks, a primary had started a helper that lives on, as an `ssh` master or a backup job does. It crashed and stayed down. Its stop hook failed, as `kill` does when there is no process. Nobody led 40 s later, where a failover had taken 2.4 s.

**Cause.** The database counted as gone only once its descendants had ended too. Only the watchdog killed those, and only if `hold` had failed.

**The fix.** When the stop hook has failed and all named processes have ended, `hold` kills their descendants. The failover took 1.9 s.

**Cost.** Such a helper dies with its database. One that `hold` may not kill still keeps the lease.

**Rejected.** To ignore the descendants would leave a busy session to commit beside the next primary.

**Test.** `TestAHelperOfADeadDatabaseDoesNotKeepItsLease` in `internal/cli/sidecar`.
