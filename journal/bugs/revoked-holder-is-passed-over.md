# revoked-holder-is-passed-over: a revoked primary that was slow to answer lost its writes

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** Its position hook took 2.5 s, and its standby won without 900 writes.

**Cause.** A revoked holder was excused from the wait for a live candidate.

**Fix.** The exception is deleted.

**Cost.** A revoked holder that hangs delays the failover until its client declines, which takes 15 s, and 5 s more.

**Test.** `TestARevokedHolderThatIsSlowToAnswerIsWaitedFor` in `internal/core/placement`.
