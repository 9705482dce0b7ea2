# awaited-server-backs-off: the only server that could be elected waited longest to open a census

**Fixed.** Found by the simulator, in one of 10,000 seeds, under `--restart=majority`. No answer was wrong.

**How it showed.** A leader died just after its first entry had reached two servers. A sound majority then had no leader for over 2 s.

**Cause.** The two healed servers closed a census, but the rebooted one would vote for nobody who lacked that entry, and it conflicted with its own. The server that had it could not close their census.
It had answered two, so its turn to open its own had doubled twice, to 1.1 s.

**Fix.** A server does not back off while one that has answered is waiting for its log. To count it as unelectable was not taken, since that could lose what its log alone holds.

**Test.** `TestAServerWhoseLogIsAwaitedDoesNotBackOff` in `verify/sim`. It is a seed, and has no story.

**Cost.** One more rule for turns. [Rival censuses](rival-censuses-race.md) still need a single one.
