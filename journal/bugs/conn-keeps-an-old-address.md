# conn-keeps-an-old-address: a Conn never reached a server whose old IP address still answered

**Fixed.** Found by a model that tested `6091f358`; `e5991674` had it too. Two servers restarted on new IP addresses, s2 on the one that s1 had had, and DNS followed 3 s late.
Once s1 led, a `Conn` that had been open all along failed 20 calls of 20.

**Cause.** A Conn keeps a channel for each name. That of s1 had reconnected to s2, by the stale record, and a channel was given up only if it fell silent or its certificate was refused.
A spare or another cluster at the old address had the same effect, on routers too.

**Fix.** If what describes itself is no member, or not the one that the configuration has there, the Conn asks again on a new connection. If the right server answers that, the channel is given up.

| Option, not built | Why not |
|---|---|
| Hang up whenever the wrong server answers | commands talk to spares and retired servers by the same channels, and their calls would be cut short |
| Compare the connection's IP address with the name's | it does nothing for a `Cluster.Dialer`, or behind a proxy |

**What it costs.** A search makes one more connection to each known address at which something other than its member answers.

**Test.** `TestAConnFollowsANameThoughItsOldAddressStillAnswers` in `client`.
