# forgotten-holder-is-not-doubted: a new leader does not know of a holder that was forgotten

**Fixed** by [epochs and quorums](../leases/epochs-and-quorums.md). The record remembers a replica that is forgotten, and the next grant marks it. The rest of this page is from before that.

A model that tested b5e255c0 found it. 41cb1156 has it too. e5991674 passed over every drained node, and so chose rightly in this case.

**How it shows.** A primary is lost at 1000 while its standbys are down. An operator forgets it, and Tenure's leader changes. A standby is chosen at 800 and writes to 900. The former primary returns without a rebuild, and wins the next failover, even if it is drained.
With no forget, or no change of leader, it is doubted and the sound replica is chosen.

**Cause.** Doubts are raised at the grant. By then the forgotten node's name is only in `vacancy.lastHolder`, in the memory of the leader that has gone.

**Not tried.** The entry that forgets a node could raise its doubt, for each vacant shard that it held last. That changes what the entry does, and the table does not store a shard's last holder.

**Test.** `TestAHolderThatIsForgottenBeforeAnElectionIsDoubted` in `internal/core/placement` is expected to fail.
