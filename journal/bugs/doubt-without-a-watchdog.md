# doubt-without-a-watchdog: nothing undid a late promotion if `hold` was killed after its lease had lapsed

**Fixed.** A reign that ends with a promotion in doubt keeps its watchdog until the doubt is over.

Suspected by a tester who had not written the code, and then reproduced. A node was cut off while a daemon had yet to carry out its promotion. The lease lapsed, and `hold` dismissed the watchdog and went on demoting by itself. It was then killed,
the daemon promoted the database, and nothing ever demoted it.

The watchdog now stays, as `keeper.rearguard`, until a demotion has ended the doubt or the next reign's watchdog has taken that on. It is told that the database has been demoted, so it takes out its fuse and only goes on demoting.
A `hold` that has only inherited a doubt, from one that was killed before it, has no watchdog until it leads. If that is killed too, [both are gone](hold-and-watchdog-gone.md).

A first fix had two faults, which a tester and a reader each found. It left out a reign whose hook had succeeded, since the watchdog would have stopped a follower, though that hook's work or an earlier reign's may be in doubt. And when it dismissed the old watchdog it took the new one for a stray,
so a lease that had resumed was not led until `--promote-time` was up. Any obstacle at that moment, such as one late demotion, did the same, and is now waited for. So is a demotion that the dismissed watchdog leaves running, which a tester found next: `TestALeaseThatResumesInDoubtIsLedOnceADemotionHasEnded`.

`TestAPromotionInDoubtIsUndoneThoughHoldIsKilledAfterItsLease` fails without the fix, and `TestAPromotionStaysInDoubtThroughTheNextReign` with the first. The cost is that two processes run the demote hook for up to `--promote-time`.
