# one-session-and-two-frozen: a frozen minority cost a node that had just joined its lease

**Fixed.** Found by a tester who had not written the code. It is what [node-stays-with-a-bad-server](node-stays-with-a-bad-server.md) left. No data was lost.

**How it showed.** Two followers of five froze within seconds of 24 nodes' start, and 14 leases of 1 s lapsed in 9 rounds. With three of seven and the default ttl, 5 writes failed in 5 rounds. The leader was well throughout.

**Cause.** A new node has one session. When that fell silent it dialed any voter, and a frozen server's kernel accepts a connection, which earns the handshake up to a second to itself. Only a node that suspected *two* sessions made
two at once, and a rescue kept to that limit too. The simulator missed it because its frozen servers accepted nothing.

**Fix.** All in `routing/dialing.go`. A node with no session that answers dials the leader first, since it needs that one in any case. If it suspects its only session it makes two handshakes at once, unless that server is short of CPU. A rescue waits for no handshake.

**Test.** `TestAFrozenMinorityCostsANodeThatHasJustJoinedNothing` in `verify/sim/world`, whose frozen servers now accept connections.

| of 1,200 new nodes | leases lapse | writes are late |
|---|--:|--:|
| before | 57 | 75 |
| the leader first, and a rescue that does not wait | 0 | 15 |
| **and two handshakes at once** | 0 | 0 |

**Cost.** A node whose only session is silent for 0.6 s may make one handshake more than it needs.
