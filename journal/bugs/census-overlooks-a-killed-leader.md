# census-overlooks-a-killed-leader: one old disk of three could lose a committed entry, if the leader was killed during the census

**Fixed.** It was in the first form of [the census](old-disk-votes.md), was found by reading, and is in no released version.

**How it showed.** The leader's log is stalled. b acknowledges an entry and is rolled back. c answers b's census, and only then stores the entry, which the leader commits. The leader is killed before its own copy is synced, and answers too.
Neither answer had the entry, and b voted for a log without it.

**Cause.** The question was put again only when a voter was found *recovering*. A witnessed restart is not, and has broken no promise, but it loses what a leader had sent and not yet synced.

**Fix.** Every new boot of a voter puts the question again.

**Test.** The story `census_asks_again_after_a_kill`, and the planted bug `census-overlooks-a-witnessed-restart`. The simulator's ordinary search did not find it in 100,000 seeds.
`TestNoCensusOverlooksACommit` in `verify/sim/world` searches just such races, and found it in about one seed of 35; `-censuses` plays more. Since [a witness must be borne out](witness-vouches-for-the-id.md) its 500 seeds no longer do, and only the story shows it.

**Cost.** A round trip more at each census.
