# can-stop-ignores-marks: `can-stop` approved a holder whose only standby was marked

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** The orderly stop then left the shard unled.

**Cause.** The count of successors ignored marks.

**Fix.** It leaves out a marked replica. A holder is also refused while its shard is unmeasured, or would wait for every replica.

**Cost.** None.

**Test.** `TestAMarkedStandbyIsNoSuccessorForAStop` in `internal/core/placement`.
