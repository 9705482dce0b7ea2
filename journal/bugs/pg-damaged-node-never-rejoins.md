# pg-damaged-node-never-rejoins: a node whose server could not start was never cloned

**Fixed.** It is cloned. A model that tested e5991674 found it.

**How it showed.** A primary crashed with 64 damaged bytes in its last checkpoint record. The others failed over, and its server panicked twice a second for good. After a power cut of all three there was no primary at all, since the other two waited for its promise.

**The cause.** A node chose its route only after a seal, and a seal needs a server that starts.

**The fix.** A checkpoint that cannot be read [condemns the data](pg-damaged-wal-keeps-dead-pages.md). A condemned node promises with no server, in doubt, and with the mark for its position.
A confirmed commit is on all three nodes or under the mark, so a holder that has the mark and outranks the other sound node has them all.

For any other reason, ten servers in a row that begin recovery and end within 10 s lead to one clone. Such data is not condemned, since a cause that all three share, and that can be mended, would then stop them for good.
A server that fails before recovery, as for a setting or a port, is not counted. We considered reading the server's log, but its language and its place are the operator's to choose.

**The test.** `TestAcceptancePostgresComesBackFromAPowerCutThatDamagesACheckpoint` and `TestAcceptancePostgresClonesDataOnWhichNoServerRuns`.

**The cost.** A server that is killed ten times in quick succession is cloned for nothing.
