# close-hangs-with-the-disk: `Close` waited for ever for the disk with the state file

**Fixed.** A model that tested e5991674 found it.

**How it showed.** With that disk hung, `Close` released the leases, and had not returned after 20 s.

**The cause.** `Drop` waited for the last writes of the state file and the stamp with no limit. So did `Conn.Close`, and `Join` read those files without heeding its context.

**The fix** (`client/disk.go`). The last writes are awaited for as long as any call may take, and then go on by themselves. `Join` gives up its reads when its context ends.
Not to wait at all would lose the state file of a program that exits at once.

**The tests** are `TestCloseReturnsThoughTheStateFilesDiskHangs` and `TestJoinEndsWithItsContextThoughTheStateFilesDiskHangs`.

**The cost.** On a disk that takes over 2 s, a process can exit with its last list of servers unsaved, as one that is killed does. If the cluster is slow too, the two waits add up.
