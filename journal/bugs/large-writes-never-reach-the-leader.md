# large-writes-never-reach-the-leader: a leader whose own link lost large packets stayed, if only small writes reached it

**Fixed.** It cost time, and gave no wrong answer. It was found by the check of the promises, by somebody who had not written the code.

**How it showed.** The leader's machine lost packets of over 1,000 bytes, to and from nodes as well as servers. Writes of a few kilobytes, and whatever queued behind them, waited for as long as that lasted, beside two sound servers.
Renewals and small writes went on, and the status was green.

**Cause.** A leader was judged by the work that it had. What is lost on the way never becomes its work, so it committed all that it had in time.

**Fix.** Members send each other a *probe* of 9,000 bytes twice a second, on a connection of its own (`peers/probes.go`). Gossip says whose probes have stopped while their gossip has not. A server that such links keep from a majority is *choked*.
A choked leader is accused if some voter is not choked and has yet to fail, and the status names the link. The same knowledge shortens [runs of sick leaders](sick-leaders-in-a-row.md).

**Tests.** In `verify/sim/hostile`: `TestALeaderThatNoLargeWriteReachesIsReplaced`, `TestALeaderThatLosesLargePacketsIsNamedAndReplacedThoughNobodyCalls` and `TestALeaderStaysIfEveryLinkLosesLargePackets`.

**Cost.** A fifth connection from each server to each other, which carries 18 KB a second, and three fields of the protocol. When all links lose large packets at once there may be one needless election.

**Wrong guesses.** These were given up on paper.

- That followers could hold their unanswered calls against the leader. A node that calls the leader itself leaves no trace at any server, and one that retries at each follower in turn never has a majority waiting.
- To pad the gossip. A choked server would then be as good as dead, and a rebooted voter that must hear from it would wait for ever.

**What it does not see.** A path that loses large packets only between *nodes* and the leader. Sessions then go through a follower, and a caller that follows redirects must be given a path that works.
