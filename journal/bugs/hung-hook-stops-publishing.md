# hung-hook-stops-publishing: one hung `--on-change` stopped `cluster publish` for good

**Fixed.** A model that tested the operator's tools found it.

**How it showed.** After one run of the hook had hung, `--file` was not written again, and nothing was printed. Two swaps later the file named only dead servers.

**The cause.** The hook ran within the one loop, with no limit.

**The fix** (`internal/cli/onchange.go`). It runs beside the loop, one run at a time, for the latest list. A hung run holds up only the next run.

**What was undone.** We also killed a run, with its process group, after a minute. Two models that tested this found four faults that e5991674 lacks.
The group outlived a publisher that was hung up on. With that mended, the terminal stopped it as a background job. A command under `timeout` left the group, so it was never killed, or lived on and put an old list back after the next run.
Only the hook's author knows how to stop it safely, so the limit is gone, with its test. To kill a run at the next change has the same faults.

**The test** is `TestPublishingOutlastsAHookThatHangs`.

**The cost.** The files can change while the hook runs, and it is then run again.
