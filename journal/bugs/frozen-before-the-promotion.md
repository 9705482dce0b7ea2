# frozen-before-the-promotion: a hold that froze just before its promote hook kept the shard unled for good

**Fixed.** Found by reading.

**How it showed.** By reading, and then in `TestAPromoterThatIsAbortedDoesNotWaitToBeToldToBegin`. The promoter is started before the watchdog, and told to begin after it. If `hold` froze in between, the promoter did not end when it was aborted.

**The cause.** It looked at its signal only after it had read its order. That did no harm until the watchdog began to [renew the lease](promotion-outlives-its-lease.md) for as long as the promoter lives.

**The fix.** The wait for the order ends with the signal, and the promoter reports that the hook never began. It costs nothing.
