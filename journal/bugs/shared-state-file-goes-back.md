# shared-state-file-goes-back: a state file that was shared could go back to an older list of servers

**Fixed.** A model that read e5991674 found it.

**How it showed.** Two nodes, or a `Node` and a `Conn`, had one `StateFile`. The one that heard late of a reshape wrote its list over a newer one, which stayed lost until it heard more.

**The cause.** Each compared a list only with what it had in memory.

**The fix.** It reads the file first, and leaves a later list of the same cluster. There is no lock, so of two writes that overlap the older can still win. A lock would let a frozen process keep the other from saving at all.
A stamp that is overwritten by an earlier one only tells less, as after a crash.

**The test** is `TestASharedStateFileKeepsTheNewerList`. **The cost** is one read of the file for each reshape.
