# doubt-without-a-watchdog: nothing undid a late promotion if `hold` was killed after its lease had lapsed

**Fixed.** A reign that ends with its promotion cut short keeps its watchdog until the doubt is over.

Found by reading, and then reproduced. A node was cut off while a daemon had yet to carry out its promotion. The lease lapsed, and `hold` dismissed the watchdog and went on demoting by itself. It was then killed,
the daemon promoted the database, and nothing ever demoted it.

The watchdog now stays, as `keeper.rearguard`, until a demotion has ended the doubt or the next reign's watchdog has taken that on. A `hold` that has only inherited a doubt, from one that was killed before it, has no watchdog until it leads.
If that is killed too, [both are gone](bug-hold-and-watchdog-gone.md).

`TestAPromotionInDoubtIsUndoneThoughHoldIsKilledAfterItsLease` fails without the fix. The cost is that two processes run the demote hook for up to `--promote-time`.
