# busy-primary-is-deposed: a primary that is only slow is deposed

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Load a primary until no check passes for `--check-time`. It is demoted, or killed, and its successor meets the same load.

**Cause.** A check that is slow looks like one that hangs.

**A cure to try.** Count other evidence of progress, such as a rising position.

**Test.** `TestAPrimaryThatIsOnlySlowStays` in `verify/e2e` is expected to fail.
