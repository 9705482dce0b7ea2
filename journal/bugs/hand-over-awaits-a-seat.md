# hand-over-awaits-a-seat: a reshape stalled if the successor needed a voter that had rebooted

**Fixed.** It came with [runs in the log](../consensus/runs-in-the-log.md), and no release had it. The simulator's seed 140 found it, when a change to its registrations had redrawn that seed.

**How it showed.** The configuration was joint, and the leader was leaving. Two of the three new voters had no link to each other, and the third rebooted. The cluster served, but the reshape stayed in `handing over`.
The leader kept handing over to a server that could not win, and each try cost an election.

**The cause.** A leader gave no seats while the configuration was joint, since one that could commit a seat could also end the reshape. But a leader that is leaving cannot end it.

**The fix.** A successor must reach a majority of runs that have their seats. A leader that must hand over and has no successor gives the seats that are due. The Raft library cannot forget one server's
progress in a joint configuration, so the leader steps down once it has applied that entry. In seed 140 the reshape then ends 0.14 s after the rebooted server takes part.

To seat in every joint configuration would be simpler, but would cost each such reboot an election. It was built only to test the new path more often, and kept every promise in 300 seeds.

**What was left.** A rebooted voter that was itself cut off from another new voter could not have its disk confirmed. That was [one-link-keeps-a-seat](one-link-keeps-a-seat.md).

**The test** is the script `leaver_seats_whom_its_successor_needs`. The model of restarts lets a leader that is leaving give seats, too.
