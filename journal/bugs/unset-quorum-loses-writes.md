# unset-quorum-loses-writes: a shard that was added with a member off had no quorum in the cluster

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** Redis confirmed 200 writes on two of three while the third machine was off. That one later booted first, won at `0:0`, and the others copied it.

**Cause.** The cluster refused a quorum with a member that had never stood, though the database already kept to it.

**Fix.** A holder may name any member, since it says what its database does. An operator still may not, which catches a slip. The first grant also logs the quorum that the winner declares.

**Cost.** Such a shard shows as at risk until the member stands.

**Test.** `TestAHolderMayNameAMemberThatHasYetToStand`, `TestANewShardOfEmptyReplicasStartsWithAMemberOff` in `internal/core/placement`.
