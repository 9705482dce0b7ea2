# crash-after-a-move-drops-max-lag: a new process lowered the known position

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** The target of a move crashed, and restarted on an empty disk within its ttl. The known position fell to 0, and it was promoted.

**Cause.** After any move the holder's first answer replaced the position, and the answer was matched by node and not by process.

**Fix.** `fromHolder` takes an answer only from the process that has the lease. A move of a shard that is led no longer accepts any loss.

**Test.** `TestOnlyTheProcessForWhichALossWasAcceptedLowersTheKnownPosition` in `internal/core/placement`.

**Cost.** None.
