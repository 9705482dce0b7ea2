# unread-reign-is-lost: a holder that dies before its first reading leaves its reign unknown

**Open.** [The cure of empty-standby-wipes-the-primary](empty-standby-wipes-the-primary.md) admitted it, and a model tester showed it on real processes.

**How it shows.** A shard has epochs and no quorum. A standby takes over and writes, and 0.2 s after its promotion it loses power, with the replica that follows it. The former primary boots first, and wins without that reign. Had the two lasted 3 s, the shard would have waited.

**Cause.** The holder is asked at the grant, when it has yet to store its token, and then once a second. Until it has answered, its death looks like a promotion that failed.

**What would cure it.** The holder could take no write until the cluster has logged its reading. That adds a commit to every failover, and needs a step between storing the token and taking writes, which hooks do not have. It was not tried.

**Test.** `TestNoReignIsLostThatEndsBeforeItsFirstReading` in `internal/core/placement` is expected to fail.
