# pg-memory-taken: a node whose server's memory had been taken vouched for WAL that it had lost

**Fixed.** A node is in doubt if its server's shared memory has gone before the witness has read the last figure from it.

**How it showed.** Found by reading, and then reproduced. A standby acknowledged a commit after its last stamp, and was killed with `tenure-postgres`. It lost the end of its WAL, and came back in a new IPC namespace, or under
`kernel.shm_rmid_forced = 1`, with `/dev/shm` as it was. It promised as if it had everything, and the row was lost.

**The cause.** [The figure](pg-unstamped-copy.md) is in a System V segment, and the witness took a segment that had gone for one with nothing to say.

**The fix** (`endedUnheard` in `memory.go`). The witness knows a server's segment before that acknowledges anything, and forgets it only after the last reading. One that is known and is not there puts the node in doubt.
systemd's `RemoveIPC` takes the witness too, and so always did.

**The test.** Both cases of `TestAcceptancePostgresIsInDoubtWhenTheKernelHasTakenItsMemory` lost a row without the fix.

**The cost.** On such a machine, and in a container that comes back with other process ids, a crash of the whole unit counts as a reboot.
