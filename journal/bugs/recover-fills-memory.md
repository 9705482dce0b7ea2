# recover-fills-memory: `recover` took 4.5 GB for one key of 1 MB

**Fixed.** Found by a model that tested e5991674.

**How it showed.** An etcd client put one key of 1 MB on a lease 700 times, by `ignore_value`. `recover` took 4.5 GB on a follower that had stored those entries, and not applied them.

**Cause.** An update kept every change that it made, and was bounded only by the size of its entries. Each of these small puts writes the value three times.
A running server, and the catch-up of a fetched state, make their updates in the same way.

**Fix.** An update drops its overwritten changes whenever it has set 64 MiB, or as much as it last kept. What it leaves is bounded by its entries, the keyspace's quota and the window of events.
Smaller updates in `recover` would not have done: one entry can hold all the puts, and an update must not split an entry.

**Test.** `TestAnUpdateTakesMemoryForWhatItLeavesAndNotForAllThatItWrites` in `internal/storage/store`.

**Cost.** An addition for each value that is set. `recover` still reads all the entries that the state lacks at once.
