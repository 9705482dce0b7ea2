# small-page-is-refused: a page of under 1 KB was called too large

**Fixed.** Found by a model that tested e5991674.

A `Range` with a limit of 100 was refused as over 4 MiB, because the next 100 keys were large. etcd answers it.

**The cause.** The size was tested while the selection held up to twice the limit.

**The fix.** A read gives up early only when it holds so many keys that no answer could fit. It holds pointers, so the size of the values costs nothing until the answer is made, and that is measured as before.
To trim before the test would not have been enough: under a sort, large keys can come first and give way to small ones.
A write keeps the old test. It has run out of effort at the same key, and its receipt must be the same in every build.

**The test.** `TestARangeWithALimitHoldsLittleWhateverItPassesOver`, in `internal/core/keyspace`.

**The cost.** A read that really is too large passes over more keys before it is refused.
