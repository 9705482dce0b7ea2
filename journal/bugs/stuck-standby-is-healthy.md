# stuck-standby-is-healthy: `health --strict` passes beside a standby that cannot take over

**Open.** Found by [the conformance suite](../databases/stories.md). No write was lost.

**How it showed.** In each of these stories `health --strict` passed at least five seconds after the fault. The primary then crashed, and no write was confirmed for 30 s.

| story | the standby | why it was not noticed |
|---|---|---|
| `hooks/fill-connections`, `hooks/hang` | does not answer | `hold` sees the demote hook fail at once, but tells the cluster only when it is next asked for a position. That took 7 s. |
| `hooks/promote-by-hand`, `hooks/restart`, `hooks/old-disk` | has forked or restarted | That shows only with its next reading. |
| `hold-lock` under Redis and hooks | is under `CLIENT PAUSE ... WRITE` | It answers every read. It won, and was never promoted. |
| `fill-disk` under Redis, PostgreSQL and hooks | has a full disk, and receives nothing | Nothing writes to its disk until it follows the successor, and then it cannot confirm. |
| `mariadb/lock-out-standbys` | has an applier that stopped on an error | `DROP USER` of the driver's users fails on a standby, which lacks them. It won, and each promotion failed. It had not been rebuilt 90 s after the old primary led again. |

**Cause.** A standby is judged by what it says of itself, and by readings that are some seconds apart. We did not measure how long the last three stay healthy.

**What has been tried.** Nothing yet. The first and the last could be reported at once, since `hold` or the database already knows of them.

**Test.** Those stories of `make database-stories`, where it is a declared exception.
