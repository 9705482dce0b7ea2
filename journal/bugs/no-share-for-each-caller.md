# no-share-for-each-caller: one certificate's valid calls cost the others their leases and writes

**Fixed.** A caller has an eighth of each class's open calls at each server, and a pace, on however many connections and by whichever way in. Found by a reviewer of `e249da6`.

**How it showed.** One node's heartbeats ended up to 100 of 100 leases. A reader's lists of one item kept an honest node from any write for 15 s.

**The cause.** Each bound was on a whole class of calls, and first come, first served.

**The fix.** [An account for each caller](../serving/callers.md). Beyond its share of open calls it is refused with `OVERLOADED` and a hint. Beyond its pace it is left unread. Its watches' opening lists are read one page at a time.

**The tests.** `TestOneCallerCannotHaveAllOfAClassOpen`, `TestACallerGetsItsPaceHoweverManyConnectionsItOpensAndCloses`, `TestACallerInDebtIsServedInTurnAndLosesNothing`, `TestLargeReadsAreFewAndArePaidForEvenIfNeverSent`
and `TestTooManyCandidaciesAreRefusedAndHoldUpNoHeartbeat`. On real servers neither flood now ends a lease, or holds a write up for more than 0.1 s.

**The cost.** One node can no longer have a whole server; [the figures](../serving/callers.md#the-price) are with the design, as are the wrong guesses.
