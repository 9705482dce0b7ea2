# repeats: a call with no request id can take effect twice

**Open, and [the servers cannot cure it](../consensus/assumptions.md#repeats).** Listed by a model that read what was known of `e5991674`.

**How it shows.** A write's answer is lost, its caller is told that the outcome is unknown, and the retry is written again at a later revision.

**Cause.** Without an id, a retry of a call that has ended cannot be told from a new call. The Go client sends one with each write.

**What was considered.** The interface lets a call over JSON leave the id out, so it cannot be required. A server could take a put of the value that a key already has for a repeat. That would spare the needless revision, which is harmless,
and not the older value over a newer one, and it would break a caller that writes in order to move the revision on. A caller that has no ids is safe with `if_revision`.

**Test.** `TestARetriedWriteTakesEffectOnce` in `verify/sim/world` is expected to fail. It drops the leader's answer to a follower. With a request id, the same write takes effect once.
