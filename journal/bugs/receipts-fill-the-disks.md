# receipts-fill-the-disks: deletes that also read stopped every server on full disks

**Fixed.** Found by a model that tested the operator's tools after e5991674, which has it too.

**How it showed.** On disks at their reserve, 160 connections sent a transaction that read 4 MB and deleted a key that did not exist. All three servers ran out of space within 6 s, and could not start again.

**The cause.** A write's answer is stored as its receipt, on every server. A delete was taken to need no room, so it was neither paced nor refused.

**The fix.** A write that can return values pays the leader's room for the most that it may return. On full disks a delete still goes to the log, marked so, and fails there if its answer is over 2 KiB more than it frees.
In the same run the disks then lost 4 MB. To refuse every delete that returns values would have been simpler, but would stop programs that always ask for `prev_kv` from making room.

**The test.** `TestOnFullDisksADeleteStoresNoMoreThanItFrees` in `internal/core/keyspace`.

**The cost.** The leader's loop decodes each transaction that it proposes. On full disks the guard needs version 9.
