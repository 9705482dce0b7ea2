# leader-reads-slowly: a leader whose store was steadily too slow served no read, and stayed

**Fixed.** With 30 ms added to each read of the leader's disk, under conditional writes and reads, every call failed for as long as that lasted. Renewals went on. Found by a reviewer of `e249da6`.

**Cause.** `Applier.Stalled` counted the time since the store last finished anything, and not how long work had queued. So a store that kept finishing, ever later, was never held against its leader.
The same line hid a disk that hangs in one read while others are served from memory.

**Fix.** It also counts the age of the store's oldest write and read, less a second for a burst. Followers apply the same writes, so a storm that delays them all raises the limit too. Reads are the leader's alone, and callers choose how many
there are, so each that was queued ahead earns 16 ms more. No [single read](slow-list-deposes.md) is slow on a sound disk.

**Tests.** `TestALeaderThatReadsTooSlowlyIsReplaced` in `verify/sim/hostile`, and those of `replica/applier`.

**Cost.** A leader whose store is 1.5 s behind, while its followers' are not, is replaced even if only its load is to blame. Where every disk needs over 16 ms for a read, a long queue of reads costs elections until the limit has doubled enough.

**Wrong guess.** That 2 ms for each read would do. That is a read from memory: on volumes of 125 MB/s, three callers within their shares deposed four sound leaders in 25 s.
