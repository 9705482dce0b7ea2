# old-majority-of-an-earlier-configuration: old disks from before a growth can be a majority of the cluster as it was

**[Open](../consensus/assumptions.md#old-majority-of-an-earlier-configuration),** unless the old disks return as [volumes with new ids](majority-moved-at-once.md#volumes-ids). Found while the rule for restarts was being written.

**How it shows.** c is down while a, b and c grow to five. Later a and b are both put back to before that, and start with c, while d and e are away. Two of five is a minority, but the three elect by the first configuration, and all since is lost.
If d or e is there, or c has heard of the growth, they wait.

**Why there is no fix.** The three have the disks that they would have after a power cut on the day of the images, and hear the same. Then starting them must be enough.

**What was considered.** A growth could wait until more of the old voters knew of it than could be old afterwards. But from three to seven, all three may be; and a reshape must not need the dead server that it removes, whose disk may return all the same.

**What to do.** Delete the snapshots of servers' volumes after a reshape. To go back in time, [restore a backup](../../docs/operate/disasters.md#restoring).

**The test.** `TestAForkIsReportedUntilItsLossIsAccepted` in `verify/sim/world` plays this very story. It requires that the loss is detected.
`TestOldDisksThatAreAMajorityOfAnEarlierConfigurationLoseNothing` in `internal/core/replica` requires no loss, and is expected to fail.
