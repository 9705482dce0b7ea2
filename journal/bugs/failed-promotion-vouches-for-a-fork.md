# failed-promotion-vouches-for-a-fork: any node's failed promotion let a former primary beat its successor

**Fixed.** Suspected by a model that read `41cb1156`, and shown by one that tested it.

**How it showed.** A primary crashed at 1000. Its successor wrote from 800 to 900, and crashed. A laggard failed its promotion. Both came back, and the former primary was promoted, in 5 runs of 5. In another form a `max_lag` of 100 was exceeded, with a loss of 3300.

**Cause.** A [doubted](../leases/floors-and-doubts.md) replica is believed if the last holder never got beyond where the two may have parted. A holder that never led passed that test, though an earlier one had written.

**Fix.** A holder that never led bears nobody out in that way, even by its own offer. [The doubt's own record](failed-promotions-leave-a-doubt.md) says whether anybody has led.

**Test.** `TestAFailedPromotionDoesNotShowThatEarlierHoldersNeverWrote` in `internal/core/placement`.

**Cost.** The shard [waits](doubt-stops-a-failover.md), as it does when no promotion has failed.
