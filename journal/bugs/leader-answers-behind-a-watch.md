# leader-answers-behind-a-watch: the leader answered from an older state than a watch had shown

**Fixed.** Found by a model that tested e5991674.

**How it showed.** With syncs of 150 ms at the leader, a router showed a grant, and a heartbeat that named its token was then told that it was stale.

**Cause.** Followers with quick disks committed and applied an entry before the leader had. The leader answers renewals without waiting for its own disk. Followers held their reads back for that, but not their watches.

**Fix.** A follower's commit index is bounded by what the leader has applied (`notAheadOfLeader`). That covers every way of hearing from it, and the queue of held reads is gone.

**Test.** The story `followers_wait_for_the_leader`, and the planted bug `follower-tells-before-the-leader`.

**Cost.** Followers' watches wait for the leader's disk.
