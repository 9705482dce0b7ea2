# early-vote: a newcomer with a slow disk got its vote while it was seconds behind

**Fixed.** Found by a reviewer of `e249da6`.

**How it showed.** With syncs of 1, 2.5 and 5 s beside quick servers, a newcomer was promoted while it lacked 1.9, 4.9 and 9.9 s of commits. When the leader was then lost, no write succeeded for 4, 10 and 20 s.

**The cause.** `followers.maxLag` allowed a server six of its *own* syncs, so the worse its disk, the less was asked of it.

**The fix.** A learner is allowed only what the voters' own commits take. That goes for a repair too: a stand-in that cannot keep up stays a learner, the status says that its disk is slow, and it does not count towards how many may fail.

**Tests.** The story `slow_newcomer_gets_no_vote`. The simulator had followed the bug: its allowance had gone from four of anybody's slowest sync to twelve, and it gave no newcomer a worse disk than the rest. It is back at four, of the
voters' alone, and newcomers are slowed like any server. It used to require that such a newcomer be promoted; now its operator mends that disk after a while, and the reshape must end in the same time. It finds `newcomer-lags-by-its-own-disk`.

**Cost.** A swap to a much slower disk does not end while the cluster is written to. Cancel it.
