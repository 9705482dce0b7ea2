# pg-standby-misses-its-settings: a PostgreSQL that is pointed at its holder just as it starts does not connect

**Fixed.** No write was lost. The standby followed only when `tenure hold` had given up on that try and made another. If it was the only standby, commits waited meanwhile.

**How it showed.** In one run of about a hundred, a primary that had just been demoted never followed its successor. It waited for WAL for a minute, and never started a receiver.

**Cause.** The driver writes `primary_conninfo`, and signals the server whose id is in `postmaster.pid`. A server reads its settings a little before it writes that file. A change in between was neither read nor signalled.
A demotion restarts the server, so a planned move comes close to that moment each time. This is inferred from the end of the logs, which show no attempt to connect.

**Fix.** While `Follow` waits for the standby to stream, it signals each postmaster that it sees, once. That also covers a server that a service manager starts.

**Test.** `TestAcceptanceAStandbyThatIsPointedJustAsItStartsFollows` in `internal/database/postgres` hides the file while the settings are written. Without the fix it fails in the same way.
