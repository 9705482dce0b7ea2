# hung-hook-stops-publishing: one hung `--on-change` stopped `cluster publish` for good

**Fixed.** A model that tested the operator's tools found it.

**How it showed.** After one run of the hook had hung, `--file` was not written again, and nothing was printed. Two swaps later the file named only dead servers.

**The cause.** The hook ran within the one loop, with no limit.

**The fix** (`internal/cli/onchange.go`). It runs beside the loop, one run at a time, for the latest list. A run is killed with its process group after a minute, and the next gets twice as long. With `--once` there is no limit, as before.
To kill a run at the next change was considered. But a reshape makes several changes in seconds, and a run that hung on the last would never be repeated.

At first the run's own group outlived a publisher that was hung up on or killed, and a model that tested the fix had it put an old list back. The group's leader now kills it when the publisher's pipe closes.

**The tests** are `TestPublishingOutlastsAHookThatHangs` and `TestAHookDoesNotOutliveItsPublisher`.

**The cost.** A hook that needs over a minute is cut short until the limit has grown, and cannot read the terminal unless `--once` is given. The files can change while it runs, and it is then run again.
