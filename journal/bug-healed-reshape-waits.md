# healed-reshape-waits: twelve healed servers elect nobody within 2 s

**Open, and untraced.** Found by the simulator, outside the seeds that CI plays: `tenure-lab sim --seed 27859` at `84cfada7`. We do not know whether `e5991674` has it, or whether the wait would end.

**How it shows.** Several servers lose power while a reshape is entering its joint configuration. Two seconds after all are healed, four have no seat and wait for s12, which is up and has as long a log as they do.

**Test.** `TestHealedServersServeInTheMidstOfAReshape` plays that seed.
