# failing-demote-bids: a node whose demote hook always failed took the lease

**Fixed.** `hold` remembers the last result of each hook, and declines while either is a failure.

Found by a tester who had not written the code. A node whose demote hook failed at every call, and whose stop hook worked, won the shard from a healthy rival and kept it. There was one flag for both hooks,
and the stop that follows three failures cleared it. A demotion at the end of a reign does not count, since it may have been given no time; the hook is run with no lease half a second later.

`TestHoldWinsNoLeaseWhileItsDemoteHookAloneFails` fails without the fix. The cost is that a demote hook must succeed on a database that is stopped, as the pages always required, or its node never leads.
