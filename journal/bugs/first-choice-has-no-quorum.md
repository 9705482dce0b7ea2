# first-choice-has-no-quorum: a laggard won the first choice, or the first after a restore

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** The standby of a PostgreSQL shard stood first, and won without confirmed rows. So did a lone laggard after a restore from before the quorum was set.

**Cause.** Only a holder could tell the cluster of a quorum, so the first choice had none.

**Fix.** A candidacy declares its quorum. While the record has none that a holder of this history has vouched for, all declared members must answer, and the grant logs the winner's. A shard that has never been led starts on n−k+1 empty members. See [what the record is not told](../leases/what-the-record-is-not-told.md).

**Cost.** A shard that has data does not start with a member off. Such choices are made by name, and not by auction. It needs version 11.

**Test.** `TestAFirstChoiceWaitsForAllDeclaredMembersAndLogsTheirQuorum`, `TestAFirstChoiceIsNotAuctionedPastItsDeclaredMembers`, `TestAQuorumThatOnlyAStandbyDeclaresIsARiskAndHoldsUpNoFailover` in `internal/core/placement`.
