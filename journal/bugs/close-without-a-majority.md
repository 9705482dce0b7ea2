# close-without-a-majority: `Close` of many leases was refused a second late

**Fixed.** A model that tested the clients found it. e5991674 has it too.

**How it showed.** With two servers of three dead, Go's `Close` of 1,000 leases failed after 3.5 s, at a margin of 0.5 s. With 100 leases it took 2.5 s.

**The cause.** A node with many leases first waits a second for the leader to ask for them. The releases then had their own 2 s.

**The fix.** The first wait counts towards the second, if it was in vain. It now takes 2.6 s. To leave out the first wait would end all leases at once in any election. Python stops at its first unanswered call, and needed no change.

**The test** is `TestADenseNodeThatIsCutOffWaitsForTheClusterOnlyOnce`.

**The cost.** Such a `Close` fails if the cluster returns in the second that it no longer waits. The closing goes on, as before.
