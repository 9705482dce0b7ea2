# context-cause-passes-for-an-answer: the Go client returned one call's refusal as another's

**Fixed.** Found by a model that tested e5991674.

**How it showed.** Under an `errgroup` in which one key was absent, `Get` of a key that existed matched `ErrNotFound`. Under a revoked lease's context, calls for another lease matched `ErrStaleToken`, and its `Release` returned nil with nothing released.

**Cause.** A call whose context had ended returned that context's cause, and the package's own refusals are often causes.

**Fix.** `whyEnded` keeps only the text of a cause that is a refusal, and the error matches the context's own. A write under its own lease's context still returns why that lease ended, which is true of it.

**Test.** `TestTheCauseOfAContextIsNotTakenForTheClustersAnswer` in `verify/e2e`.

**Cost.** None was found.
