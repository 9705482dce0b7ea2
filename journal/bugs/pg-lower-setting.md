# pg-lower-setting: after max_connections was lowered, no node could start

**Fixed.** A standby starts with its primary's limits if those are higher, and comes down when it is promoted. Found by a reviewer of `e249da6`.

PostgreSQL refuses to run a standby with a lower limit than its primary had, and every node starts as a standby. To start with the greater value is not enough: each primary would hand it on for ever.
So the promote hook restarts such a server once, behind the closed gate (`limits.go`).

`TestAcceptancePostgresLowersALimit` shows it. It costs six short processes at each start, and a restart in that one promotion.
