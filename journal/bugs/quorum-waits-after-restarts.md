# quorum-waits-after-restarts: a quorum waits if its primary is lost just after its standbys restart

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Restart both standbys of a quorum of two in three, and destroy the primary before the leader has read it again. Both have every write, and the shard waits for `lease move --accept-loss`.

**Cause.** A member that has restarted may have lost what it confirmed, so it counts only after a later reading of the holder.

**A cure to try.** A driver could show that a restart was clean and lost nothing, and then not report it.

**Test.** `TestAQuorumFailsOverJustAfterItsStandbysHaveRestarted` in `internal/core/placement` is expected to fail.
