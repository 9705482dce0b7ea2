# coroner-behind-one-address: a will had no address that its node could reach

**Fixed.** Found by a model that read `6091f358`. If a node reached the servers only by a forwarded port, neither its coroner nor `hold`'s watchdog could release its leases, so they ran out.

**Cause.** A will had only the members' own addresses.

**Fix.** It begins with the address to which the node's renewals go, if that is no member's. The node shuffles the members, and the will is carried out in order.

| Option, not built | Why not |
|---|---|
| Add every given address | replaced ones are silent, and each doubles the wait |
| A new field in the will | an older `Coroner.Program` refuses a field that it does not know |

**What it costs.** The wills of older nodes, if a newer `Coroner.Program` has them, all begin at the same server. A coroner is told only at the start and at a reshape, so it knows the forwarded port that was in use then.

**Test.** `TestAWillBeginsWithTheForwardedPortThatItsNodeUses` in `client`.
