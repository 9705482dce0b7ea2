# refused-bid-counts: a bid that was refused could win its node the shard

**Fixed.** Found by reading, and then shown in the simulator. It made no second holder.

**How it showed.** A bid was answered `NO_QUORUM`, `NOT_LEADER` or `OVERLOADED`, which say that it had no effect, and its node was invited for it.

**Cause.** The leader counts a bid as it arrives, and only the answer waits for a majority. Only calls that are logged were taken to be in doubt, at the leader and at a relay.

**Fix.** A bid that has been counted or relayed is in doubt, so it is refused as `OUTCOME_UNKNOWN`. One whose revision is ahead of the leader's is counted only once that has been checked.

**Test.** The story `refused_bid_is_not_counted`. In `cut_off_leader_answers_nothing` the bid was `NOT_LEADER`, and is now `OUTCOME_UNKNOWN`.

**Cost.** A relay no longer takes a bid to the next leader by itself. Its node does, a round trip later.

**The other way.** To count a bid only once the leader is confirmed would let a slow follower make every candidate look silent, and a relay would be in doubt all the same.
