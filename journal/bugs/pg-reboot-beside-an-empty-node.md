# pg-reboot-beside-an-empty-node: after a reboot, nothing is promoted while another node is empty

**Ended with [the example](../databases/postgres.md).** What follows was written before that.

**Open.** Found by a tester who had not written the code. No row is lost.

**How it showed.** One standby was given an empty directory. Before it had cloned, the primary's machine rebooted. All three ran, and nothing committed in 46 s. Commits resumed 3 s after `doubt` was removed.

**Cause.** A node that has rebooted is in doubt, so all three must seal. The empty one cannot until it has cloned, and cannot clone without a primary. The window is the whole of a clone.

**Why it stays.** A commit may have been on the two alone, the one that is now empty and the one in doubt. If the second is an old copy, to promote would lose that commit without a word, and nothing on a disk says whether it is.
It is the twin of [power-cut-beside-a-vanished-voter](power-cut-beside-a-vanished-voter.md).

The mark could vouch for it: a commit is either under the mark or on all three nodes, and so on the one that is not in doubt. But that holds only while the mark is the latest. After Tenure has been restored from a backup it is not,
and that is just when a node is likely to be an old copy too. Today such a pair waits, and under that rule it would lose rows without a word. A cure must first tell a mark that has come through a restore, as by putting the cluster's id in it. That was not built.

**What was done.** The log, the file `doubt` and the example's page gave their advice only for a node that is gone for good, and the page said to wait for one that has lost its data. They now name this case.

**Test.** `TestANodeThatHasRebootedIsPromotedBesideAnEmptyOne` in `examples/postgres` is expected to fail.
