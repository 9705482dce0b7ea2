# all-disks-turn-slow: an election took 17 syncs if every disk turned slow as it began

**Fixed.** It cost time, and gave no wrong answer. The simulator found it.

**How it showed.** The leader was lost just as every sync went from under a millisecond to 2 s. Four leaders were elected and lost their terms before one served, after 35 s.

**Cause.** Each server judged its disk by that disk's own past. It took the first slow sync for a hang, and withdrew as a voter, and half a second after that sync it told the others that its disk was quick again.
So candidates were given half a second, and each rival spoilt the last one's term. The median of nine syncs needs five to move, and an election has few.

**Fix.** A disk has hung only if the rest of some majority is quicker (`Gauge.Stuck`). Two slow syncs running are believed for twice their length (`syncTimes.expected`).

**Test.** `TestAnElectionEndsThoughAllDisksTurnSlowAsItBegins` in `verify/sim/hostile`. In 30 such clusters of five, the longest wait fell from 12 syncs to 8.

**Cost.** After two slow syncs a server is thought slow for a little longer.

**Wrong guesses.** That the first of those changes would do: alone, it left the worst case as it was. And to count the disk itself in that majority, so that a hung voter which was needed kept promising its vote.
And to believe any two slow writes: one stall makes two, and a sick leader was then allowed four times that stall (`TestOneStallIsNotTakenForASlowDisk`).
