# large-writes-never-reach-the-leader: a leader whose own link loses large packets stays, if only small writes reach it

**Open.** It costs time, and gives no wrong answer. The check of the promises found it.

**How it shows.** The leader's machine loses packets of over 1,000 bytes, to and from nodes as well as servers. Writes of a few kilobytes, and whatever queues behind them, waited for as long as that lasted, beside two sound servers.
Renewals and small writes went on, and the status was green.

**Cause.** A leader is judged by the work that it has. What is lost on the way never becomes its work, so it commits all that it has in time.

**What has been tried.** Nothing yet. A follower knows how long its relayed calls have gone unanswered, and could hold that against the leader. It would have to tell that from a leader that is turning a flood away.

**What to do.** Mend the link, or run `tenure cluster transfer`.

**Test.** `TestALeaderThatNoLargeWriteReachesIsReplaced` in `verify/sim/hostile`.
