# bar-cuts-a-lease-short: a barred node's lease was granted to another while it still led

**Fixed.** Found by a model that tested e5991674.

**How it showed.** After a loss of history, a node with a lease of 60 s and a revoked one of 10 s was barred. The long lease ended with the short one: two holders for over 40 s.

**Cause.** A reminder tells of the leases that can no longer be renewed. It did not wait for a pending bar, which makes that true of them all, so it cut them all to the short one's time.

**Fix.** A pending bar counts as a change of the node, which reminders wait for.

**Test.** `TestAReminderBehindABarCutsNoLeaseShort` in `internal/core/lease`.

**Cost.** None was found.
