# stopped-holder-is-forgotten: a former primary kept a shard unled beside replicas that were just where the holder had stopped

**Fixed.** Found by a model that tested `41cb1156`. `e5991674` does not have it.

**How it showed.** A former primary at 1000 was drained, and away. The other two nodes were stopped in good order, at 900. All three were started, and nobody was chosen.

**Cause.** A [doubted](../leases/floors-and-doubts.md) replica is passed over if the holder said where it stopped, and a sound one is just there. Only the vacancy knew that the floor was such a last word. An election ends that record, and so does the stop of the last candidate.

**Fix.** The log says whether the floor is its holder's last position, and whether another may have led since.

**Test.** `TestWhereAHolderStoppedIsKnownToTheNextLeader` in `internal/core/placement`.

**Cost.** Two flags in the shard's record.
