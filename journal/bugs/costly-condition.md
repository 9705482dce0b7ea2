# costly-condition: small conditional writes to a large value stopped every server's store

**Fixed.** The store's writer remembers the revisions of large values, and so does not read them. Who found it was not recorded.

**How it showed.** One node wrote four values of 1 MiB, and then kept 4,000 conditional deletes of them open at each of three servers, all with a wrong revision. That is within its share. No other node could read or write
during the 10 s of the flood, nor in the 10 s after it. Leases were renewed.

**The cause.** A key's revision is stored in front of its value, so to judge a condition the store read and copied the whole. The call weighs 1, was committed, and cost every server a megabyte in the one goroutine
that finishes writes, for which reads wait too. A conflict leaves the value there for the next. The search for [costly commands](costly-command.md) had looked only at the table of leases.

**The fix.** `state.Storer` keeps the revision of each value of 16 KiB or more that it has written or read. And a value that does not fit in a block of Pebble's now begins a new one. A small value used to share
the block of a large one that followed it, and cost as much to read.

**The tests** are `TestConditionsDoNotReadALargeValueAgainAndAgain` and `TestConditionsFollowAKeyThroughValuesOfEverySize` in `internal/core/state`, with two planted bugs, and `TestASmallValueIsReadWithoutItsLargeNeighbour` in
`internal/storage/store`. Under the same flood the cluster answered 61,000 conflicts a second, and no other node's read or write waited more than 0.2 s. With 300 such values, which the cache cannot hold, it was the same.

**What it costs.** Some 100 bytes of memory for each large value, or 1 KB if its key is of the longest.

**What is left.** A server that has restarted reads each large value once, when a condition first names it, at about a millisecond a megabyte. To spare that, revisions would need records of their own, which is another format
and a second key for every write.
