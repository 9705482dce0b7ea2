# frozen-in-turn: real servers that are frozen for over a second, and never run together, do not elect

**Open.** The leader is lost, and each of the other two runs for 1.5 s while its fellow is frozen. Neither leads after a minute. In the simulator such servers come to elect.

**Cause.** A link between real servers hangs up after a second of silence (`maxSilence` in `server/transport`), and a new one needs both ends to run.

**What has been tried.** Nothing. The second is what lets a link recover from a cut sooner than TCP would, so it would have to follow the election's timeout.

**Test.** `TestServersThatAreFrozenInTurnElect` in `verify/e2e`. It takes a minute, so only `make known` runs it.
