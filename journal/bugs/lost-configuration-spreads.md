# lost-configuration-spreads: the cluster adopted a configuration from a lost history

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** The newcomers of a lost reshape were heard for 3 s after `accept-loss`. The voters saved their configuration. Later newcomers were never invited, or a majority retired.

**Cause.** A server takes any configuration with a higher number, and the acceptance did not raise the number.

**Fix.** The acceptance begins an [epoch](../consensus/epochs.md), whose configurations are numbered above all the lost ones. A voter that had retired only in the lost history sets its data aside, and is repaired.

**Test.** `TestALostHistoryThatReturnsAfterItsLossWasAcceptedChangesNothing` in `verify/sim/world`, with the planted bugs `lost-history-is-kept` and `lost-retirement-stands`.
