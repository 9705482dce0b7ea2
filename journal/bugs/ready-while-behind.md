# ready-while-behind: `/readyz` said yes a minute behind

**Fixed.**

**How it showed.** A follower returned over a slow link, 100 MB behind, and was ready at once. A rolling restart that went by the probe stopped the next server, and writes waited 19 s.

**Cause.** Ready meant only that the server was a member and knew a leader.

**Fix.** It now also needs its seat, and the leader's word in gossip that it keeps up, by the measure that the status uses. A follower cannot judge that alone: the commit index that it is told is capped at what it holds.

**Test.** The second story of `seats`.
