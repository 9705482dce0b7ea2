# lost-history-is-spliced-in: a server with a lost history rejoined as healthy

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** c was cut off while history was lost, and the loss was accepted. c then appended the leader's later entries to its own. It gave a backup that lacked them, and when it led, 100 confirmed writes were gone and a shard had two holders.

**Cause.** Raft takes an equal index and term for an equal log, and a fork uses both again. Servers had digests of their histories, and never compared them.

**Fix.** Every envelope has a stamp of its sender's state, and servers that have parted take nothing from each other. [Epochs](../consensus/epochs.md) has the design and its cost.

**Test.** `TestAServerWithALostHistoryTakesNoPartAndKeepsItsData`, with the planted bug `histories-not-compared`, and `TestALostHistoryThatReturnsAfterItsLossWasAcceptedChangesNothing` in `verify/sim/world`.
