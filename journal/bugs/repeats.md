# repeats: a call with no request id can take effect twice

**[An assumption](../consensus/assumptions.md#repeats).** Listed by a model that read what was known of `e5991674`.

**How it shows.** A write's answer is lost, its caller is told that the outcome is unknown, and the retry is written again at a later revision.

**Cause.** Without an id, a retry of a call that has ended cannot be told from a new call. The Go client sends one with each write.

**Test.** `TestARetriedWriteTakesEffectOnce` in `verify/sim/world` is expected to fail. It drops the leader's answer to a follower. With a request id, the same write takes effect once.
