# lost-history-deposes-the-majority: a server with a lost history had a working one set its data aside

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** After `accept-loss`, c came back and showed that a had once reached a later term. a set its data aside, and nothing was served. The advice was to recover the file with the highest term, which was the lost history.

**Cause.** What servers remember of each other's disks still counted as evidence after the loss was accepted. `recover` said nothing by which two histories could be told apart.

**Fix.** Nothing is taken from a server that has parted, or that has not heard of the [epoch](../consensus/epochs.md). One that hears of it forgets its marks. `recover` prints a mark for each of the last terms, and the revision of the last acceptance.

**Test.** `TestALostHistoryThatReturnsAfterItsLossWasAcceptedChangesNothing` in `verify/sim/world`, with the planted bug `earlier-epoch-is-heeded`, and `TestRecoveriesOfTwoHistoriesCanBeToldApart`.
