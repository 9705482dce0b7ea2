# killed-promotion-counts-as-answered: a promote hook whose command was killed counted as having failed by itself

**Fixed.** A model tester found it on the real programs.

**How it showed.** The hook was one command that waited for a daemon. It was killed, `hold` released at once, and the promotion took effect 11 s after the successor's.

**Cause.** A promotion was in doubt only if the shell itself was signalled. Debian's shell turns its command's death into the exit code 137.

**The fix.** A code above 128 is no answer, which covers signals and the 255 of an `ssh` that has lost its connection. Nor is the 124 of `timeout`.

**Cost.** Such a failure leaves the shard unled for `--promote-time`, unless the stop is final.

**Rejected.** To doubt every failure would make each refused promotion cost a minute. So a hook that turns a killed command into the code 1, as `[ "$(ssh ...)" = ok ]` does, still says that its work is over. That is a case of [handed-on-promotion](handed-on-promotion.md).

**Test.** `TestAPromoteHookWhoseCommandWasCutShortHasNotAnswered` in `internal/cli/sidecar`.
