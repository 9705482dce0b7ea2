# pg-confirms-an-unsafe-row: a new primary showed rows that only it had

**Fixed.** Applications are kept out until a standby has the first record of the reign. Found by a reviewer of `e249da6`.

A commit that had no answer was on the primary's disk alone. That node was promoted again, a retry with `ON CONFLICT DO NOTHING` wrote nothing and so waited for nobody, and the row went with the primary.
Raft has a leader commit an entry of its own term before it answers. We had left that out.

| the gate | why not |
|---|---|
| `pg_hba.conf` | it is the administrator's, and cannot tell a node from an application with the same user |
| `default_transaction_read_only` | a `SELECT` confirms a row as well |
| copy the tail to a peer before promoting | it needs a second round of promises, and a peer that must be cloned would hold up the promotion for as long |
| **`local_preload_libraries` names a library that does not exist** | chosen. It changes by a reload, and the nodes' own sessions override it |

The promote hook sees that the gate refuses, ends every other session, and only then promotes (`gate.go`). The monitor hook opens it. `TestAcceptancePostgresShowsNothingUntilAStandbyHasTheReign` shows it.

It costs the sessions that the standby had, and reads until a standby follows, for which commits waited already. With the witness and the fuse, the median failover went from 0.27 to 0.30 s after a kill, and from 1.15 to 1.21 s after a lost machine (11 of each, on five cores of a busy machine).
At first a role that set `local_preload_libraries` for itself got past the gate, as the same test shows. So the gate is in `session_preload_libraries` too, which only a superuser can set.
One who sets both for a role or a database lets it in, as an administrator is.
A standby can still show a row that is later lost, as any read of a standby may be stale.
