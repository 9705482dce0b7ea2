# mariadb-commits-stall: a primary confirmed nothing after a standby's restart

**Fixed.** Two runs of `make database-faults DATABASE=mariadb` ended so, at faults 91 and 85 of seeds 1 and 2. No confirmed write had been lost.

**How it showed.** One standby was far behind, and the other had just restarted. No write was confirmed after that. Within 45 s the primary had too many connections, failed its check, and was killed.

**Cause.** A standby answers only for what it is sent, and one that connects by GTIDs is not sent what it already has. An answer to any later commit would do for those. But while one group of commits waits and a second is behind it, the primary writes no third.
The restarted standby had connected by itself, without semi-synchronous replication, and had taken just those two groups.

| option | outcome |
|---|---|
| `skip_slave_start` | It was our guess, and is not enough. A standby that crashes between its write and its answer has the same two groups after [its replay](crashed-standby-understates.md), and so may one whose connection breaks. |
| Kill the waiting session, or turn the waiting off and on | That confirms commits which no standby may have. |
| Connect by file and place for a moment, which the primary takes as an answer | The standby would meanwhile confirm writes that its list of GTIDs does not show. |
| Have the primary's `hold` ask the standbys | It does not know their addresses. |
| **The standby's driver asks for the log from the standby's place, on a connection of its own, and hangs up** | The primary takes that as the answer. It is done after each connection, and once wherever the standby's log comes to rest, if commits wait and the standby has the whole log. |

**Test.** The story "a standby answers for what it already has" of `TestMariaDB`. It hung before the fix, with `skip_slave_start`.

**The runs.** Seeds 1 and 2 then passed 100 faults each. Two tries before that ended early, with nothing lost.
In one, a cut was mended just after the lease had lapsed. The rig took the primary for whole, `hold` killed it a moment later, and nothing started it again. The rig's supervisor now works on for a ttl after a fault is mended.
In the other, four rigs shared three cores, and an emptied standby had applied only 27,577 of 40,854 transactions when the rig gave up.
