# drained-former-primary-wins-at-8: before an upgrade, a drained former primary beats a drained standby

Found by a model that tested `73d4836b`. `e5991674` and `6091f358` have it too.

**How it shows.** The cluster is still at version 8. A primary stops at 1000. Its successor takes over at 900 and writes to 950, and a standby follows. The former primary is drained, and returns without a rebuild. The standby is drained too, and the holder is killed.
The former primary is promoted in 0.5 s, and its successor's writes are lost. So it is after 5 s if the standby's database is down instead. Each form showed in 2 runs of 2.

**Cause, from reading the code.** Version 8 logs no [doubts](../leases/floors-and-doubts.md), so every drained replica is doubted. `disputes` then counts only a rival that is not.

**What to do.** Rebuild a former primary before it returns, and run `tenure cluster upgrade`. No fix has been tried.

**Fixed.** No cluster serves at version 8 any longer.
