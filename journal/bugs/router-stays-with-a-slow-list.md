# router-stays-with-a-slow-list: once a list had begun, a router stayed with it however slowly it came

**Fixed.** It was left over from [router-waits-for-a-needless-list](router-waits-for-a-needless-list.md), and a model that read the pages of e5991674 listed it.

**How it showed.** On the simulated clock, two servers had no turn for a list for ten minutes. A new router waited all that time at one of them, beside an idle third.

**The cause.** Another server would begin the list again, and a router cannot tell a slow server from its own slow link. So it never asked another.

**The fix** (`client/rivals.go`). After 5 to 15 s it reads a second list beside the first, for a quarter of the time that the first has taken. It changes over only if the second overtakes. Otherwise it tries the next server when the time has doubled.

| what else was considered | why not |
|---|---|
| leave a list that is below some rate | when all servers are crowded, every router would begin again and again, and none would finish |
| always list at two servers | that doubles the load just when lists are slow |

**Besides,** the first form of the test showed that a router never filled if one page took over 2 s on its link, since that passed for silence. The wait for a page was made to double after each list that fell silent. [A later page](router-never-fills-on-a-link-that-stalls.md) has the present rule.

**The tests** are `TestARouterLeavesASlowListOnlyForAFasterOne` and `TestARouterFillsThoughEachPageIsSecondsOnItsWay`.

**The cost.** A slow list has a rival for up to a third of its time, and the router keeps the rival's pages meanwhile. A server must be five times as fast to win.
