# repair-takes-anothers-server: a repair swapped in a spare that kept another cluster's data

**Fixed.** Found by a reviewer of `e249da6`.

**How it showed.** A copy of a server's directory was started, before anybody had vouched for it, at the address of a dead voter of another cluster. That cluster took it, and `tenure vouch` could no longer bring it back.

**The cause.** A reshape refuses such a spare, and the repair, which finds its spares another way, did not ask.

**The fix.** Both ask `membership.KeepsAnothersData`. A change that is retargeted finds its spares as a repair does.

**The test.** `TestARepairLeavesAloneASpareThatKeepsAnotherClustersData`.

**Cost.** None.
