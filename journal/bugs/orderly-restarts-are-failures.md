# orderly-restarts-are-failures: closing counted as dying

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** After eight orderly restarts in turn, both current replicas had had their tries, and a laggard won.

**Cause.** `Lease.Release` gave no reason even in `Close`, and a release by a node that had withdrawn was taken for a watchdog's.

**Fix.** The client says that it is planned. For earlier clients, the server takes a release after `withdraw_all` to be so. A watchdog withdraws by name, so its release still counts.

**Test.** `TestOrderlyRestartsAreNoFailures` in `internal/core/placement`.

**Cost.** A program that closes in good order whenever it is promoted is never passed over, unless it gives a reason.
