# idle-connections: a stranger's 3,100 idle connections silenced the HTTP port

**Fixed.** A new connection is always accepted. At the limit, the caller that has most loses its oldest, and all who have shown no certificate count as one caller. Found by a reviewer of `e249da6`.

**How it showed.** No JSON renewal and no `/livez` was answered, and the node's lease expired.

**The cause.** The port stopped accepting at 1,024 connections, which it counted before TLS, and waited 5 s for each. The gRPC port did the same at the limit on open files. The Raft port pushed out the oldest of 256, which may be a real server's.

**The fix.** One [ledger](../serving/callers.md) has the connections of all three ports. Another server's leave it once they have greeted us.

**The tests.** `TestIdleConnectionsCannotSilenceTheHTTPPort`, `TestTheCallerWithMostConnectionsLosesItsOldest`, `TestStrangersAtManyAddressesCostNoNodeAConnection` and `TestSilentConnectionsCannotKeepAServerOut`.
Beside 3,100 idle connections a real server answered 85 of 85 renewals and probes.

**The cost.** A fleet that has more connections than the limit on open files allows finds its newest closed, where they used to wait in the kernel's backlog.
