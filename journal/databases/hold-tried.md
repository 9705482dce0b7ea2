# The drivers, tried by a stranger

A model that had written none of `tenure hold` followed the three databases' pages, and then looked for trouble where two features meet. Each page worked as written.
A writer kept what each replica confirmed, with three servers of Tenure and a ttl of 3 s. A round had two to four overlapping faults: kills, stops and freezes of a database, kills and stops of `hold`, moves, drains, pauses, revocations, SIGHUP and elections.
No confirmed write was lost in 124 rounds of Redis, 145 of PostgreSQL and 102 of MariaDB, and no two nodes answered 200 on `/primary`. Those rounds brought every replica back, and so hid the second row below.

| what was done | what happened | the cure |
|---|---|---|
| `lease quorum --copies 3` beside a driver that kept 2 | Redis lost 234 of 888 confirmed writes when two servers died. PostgreSQL refused every later promotion, and the quorum of an unled shard cannot be changed | A holder's answer says that it owns its quorum, and the leader refuses an operator's. Polling for the quorum would have left a window |
| a move, a revocation or an outage of Tenure beyond the ttl, with one PostgreSQL standby down | The shard was unled until that came back. A demotion is a restart, which was reported, so the old holder did not count. In a move, the report raced with the last position and voided it | The restart in a sound database's own demotion is not reported, if it is seen within the times of a demotion and a check. To release a resumed lease as planned would have mended only the outage |
| a Redis member was taken out of the holder's file, and left running | `WAIT` counted it, and 256 of 580 confirmed writes were lost when it died with the primary | The driver keeps the old quorum while too many replicas follow. That is a count, so it misses a stranger while a member is down. A login for each member would be exact |
| a standby hung, or was pointed elsewhere, and no proxy asked `/replica` | After 20 s `health` said healthy, and `can-stop` approved the other standby | A driver's standby is looked at every 6 s, within the machine's ten rounds a second. That asks nothing of the cluster |
| two shards named `redis://HOST/0` and `/1` | Each demoted the other's primary, for ever | The file is refused. Running servers are asked for their process ids, so a socket and a port of one are refused too |
| `--address` with a port, and two shards | The second's standbys were pointed at the first's server | It is refused, as is a driver with no address |
| a shard was renamed in one standby's file | It was a new shard, and was promoted at once beside its own primary. A replica that was renamed later would have followed it, and dropped the real primary's writes | A promotion stores the shard's name with its token, and data of another name is refused. The cluster could not tell by the epoch, and a comparison of files at SIGHUP would have missed a restart |
| a primary in use had a bad setting | `hold` demoted it, and then refused to start | Data that Tenure has never led is verified first. Any other is still demoted first: a server whose configuration was lost both starts as a primary and has bad settings |

Two things were left, besides [the stranger](../bugs/redis-counts-a-stranger.md). A MariaDB that is killed in its promotion can need a rebuild, for the one transaction that has its token.
A PostgreSQL with no data gives no position, so a shard whose other members had both restarted waited for an operator, [until that was mended](../bugs/rebuild-meets-a-restart.md).

A second reader asked whether the restart that goes unreported can lose a write. A kill in the shutdown cannot, since PostgreSQL flushes WAL before it sends or confirms it, and a reboot is reported as a new generation.
What is left is a data directory that is replaced by an older one between the stop and the start, within those few seconds. The manual warns of it.
