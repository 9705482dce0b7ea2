# redis-standby-ignores-errors: a standby confirmed commands that it had failed to run

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** `databases` was raised on the primary first. A write to database 20 was confirmed by both standbys, and landed in their database 0, over another key. All was healthy, and a move made that the truth. A newer primary's new command, or a missing module, would do the same.

**Cause.** Redis's default `propagation-error-behavior` is `ignore`.

**The fix.** Following sets `panic-on-replicas`, so such a standby ends before it acknowledges anything.

**Rejected.** `unexpected_error_replies` in `INFO` would show the fork with no crash, but only after the write was confirmed, and it stays raised after a full copy.

**The cost.** A standby that cannot run the primary's commands crashes, and under a quorum writes stop if all do. Change standbys before their primary.

**Test.** `TestAStandbyDoesNotConfirmACommandThatItCannotRun` in `internal/database/redis`.
