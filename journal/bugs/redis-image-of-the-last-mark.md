# redis-image-of-the-last-mark: a Redis primary on a very recent image offers more than it has

**Open.** Found by reasoning, while [a standby's understatement](crashed-standby-understates.md) was mended.

**How it shows.** The primary's disk is copied after its last mark, it takes more writes, and it dies before its next mark. Marks are half a second apart under load, and an idle primary writes one within half a second of a write.
It is then started on the copy before another replica has been chosen. It wins, and the writes since the copy are lost. Any older copy loses, as it should.

**Cause.** A durable primary that has restarted claims the end of its last interval, since Redis has forgotten its offset. If it were unsure too, a primary and a standby that crash together would wait for an operator.

**What was considered.** To count the commands in the append-only file since the mark would be exact. But a running standby's offset also counts each `WAIT` and ping, so all replicas would have to count in their files.
That count is unknown after a rewrite or a full copy, until the next mark, and an ordinary failover in that moment would then wait for good. It has not been built.

Three more cures were thought through, and not built.

| cure | why not |
|---|---|
| A restarted primary says that it is unsure, as a standby does | Every power cut of a whole site under load would wait for an operator. An accepted loss goes to the replica that is sure of the most, which may then be the one that lacks a write. That would lose writes more often than this bug does. |
| Believe its claim only when the members that did not restart cannot elect one of themselves | It needs a new field in an offer, and a second pass of the rule. It leaves the loss in place if a standby has restarted too. |
| A running standby counts the writes since the mark in its own backlog, and a restarted server in its file | It is exact, but the count is unknown when half a second of writes outgrows the backlog, or just after a rewrite. |

**Until then.** Let the failover end before you start a server on a restored disk.

**Test.** `TestAPrimaryOnAnImageOfItsLastMarkIsBehindItsStandbys` in `internal/database/redis`.
