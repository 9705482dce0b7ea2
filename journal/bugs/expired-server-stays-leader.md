# expired-server-stays-leader: a server whose certificate had expired went on leading, and no new caller was served

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** One server of three was missed in a renewal. Every `/readyz` said yes, and `health --strict` succeeded. The leader was restarted and handed over to that server. No command was served for the 25 s that it was watched, and a healthy node lost its lease.

**Cause.** A link is checked only at its handshake, so it outlives the certificate. Nothing that chose a leader or judged a server asked whether a new connection could be made to it.

**Fix.** Once a second each member examines itself (`server/checkup.go`), and gossips the result.

- It is shut off if its certificate has expired. It also makes a new connection to each server that it hears, and is shut off if most of those fail for a certificate. That finds one which was missed when the authority was replaced.
- Such a server is not ready, is not counted among the failures that can be borne, and the status says why.
- No leader hands over to it, unless that leader is stopping and has nobody else. In an election it waits for the others to come forward, as a server with bad links does.
- If it leads all the same, it hands over as soon as a voter that shuts out fewer callers has kept up.

**Other ways.** Closing its links, or having it exit or refuse to stand, would be simpler. But with two such servers, or with one that had the longest log beside a dead one, nobody would lead, and nodes that still had connections would lose their leases. So it only ever gives way to a better server. Trying every port of every peer would also find a firewall, but a storm of handshakes would then look like a fault and move the leader. Only a refusal counts, and never a timeout.

**Test.** `checkups_test.go` in `internal/core/replica`, and `TestALeaderWhoseCertificateExpiresGivesWayAndIsNotReady` and `TestALeaderThatIsMissedWhenTheAuthorityIsReplacedGivesWay` in `verify/e2e`.

**Cost.** One handshake a second between each two servers in each direction, at about 0.8 ms of a core. A new field of gossip, which an older server ignores. A leader is found out up to a second after its certificate ends.
