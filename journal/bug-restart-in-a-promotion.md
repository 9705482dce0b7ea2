# restart-in-a-promotion: a winner that loses its tail while it is being promoted leads without it

**Open.** Found by a model that tested [epochs and quorums](epochs-and-quorums.md) on the real programs, under a quorum of 2 of 3.

**How it showed.** The winner's database crashed while the promote hook ran, and was restarted without its unsynced writes. The hook went on, stored the token, and succeeded. A live standby had the confirmed writes that it lacked.

**Cause.** `hold` checks that the database has not restarted before it runs the hook, and cannot see what happens within it.

**What was considered.** To step down if the database has restarted by the end of the hook would refuse every database whose promotion is a restart. It would also come too late: the short history has the token by then, and outranks the others.
To compare the offset afterwards has the second fault too. So the step that stores the token must itself check that the offset is still the one that was offered. That needs the offer to be passed to the hook, and is not built.

**Until then.** Have the hook do its work in one connection to the database, and fail if that breaks.

**Test.** There is none yet.
