# accept-loss-promotes-laggards: a shard went to whichever barred node came back first

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** Each of 24 shards had a primary at 1,000,000, and a standby at 5 that had joined in the lost history. All were barred, alive and calling. After `accept-loss`, from 3 to 9 shards went to the standby.

**Cause.** Barred nodes come back at their next retry, up to about a second apart. A name that the table did not know was no sign that others were returning, so it waited only 150 ms.

**Fix.** For 10 s after an acceptance, no choice is made among nodes that have all registered since. That comes before the rule that an offer with the last holder's position need wait for nobody, since a later holder may have been lost.
We did not wait for each barred name in turn. The table does not know which shards those stood for, and one that never returned would hold up them all.

**Cost.** Such shards stay unled for 10 s after `accept-loss`. A program that must be restarted by hand has that long, so restart the furthest first.

**Test.** `TestTheFirstNodeBackAfterAnAcceptedLossWaitsForTheOthers` in `internal/core/placement`.
