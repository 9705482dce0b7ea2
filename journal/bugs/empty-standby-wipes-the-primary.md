# empty-standby-wipes-the-primary: with no quorum, an empty standby won and the primary copied it

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** A primary crashed during a first copy, and restarted with all its data. The standby had won at `0:0` within 51 ms.

**Cause.** Without a quorum or a bound, the record kept nothing of a reign, so any offer could win.

**Fix.** The leader reads each new holder once. The known position then has that holder's epoch, which every winner must reach. An empty member also counts as restarted under a quorum, and data without a token does not vote.

**Tried, and wrong.** To demand the last token with no reading needs no entry, but would stop the shard whenever a winner died before it had stored that token.

**Cost.** One question and one small log entry for each grant without a quorum, in idle time. A standby that has yet to receive the token cannot win. A holder that dies within about a second of leading, or while a mass of failovers keeps the leader busy, may not have been read. It needs version 11.

**Test.** `TestNoReplicaWinsThatLacksTheLastKnownReign`, `TestTheReignThatAnAuctionBeginsIsLearntOnce`, `TestAMemberWithoutATokenIsNoUnrestartedVote`, `TestDataWithoutATokenIsNotPassedOverIfItsNodeIsUnsure` in `internal/core/placement`.
