# redis-writable-standby-keeps-its-writes: a standby that had been writable led with its own changes

**Narrowed, and open.** Found by a model tester, on the real programs, and by [the conformance suite](../databases/stories.md), where a standby had 663 numbers and its primary 163.

**How it showed.** A standby was given `replica-read-only no`, and a confirmed key was deleted there. `hold` asked for the setting back. The standby then stood again, and led without the key.

**Cause.** A replica's own writes move no offset, and the flaw was forgotten with the setting. [mariadb-filtered-standby-wins](mariadb-filtered-standby-wins.md) is the same mistake.

**The fix.** The driver remembers that it has seen a standby writable. Once the setting is back, the standby counts as [forked](redis-fork-wins.md). When it next follows, it stores that in its mark, and takes a full copy.

**Rejected.** To mark it as soon as it is seen needs its link to be cut, since the primary's next mark replaces its own. A setting that is given to all servers at once would then stop all writes.

**What is left.** The driver does not know of a standby that was writable only between two of its looks, which are 1.5 s apart, or whose setting was put back while `hold` was stopped. Redis counts a replica's own writes together with its primary's, so only a comparison of the data could show them.

**The cost.** A full copy, even if nothing was written. If the primary is lost for good before that, [the standby must be accepted by hand](../../docs/use/redis.md#rules-and-limits).

**Tests.** `TestAStandbyThatWasWritableGivesNoPositionUntilItHasTakenACopy` in `internal/database/redis`. `TestAStandbyThatWasWritableUnseenGivesNoPosition` is expected to fail, and the stories `redis/write-locally` have a declared exception.
