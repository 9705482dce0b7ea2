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
| two shards named `redis://HOST/0` and `/1` | Each demoted the other's primary, for ever | The file is refused. A socket and a port of one server still pass for two |
| `--address` with a port, and two shards | The second's standbys were pointed at the first's server | It is refused, as is a driver with no address |

Three things were left. A MariaDB that is killed in its promotion can need a rebuild, for the one transaction that has its token.
A PostgreSQL with no data gives no position, so a shard whose other members have both restarted waits for an operator.
A shard that is renamed in the file is a new shard, and is promoted at once. Under its old name the data then counts as another shard's.
