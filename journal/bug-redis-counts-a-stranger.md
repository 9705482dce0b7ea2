# redis-counts-a-stranger: WAIT counts a replica that is no member of the quorum

**Open.** Found when [the drivers were tried](hold-tried.md).

**How it shows.** A server follows the primary, and is not in the holder's `members`: it is being added, or it was taken out while another member was down. It alone confirms a write, and then the primary dies.
The remaining members are a quorum, and none has the write.

**Cause.** All standbys log in as one user, and `WAIT` returns only a number. The driver counts replicas when the quorum changes, which misses a stranger that takes an absent member's place, or comes later.

**What was considered.** To count at each check would leave half a second open. The cure is a user for each member, which the primary creates and deletes with the quorum.
A newcomer could then take its first copy only once it was a member, and a shard with no quorum would still need the common user.

**Until then.** Keep to the order in [the manual](../docs/use/redis.md#what-applications-must-do).

**Test.** `TestOnlyAMemberConfirmsAWrite` in `internal/database/redis`.
