# resume-as-typed-fails-over: `resume` ended a pause before the holder was back

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** Pause, restart and resume, typed as the manual has them, failed over six times of six.

**Cause.** A restart returns when the process has started, and `resume` waited for nothing.

**Fix.** The leader says of each paused, unled shard whether its holder is expected, and the command waits while one is. A further step in the manual would have left existing scripts wrong. To refuse would have broken those that resume because the holder is dead.

**Test.** `TestResumeWaitsForAHolderThatIsRestarting` in `verify/e2e`, and `TestAPausedHolderIsExpectedOnlyWhileItMayBeRestarting` in `internal/core/placement`.

**Cost.** `resume` takes up to a minute beside a live holder that cannot lead, and 10 s beside one that has just died. `--no-wait` is the old behaviour. A database that takes over a minute to start still fails over.
