# state-file-not-retried: a list of servers that could not be saved was never saved again

**Fixed.** A write of the state file that fails is tried again twice a second, and once more when the `Node` or `Conn` ends. Found by a reviewer of `e249da6`.

If the disk was full during a reshape, the failure was logged and the list forgotten. The node ran on, and its next process knew only servers that were gone.
The list now stays pending until it is written or a newer one replaces it. A run of failures is logged once.

`TestAStateFileIsSavedOnceItCanBeWritten` shows it. It cost nothing.
