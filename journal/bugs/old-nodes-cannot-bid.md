# old-nodes-cannot-bid: after the servers' upgrade, Go nodes with no `Position` were never given a shard

**Fixed.** Found by a tester who had not written the code. The fix of [replica-behind-wins](replica-behind-wins.md) had caused it.

**How it showed.** The upgrade from `e249da6` looked clean, since holders kept their leases. At the next failover the shard stayed unled for good, and nothing said why.

**Cause.** Every bid had to have `canvassed_at`, and one without it spoilt its whole request. The Go client of `e249da6` leaves it out if it has no `Position`, and from some declines.

**Fix.** Only a position above zero needs a date. A node that sends none can therefore only ever bid zero, so a late copy says what a new one would. A decline with no date may be out of date, and is ignored.

**Test.** `TestANodeWithNoPositionsNeedNotDateItsBids` in `internal/core/placement`.

**Cost.** A canvass waits for an old node that declines in that way as for a silent one.

**Wrong guess.** That only hand-written clients left the field out. The upgrade had been tried with old servers, and never with old nodes.
