# mariadb-server-forks-itself: a MariaDB standby needs a rebuild for a statement that no administrator gave

**Open.** Found by a model tester. No write is lost, but a shard whose standbys are all hit confirms nothing.

| how it shows | what the standby logs |
|---|---|
| A standby restarts, and a reader opens a `MEMORY` table. | `TRUNCATE TABLE`, since the restart has emptied the table |
| An event that runs once falls due on a former primary. | `DROP EVENT` |
| A reader repairs or renames a temporary table. | that statement |

**Cause.** MariaDB logs these in spite of `read_only`, and the driver takes all but [a few statements](mariadb-own-gtids-win.md) for a fork.

**What was considered.** Nothing has been tried. The first two do make the standby differ from the primary, so to excuse them would only stop its applier later. The last reads like a statement on a real table.

**Test.** "what a server logs by itself is no fork" of `TestMariaDB` in `internal/database/mysql`, which is expected to fail.
