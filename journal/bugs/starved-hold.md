# starved-hold: hundreds of databases can starve their own hold

**Open.** With 300 Redis shards and a ttl of 3 s, a first start on crowded cores did not settle in 90 s, and `hold` logged that shards "may have two leaders". The number of promotions was suspected, and is not the cause by itself.

| run | outcome |
|---|---|
| `database-rest`, with 300 servers on two or four cores | All were promoted, and no lease lapsed. |
| The same on one core, beside six busy loops | Leases lapsed, and the run was ended after 110 s. |
| `database-crowd`, with 900 servers, three holds and three coordinators on four cores | No lease lapsed, at the first start or when the machine that led all was lost. |
| The same on two cores | The first hold promoted all 300 in about 10 s. Its leases lapsed when the other 600 servers started and began to copy, and it had not settled after 90 s. |

The logs point to starvation. `hold` is one process among hundreds that want the CPU, and for one shard it logged the end of a reign almost 3 s after the watchdog had acted. Its leases share one heartbeat, so all lapse together.
The watchdog then kills every primary, and their restarts and full copies take the CPU again.

The client logs "may have two leaders" whenever `OnLease` outlasts its lease. Under `hold` the watchdog or the kernel kills the database before that, and the same shard's log has the watchdog's stop first.
These runs had no writers, so they do not prove that no two primaries confirmed.

On two cores and with the data in memory, that line was logged 1,091 times. With the databases at the lowest priority it was logged once, but 1,363 reigns ended for a late check, and that run did not settle either.
So a higher priority for `hold` is no cure by itself. A limit on the standbys that copy at once has not been tried.

**Test.** `TestHundredsOfDatabasesSettleOnTwoCores` in `verify/databases`, by `make known`.
