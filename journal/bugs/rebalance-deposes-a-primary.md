# rebalance-deposes-a-primary: `hold` stepped down for a bound that nobody had set

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** Rebalancing asked three times for a position that the hook could not give on a primary, and `hold` demoted it.

**Cause.** It counted every failure while serving, whoever had asked.

**Fix.** Without a `--max-lag` of its own it asks the cluster whether a bound applies. Going by its own flag alone would have ignored one that only a peer asks for.

**Test.** `TestRebalancingDeposesNoPrimaryThatGivesNoPosition` in `verify/e2e`.

**Cost.** One read for each three failures.
