# cancel-gives-up-on-slow-disks: `cluster cancel` with nothing in flight gave up when syncs took 2 s

**Open in part.** A model that tested `f76ffb45` found it, in 3 runs of 3, while puts succeeded.

**Cause.** Since [the fix of late reshapes](late-reshape-or-transfer.md) such a cancel needs a commit. It had no overtime, so each retry began another.

**Fix.** A cancel that names a change goes on when its caller is dismissed, and a retry takes it up. The command names a random number that no change has,
so that it cannot claim the answer to an earlier command. A cancel that names none still has no overtime.

**What remains.** It takes about two syncs. With syncs of 2 s the command gave up at its default of 5 s in one run, and in another, with `--timeout 20s`, was answered in 4.7 s.

**Tests.** `TestACancelThatFindsNothingIsAnsweredOnSlowDisks` in `verify/sim/world`. `TestACancelThatFindsNothingFitsACommandsTimeoutOnSlowDisks` is expected to fail.
