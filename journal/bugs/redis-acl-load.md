# redis-acl-load: ACL LOAD locked the standbys out, and let a stranger confirm writes

**Narrowed to half a second, and open.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** `ACL LOAD` on a primary deleted the standbys' users, and gave `REPLCONF` back to all others. The primary refused writes for good. If a replica that is no member was attached to it, that one alone confirmed writes, and a crash lost them.

**Cause.** The users were set only at a promotion or a change of quorum.

**The fix.** Each check compares `ACL LIST` with what it last left, and makes the users again if they differ. It does the same for `min-replicas-to-write`, and for the settings of the append-only file that a quorum rests on.
That also takes `REPLCONF` from a user who is added later. A server gives it back when it follows, or has no quorum, so a replica that is attached to a former primary works again.

**What is left.** Until the next check, a stranger that is attached to the primary can confirm a write. The standbys fetch that write within about a second, so it is lost only if the primary dies first.
Redis runs `ACL LOAD` and counts `WAIT` with no call out, so no watcher can come between them. Two ways remain, and neither is built.
Taking `ACL LOAD` from every user would refuse the ordinary way to add one. Taking `PSYNC` from strangers too would make them reconnect first, which only shortens the gap, and ends `redis-cli --rdb` on a primary.

**The cost.** An idle primary's check was one `ROLE`, and is the whole look again. When that shortcut was added it took 300 shards from 0.19 cores to 0.13.

**Tests.** `TestACheckUndoesAnACLLoad` and `TestACheckPutsTheQuorumsSettingsBack` in `internal/database/redis`. `TestAStrangerConfirmsNothingJustAfterAnACLLoad` is expected to fail.
