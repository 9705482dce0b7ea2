# busy-team-loses-its-leases: a caller's reads on other connections end its own leases, beyond 16

**Open.** Found by a model that tested the fix of [one-team-delays-every-expiry](bug-one-team-delays-every-expiry.md).

One quiet connection kept 100 leases of 5 s alive. The same certificate read 4 MB over and over on 60 other connections. After 30 s, 52, 50 and 29 leases were left. With 4 busy connections, or with 10 leases, none was lost.
e5991674 kept 100, 16 and 100, which is too few runs to show that it was better.

**The cause,** read and not traced. A caller's connections share one turn, so the keep-alives wait behind the reads. Meanwhile the server keeps only `maxCarried` of a connection's leases alive.

**No fix was tried.** With no bound, a caller that kept granting leases would have the server flood the leader. To put off every expiry would bring the earlier bug back. A connection that asks for little could go first within its caller's turn.

**The test.** `TestAConnectionThatIsLeftUnreadKeepsAHundredLeases` in `internal/server/etcd`, which is marked.

**What to do.** Keep at most 16 leases on a connection, or give bulk work another certificate.
