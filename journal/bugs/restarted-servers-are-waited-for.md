# restarted-servers-are-waited-for: a node waited 8.5 s on connections that their machines had forgotten

**Fixed,** when [renewals got their own way](../serving/own-way.md). Its tests pass. The rest of this page is from before that.

Found by the simulator: `tenure-lab sim --seed 19586` at `41cb1156`.

**How it showed.** Three overloaded servers lost power and came back at once. One node was not served in the six seconds that followed.

**Cause.** Not the node's back-off, as we had guessed. The servers had asked for the longest gap, 0.5 s, so the node allowed each of its two sessions 2.5 s and twelve gaps of silence. To the third server it had a handshake under way.
The kernels had taken all that it sent before the power failed, and it sends no more by a session that owes it a renewal. So nothing drew a reset from the machines that came back, and a node does not dial a server to which it has a session.
[An earlier fix](election-prolongs-dead-sessions.md) had removed another way to so long a wait, and left the silence.

**Fix.** A silent session that is still waited for is sent a message with no calls every 2.5 s. Servers of every version read it and do nothing.

| other ways, none built | why not |
|---|---|
| Hang up sooner | The wait is what spares a starved server a fleet's handshakes |
| Send a probe | A starved server would have to answer it, and its answer would change how the session is judged |
| TCP's keepalive | It would cover handshakes too, but costs packets on every idle session, and ends at a proxy |

**Test.** `TestANodeThatIsPatientWithStarvedServersFindsThatTheyHaveRestarted` in `verify/sim/world`, and the planted bug `silent-session-is-not-knocked-on`.

**Cost.** An empty frame per session every 2.5 s, and only while it is silent.

**What is left.** A node that awaits the other side of a TLS handshake can send nothing. If a node has one under way with every server when all their machines restart, it still waits out the 8 s that a handshake is given.
`TestANodeThatIsShakingHandsWithEveryServerFindsThatTheyHaveRestarted` is expected to fail.
