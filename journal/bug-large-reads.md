# large-reads: the leader drops the answers to many large reads, and they wait

**Open.** With 64 readers of a value of 1 MiB on an idle cluster, about 7% of the reads wait out their follower's 1.5 s, and the slowest took 5.5 s. With 800 it was 7.8 s. Other nodes' small calls can share their fate.

**Cause.** The leader reads all that it is asked for, and its queue for the follower that relays drops what exceeds 32 MiB (`server/transport/queue.go`). Nobody is told.

**What has been tried.** A queue of 256 MiB only moves the limit. The store's reads should be paced by the lane, or `OVERLOADED` sent in place of a large answer.

**Test.** `TestManyLargeReadsAreAllAnsweredInTime` in `client`. It needs half a minute and a quiet machine, so only `make known` runs it.
