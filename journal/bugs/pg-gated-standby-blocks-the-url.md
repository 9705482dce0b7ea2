# pg-gated-standby-blocks-the-url: a former PostgreSQL primary kept libpq from its successor

**Fixed under light load;** [the rest is open](pg-slow-gate-fills-up.md). A model that tested 63fba204 found it. That commit, the fix of [pg-standby-shows-a-lost-row](pg-standby-shows-a-lost-row.md), caused it.

**How it showed.** The first host of the manual's URL led, and was cut off from all but the application. 191 of 191 connections then failed in 20 s, while its successor committed.

**The cause.** The gate is an error after the login, and libpq tries no other host after one.

**The fix** (`slowGate`). A former primary's gate has a `post_auth_delay` of 3 s. The URL's `connect_timeout` of 2 s ends first, and libpq goes on. 0 of 10 connections then failed in those 20 s. After a killed postmaster 1 of 182 did.

| what else was considered | why not |
|---|---|
| undo the gate | a wrong answer is worse |
| refuse with 57P03, which libpq passes over | PostgreSQL gives that to every session or none, and the nodes need theirs |
| let sessions in, and fail their queries by making them serializable | one that names its isolation level gets past |
| name a pipe as the library, so that only those whom the gate stops wait | they would wait until we woke them, and fill the server |
| stop the server while it hears of no holder | it would have no position after an outage of Tenure, and it must run to be rewound |
| delay at every gate | a session that waits has a snapshot, which could hold up the replay that opens the gate |

**The test.** `TestAcceptancePostgresURLPassesOverAFormerPrimary` fails without the fix.

**The cost.** Until the former primary follows, it costs each connection 2 s, as a lost machine does. A URL with a longer timeout, or none, still stops there.
An attempt also fails, and must be repeated, if a reload cuts its wait short, if those that wait have filled `max_connections`, or if it meets a standby that is catching up behind its gate.
A node of e5991674 does not ask to skip the delay, so during an upgrade it needs the third node's promise in place of such a former primary's.
