# crashing-nodes-take-turns: nodes that died of each promotion passed a shard back and forth

**Fixed.**

**How it showed.** Replicas were at 1000, 900 and 5. The `hold` of each of the first two was killed 1.5 s after its promotion, and started again. They had 26 grants in 48 s, the sound one had none, and the status never called the shard unled.

**Cause.** A failure counted only if the last holder was still a candidate. A proof of death withdraws it, and so does the watchdog of a `hold` with several shards. Only a death that was waited out counted, and that was the one tested.

**Fix** (`placement/failures.go`). Any unplanned end of a lease whose holder has gone is a death. As before, a node's first death is no shard's trouble, so a lost zone leaves no records.

**Tests.** `TestNodesThatCrashAndAreRestartedDoNotTakeTurnsForEver`.
