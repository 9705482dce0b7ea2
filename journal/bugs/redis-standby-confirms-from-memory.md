# redis-standby-confirms-from-memory: just after a full copy, a standby confirms writes that a restart does not load

**Open.** Found by reasoning, when [a standby's understatement](crashed-standby-understates.md) was mended.

**How it shows.** A standby takes a full copy, and confirms a write before its new append-only file is whole. It crashes, and starts on its old file. If the primary's disk is lost too, all members answer, and one that lacks the write wins.

**Cause.** Redis acknowledges writes while it rewrites the file, and keeps them in a temporary file that no start reads.

**What was considered.** The temporary file is left behind, so the driver could see that the standby has lost something.

| cure | why not yet |
|---|---|
| Decline while that file is there | A primary that crashes together with that standby, with both disks whole, would then wait for an operator. That is far likelier than the loss. |
| Answer with the last mark in that file as the most that it may have | There is none if the crash came within half a second. The copy's own mark is in a compressed snapshot. |
| Keep `REPLCONF` from the standby until its file is whole | The primary cannot see that, and a copy without a disk waits for the first acknowledgement. |

From Redis 7.2, an application that sends `WAITAOF` is safe. It did not show on Valkey 9.1.

**Test.** `TestAStandbyThatCrashesJustAfterAFullCopyKeepsOutOneThatLacksItsWrite` in `internal/database/redis` is expected to fail.
