# json-standby-is-told-to-stop-receiving: a JSON standby never reached a final position

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** After an orderly stop it was told that its reading was for a vacancy, so it stopped receiving.

**Cause.** A mailbox called every vacant shard so.

**Fix.** A shard with a final position is left out of those.

**Cost.** None.

**Test.** `TestAStandbyIsNotToldToStopReceivingBeforeAFinalPosition` in `internal/core/placement`.
