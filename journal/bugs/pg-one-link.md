# pg-one-link: one broken link stopped every commit, and nothing failed over

**Fixed.** Found by a tester who had not written the code. [The stand-in](pg-resumed-memory-image.md) brought it. It lost no row.

**How it showed.** Each of three machines has a Tenure server and a PostgreSQL node. The link between the primary's machine and that of Tenure's leader is dropped. Nothing commits until it is mended.

**Cause.** With a standby out of reach, commits wait for the mark. The stand-in wrote that through a `client.Conn`, which speaks only to the leader. `hold` kept the lease through another server, which passes calls on.

**Fix.** A stand-in that does not find the leader uses the first server that passes on a read (`relay.go`), until a call fails.

**Test.** `TestAcceptancePostgresCommitsThoughItIsCutOffFromTenuresLeader` in `verify/e2e`.

**Cost.** Commits stop for about 3 s when the link breaks, and each mark then takes a session and a hop more.

## A standby that is cut off from the leader

The same tester cut a standby off from Tenure's leader alone, and then lost the primary's machine. Nothing committed in 75 s. With the stand-in mended that standby could lead, but it still could not seal for the other.
The supervisor watched the lease, read the charter and the mark, and confirmed tokens through a `Conn` too.

Now a read that the leader has not answered in 2 s goes through another server (`detour`). No watch can be had that way, so each node also reads the lease every 2 s, and acts on the answer only if it came by a relay.
The same faults now stop commits for 3 s if it wins, and 5 to 9 s if the other does. `TestANodeThatIsCutOffFromTenuresLeaderLearnsAllThatAFailoverNeeds` in `examples/postgres` fails without either part.

That costs each node a read every 2 s, and a new connection for each read while the leader is out of reach. Only the writing of a new database's charter still needs the leader itself.
