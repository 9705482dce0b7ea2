# costly-heartbeat: heartbeats with a complete range stopped each leader in turn

**Fixed.** The search for orphans is charged to the node's [allowance](costly-command.md). Found by a reviewer of `e249da6`.

**How it showed.** A node with 122,880 leases sent 90 KB a second of heartbeats that had a `complete` range and no tokens. All honest leases lapsed, over six or seven terms. With 20,480 leases, the answers took
gigabytes.

**The cause.** Such a heartbeat weighs 1. The leader made a message for each of the node's leases, sorted them, and kept them all in memory behind the 4,096 that it sent.

**The fix.** The leader sorts tokens, and makes messages only for those that it sends. It charges the node for each lease that it looked at, and more for each orphan. While the node owes more than
250 ms, a heartbeat with a range is refused with `OVERLOADED` and a hint. One without a range never is, so the node keeps its leases.

To answer and leave the orphans out would have been simpler. But an empty list says that there are none, and a caller in another language may not ask again.

**The tests** are `TestANodeCannotRepeatACostlyCallAtWill` and `TestANodeInDebtKeepsItsLeases`, in `internal/core/replica`. Under both floods no honest lease ended, there was no election, and the
three servers together stayed under 500 MB.

**What it cost.** A node with 120,000 leases may send eight lists at once, and then one in 30 ms. It needs two. One of Harrowgate's may send 30,000 at once.
