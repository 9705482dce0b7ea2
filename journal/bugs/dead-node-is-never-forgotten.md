# dead-node-is-never-forgotten: on slow disks a dead node was "being heard from"

**Fixed.** Found by a model that tested e5991674.

**How it showed.** With syncs of 300 ms, `tenure node forget` refused a node that had been killed 30 s before.

**Cause.** Forgetting and eviction need a logged suspicion, and the leader suspected nobody while the log was slow, since that would hold up a live node's renewals.

**Fix.** A node that holds no lease has none to hold up. It is suspected after 10 s more of silence, however slow the log is. That costs two entries for each such node.

**Test.** `TestADeadNodeCanBeForgottenThoughTheLogIsSlow` in `internal/core/lease`.
