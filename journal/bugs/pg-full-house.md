# pg-full-house: a full max_connections made a sound primary fail over again and again

**Fixed.**

**How it showed.** A full pool and 16 retrying clients of an ordinary role caused 2 failovers in 30 s. A superuser's pool caused 6.

**The cause.** The check hook logs in twice a second, and took any refusal for illness. The superusers' reserve does not help, since PostgreSQL gives a connection its slot before it knows the role.

**The fix.** We went through each of the example's own sessions.

| the session | when it is refused with 53300 |
|---|---|
| the check | the server has answered, so it passes, if `standby.signal` is absent |
| the probe of commits, which now alone sees a full server hang | it is opened while the node is still a standby, and kept |
| the position | a full standby declined, so with both full nobody led. It now counts as mute, and its WAL is read from the disk |
| the seal | as before, the server is stopped after 2 s |
| closing the gate | the server is restarted behind the gate, which ends its sessions as the promotion would have |

A check on a kept session was the other way. A hook is a new process each time, so that needed a channel to the supervisor, and it would miss a postmaster that takes no connections.

**The test.** `TestAcceptancePostgresTakesNoFullHouseForIllness` fills all three servers, and then kills the primary.

**What is left.** A node that is rejoining asks the primary for its history by SQL, and tries until it gets a slot. Only a pool of superusers can keep it out for long. Each standby has one more session.
