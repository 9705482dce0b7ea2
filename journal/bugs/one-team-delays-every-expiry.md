# one-team-delays-every-expiry: a dead client's lease of 10 s lasted 52

**Fixed.** Found by a model that tested e5991674.

One team read its own 4 MB again and again on 400 connections. Another team's lease, at another server, did not end.

**The cause.** The leader puts off every expiry by the longest wait at any door. That included a connection's wait behind its own caller's other connections.

**The fix.** The door reports how long the budget keeps a caller waiting that has asked for nothing else. A connection's own wait keeps only its own leases alive.
That used to be done when a wait ended. It is now done during the wait too, or the busy team would have lost its healthy leases. A cap on the delay would have been a guess, and lost leases in a real overload.

**The test.** `TestACallerThatWaitsBehindItselfKeepsItsOwnLeasesAndPutsOffNobodyElses`, in `internal/server/etcd`.

**The cost.** A timer for each wait. If a team floods a server, its keep-alive on a new connection is no longer excused for waiting behind that flood.
