# stopped-database-loses-its-tail: a planned handover loses the last writes of a database that gives no position once it is demoted

**Open.** Found by a model that tested [epochs and quorums](epochs-and-quorums.md) on the real programs. f716d47a has it too.

**How it showed.** The demote hook restarted the database, which took 8 s. The position hook failed meanwhile, so only the position from just before the demotion bound the choice.
After 5 s a standby that had reached that one won, without the writes that came after it, and `tenure lease move` reported success.

**Cause.** A last reading that fails says that the replica is down, and that counts as a failure of the holder. One that hangs makes the shard wait.

**What was considered.** To wait for the node in both cases loses nothing, and takes one line in `TellLast`. But no move could then succeed for a database whose demotion stops it for good, nor could any orderly stop of a node whose database has just died.
The node would have to say which kind it is. That has not been designed.

**Until then.** Set a quorum, or have the position hook wait for the restart, or read the position from the stopped database's files.

**Test.** There is none yet. [stopped-database-delays-a-move](bug-stopped-database-delays-a-move.md) is the same wait of 5 s, seen as a delay.
