# stale-page-of-the-log: after one slow read of its log, a leader sent entries that had been replaced, and a follower applied them

**Fixed.** Found by a tester who had not written the code, by reading, and then shown on five real servers with honest disks. It broke Raft's rule that all servers apply the same entries.

**How it showed.** A leader with uncommitted entries began to read its log for a follower that lagged, and was deposed. The read took long enough for the next leader to replace those entries, and commit its own. When the first led again,
the follower was sent the old entries with the new commit index. It applied writes that had never taken effect, and was stuck for good. `tenure recover` on it gave those writes as committed. No way was found for it to be elected.

**Cause.** A read sees the log as it was when it began. `Node.Fetched` kept whatever had an index that was applied when it *ended*, as if that could not have changed. The simulator read the log at the moment at which it answered, so it never could.

**Fix.** An entry is kept only if the log has its term at its index. That makes it the same entry.

**Test.** The story `slow_read_meets_a_replaced_tail`, with the planted bug `stale-page-is-sent`. The simulator's reads now see the log as they begin, and some of them straggle.

**Cost.** None.

**Wrong guess.** That "it is applied, so it cannot change" says anything of a copy that was taken before it was applied.

**Siblings.** Every other reader of the log was looked at for the same race. A trim [had one](trim-meets-a-replaced-tail.md). The rest run while nothing writes, or ask only about entries that were applied before they began.
