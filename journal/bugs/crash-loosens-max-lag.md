# crash-loosens-max-lag: the strictest bound ended with the node that had asked for it

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** The primary asked for 10 and the standby for 10,000. The primary was proven dead, and the standby won 125 behind.

**Cause.** Only standing candidacies counted, if any of them had a bound.

**Fix.** Kept candidacies count too, and so does the logged bound while no holder leads.

**Cost.** To raise the bound does not free a shard that is waiting. An accepted loss does.

**Test.** `TestTheStrictestBoundOutlastsTheNodeThatAskedForIt` in `internal/core/placement`.
