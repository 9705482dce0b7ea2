# pg-slow-gate-fills-up: under many connections a former primary still keeps libpq from its successor

**Ended with [the example](../databases/postgres.md).** What follows was written before that.

**Open.** Found by a model that tested the fix of [pg-gated-standby-blocks-the-url](pg-gated-standby-blocks-the-url.md). `6091f358` does not have it.

**How it shows.** The URL's first host led, and was cut off from all but the application. At 46 connections a second, 223 of 698 failed while its successor committed. At 12 a second none did.

**Cause.** Each login waits 3 s at the gate, and has a slot meanwhile. Once `max_connections` are waiting the next is refused at once, and libpq tries no other host.

We keep the gate, since without it [a standby shows a row that is later lost](pg-standby-shows-a-lost-row.md). The other page has the options that we considered.
We built neither of two more. `pre_auth_delay` comes before a session can ask to skip it, so the nodes' own would time out too. A higher `max_connections` only raises the rate at which the gate fills.

**Test.** `TestAcceptancePostgresURLPassesOverAFormerPrimaryInAStorm`, by `make known`.

**Lead.** `primary_conninfo` does not skip the delay, so to copy WAL from a former primary probably waits 3 s.
To add the option changes the text of a saved role, which `role.follows` compares whole, so that needs a test of an upgrade.
