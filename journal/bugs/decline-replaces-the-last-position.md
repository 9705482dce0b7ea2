# decline-replaces-the-last-position: a Go node could release a shard without telling its last position

**Fixed.** Found by a model that tested `6fe61428`. `41cb1156` has it too, and `e5991674` had no last positions.

**How it showed.** A node led 10,000 shards with a `max_lag` of 10, wrote on to 900 past its standby, and closed in good order. The standby was granted from 22 to 426 of them, so writes were lost with no fault.

**The cause.** A last position waits among the gathered bids while another call is under way, and of those a shard's latest counted. The leader still probed the holder, which by then had let go of the lease, and declined.
That decline took the place of the last position, and the release went without it. An ordinary reading or an invitation could do the same.

**The fix** (`candidacy.go`). Only another last position replaces one that waits to be sent. In three runs of the finder's script the standby was granted nothing.
The Python package does not have the bug: it owes a last position until the cluster has answered it.

**The test.** `TestNothingTakesThePlaceOfALastPositionThatWaitsToBeSent` in `internal/core/holder/candidacy` fails in all four cases without the fix.

**The cost.** A notice that comes in that moment is answered only when it is repeated.
