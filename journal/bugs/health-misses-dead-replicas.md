# health-misses-dead-replicas: under hooks, a standby that hangs counts as sound

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Freeze the database of a standby whose `hold` has hooks and no `max_lag`. Its hooks that touch only files or a service manager go on succeeding. `health --strict` passes, and `node can-stop` approves the primary.

**Cause.** `--check` runs only on a primary, and a standby's position is read only at a vacancy.

**A cure to try.** Read each standby's position now and then, as drivers do, and count one that has not answered as down.

**Test.** `TestAStandbyThatHangsIsNoSuccessor` in `verify/e2e` is expected to fail.
