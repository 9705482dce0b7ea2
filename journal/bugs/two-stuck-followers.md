# two-stuck-followers: a new Go node went from one stuck follower to another

**Fixed.** Found by a tester who had not written the code. It is what [relay-through-a-bad-server](relay-through-a-bad-server.md) left. No data was lost.

**How it showed.** Two followers of five servers lose large packets, and twelve nodes start. In 4 rounds of 17 one node's writes were refused for 4 to 6 s, while the leader served others. With one such follower none was.

**Cause.** The node went round the first follower, and then dialed its own, which was the second. `Router.alternative` could pick a stuck follower to compare with, and a detour avoided only one server, so going round the second readmitted the first.

**Fix.** A follower is compared with the leader's session if there is one, and each server that is gone round is avoided for a time of its own. One that answers a comparison's probe is readmitted.

**Test.** `TestANodeThatHasJustJoinedGoesRoundTwoStuckFollowersInTime` in `internal/core/holder`. On real servers, 15 rounds of the tester's case had no write refused, and the slowest took 1.7 s.

**Cost.** None was found. A node's writes still wait for about 0.7 s at each stuck follower that it tries.

**With slow handshakes.** With three stuck followers of seven, on a heavily loaded machine, a tester had one write refused at 1.9 s in 2 rounds of 28. Against model servers that answer at once, the slowest write of 1,500 new nodes took 1.2 s.
With handshakes of 300 ms and answers of 100 ms, the first write of 95 nodes in 2,000 takes over 2 s (`TestANodeWithSlowAnswersGoesRoundItsStuckFollowersInTime`).

The node hastens its next dial in order to reach the leader. If its turn to dial the leader has just come anyway, the dial that is hastened is that of its own follower, which takes over the writes before the first has been judged.
Once the second has been gone round, they go back to the first. We take this to be what the tester saw, but have not traced it on real servers.

**The rest went with the detours.** Under [one rule](../serving/routing.md) a node dials the leader when any session that nobody has beaten has kept a probe for 600 ms, whatever it has dialed meanwhile. That test now passes for all of its 200 seeds.
