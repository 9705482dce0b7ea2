# renewed-certificate: connections outlived the certificate that they were made with

**Fixed.** A `Conn` or a `Node` that is refused as `UNAUTHENTICATED` hangs up, and asks again with the certificate that is on disk. Found by a reviewer of `e249da6`.

A connection keeps the certificate of its handshake, and servers refuse it from the moment at which that expires. A `Conn` took the refusal for final and kept
the connection, so every call failed from then on, and a `Router` ended and went on naming old holders. PostgreSQL's nodes read through a `Conn`, and never failed over again.

The refusal is about the connection and not the request, so it is now treated as a broken connection is, also in the search for the leader. A `Node`'s session is ended by the
server at the expiry, but by a timer: calls just before that, or after a step of the server's clock, were refused for good. The `Node` now ends such a session itself.

`TestAConnAndARouterLeaveAConnectionWhoseCertificateHasExpired` and `TestANodeLeavesASessionWhoseCertificateHasExpired` show it. It cost this: a caller whose certificate was not renewed is told so when its context ends, and not at once.

A tester later found the same in a follower that relays an open status page to the leader. It now connects afresh for each read, which costs a few handshakes a second for each page
(`TestEachRelayedReadShowsTheCertificateAfresh` in `internal/server/statuspage`).
