# busy-team-loses-its-leases: a caller's reads on other connections end its own leases, beyond 16

**Fixed,** when [renewals got their own way](../serving/own-way.md). Its tests pass. The rest of this page is from before that.

**Fixed for load on other connections, and open for load on the leases' own.** Found by a model that tested the fix of [one-team-delays-every-expiry](one-team-delays-every-expiry.md).

One quiet connection kept 100 leases of 5 s alive. The same certificate read 4 MB over and over on 60 other connections. After 30 s, 52, 50 and 29 leases were left. With 4 busy connections, or with 10 leases, none was lost.
e5991674 kept 100, 16 and 100, which is too few runs to show that it was better.

**The cause,** read and not traced. A caller's connections share one turn, so the keep-alives wait behind the reads. Meanwhile the server keeps only `maxCarried` of a connection's leases alive.

**The fix** has three parts. Within a caller's turn, the connection that has cost least goes first (`callers/rota.go`). That alone left 64 leases of 100, against 52, since each keep-alive still waited for a turn of its own to be decoded.
So one that has been read needs no further turn. And a caller's large debts line up as one for the budget. All 100 leases then lasted, as did 300 beside 300 busy connections.

To carry any number of leases would let a caller that kept granting them have the server flood the leader. To put off every expiry would bring the earlier bug back.

**What is open.** With 200 bulk writers on the leases' own connection, 16 are left. Their keep-alives are behind those writes in one TCP stream.

**The tests.** `TestACallersQuietConnectionGoesBeforeItsBusyOnes` in `internal/server/callers`, `TestAKeepAliveThatHasBeenReadWaitsForNoFurtherTurn` in `internal/server`, and the marked
`TestAConnectionThatIsLeftUnreadKeepsAHundredLeases` in `internal/server/etcd`.

**The cost.** One more atomic addition for each charge.
