# election-prolongs-dead-sessions: a node kept dead connections to every voter for ten seconds

**Fixed.** Found by the simulator: `tenure-lab sim --seed 4698` at `23c12483`. The code at fault is in `e5991674` too.

**How it showed.** Three servers lost power and came back, and the fourth was removed and switched off. One node was not served in the six seconds that followed.

**Cause.** The node had a silent session to each of the three. It hangs such a one up after 2.5 s and twelve of its usual round trips. The fourth server had just answered two pings after 0.59 s, having waited for the election.
In a new term each beaten session took the best one's estimate, which is meant to forgive a slow one. Here it raised three estimates from 3 ms to 0.59 s, and so the wait by 7 s. A node does not dial a server to which it has a session.

**Fix.** A new term only lowers an estimate.

**Test.** `TestANewTermLengthensNoWaitForASilentSession` in `internal/core/holder/routing`.

**Cost.** None is known.
