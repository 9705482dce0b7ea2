# backup-misses-the-leader: `backup` failed with `NOT_LEADER` in a healthy cluster

**Fixed.** It follows a redirect until its first chunk has come. Who found it was not recorded.

**How it showed.** If a follower answered well before the leader, the stream went to the follower, and its refusal ended the command.

**The cause.** Calls are retried and redirected, and streams were not.

**The fix.** Until the first chunk nothing is lost by asking again, so a transient refusal is followed; after it, never. The stream names the cluster that the status came from.

**The test** is `TestABackupFollowsARedirectButNeverBeginsTwice`. **It cost** nothing.
