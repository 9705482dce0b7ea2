# standby-is-presumed-sound: a standby that had never followed counted as sound after each change of holder or restart

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** A drain succeeded beside a standby that was known to reach nobody, and `can-stop` approved the next machine while a rebooted standby was still taking its copy. Both stops ended all writes. Links that dropped every packet passed for up, too.

**Cause.** A standby was called behind only after following had failed for 5 s, and each change of holder or restart began that count again. Redis calls a silent link up for a minute.

**The fix.** A standby is behind from `hold`'s start, and from any trouble, until it has been seen to follow. Redis's driver drops a link that has missed a ping by 3 s.

**What it leaves.** A standby that was following, and a former primary, still have 5 s to follow the next holder. Calling them behind at once would cost two more entries in the log for each of them in every handover.

**Tests.** `TestHowAStandbyStands` in `internal/cli/sidecar`, and `TestAStandbyThatHearsNothingDoesNotFollow` in `internal/database/redis`.
