# pg-one-link: one broken link stopped every commit, and nothing failed over

**Fixed.** Found by a tester who had not written the code. [The stand-in](bug-pg-resumed-memory-image.md) brought it. It lost no row.

**How it showed.** Each of three machines has a Tenure server and a PostgreSQL node. The link between the primary's machine and that of Tenure's leader is dropped. Nothing commits until it is mended.

**Cause.** With a standby out of reach, commits wait for the mark. The stand-in wrote that through a `client.Conn`, which speaks only to the leader. `hold` kept the lease through another server, which passes calls on.

**Fix.** A stand-in that does not find the leader uses the first server that passes on a read (`relay.go`), until a call fails.

**Test.** `TestAcceptancePostgresCommitsThoughItIsCutOffFromTenuresLeader` in `verify/e2e`.

**Cost.** Commits stop for about 3 s when the link breaks, and each mark then takes a session and a hop more. The rest of `tenure-postgres` still needs the leader itself, so a node that is cut off from that counts as down in a failover.
