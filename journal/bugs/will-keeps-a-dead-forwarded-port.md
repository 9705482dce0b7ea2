# will-keeps-a-dead-forwarded-port: a coroner knew only one of its node's forwarded ports

**Fixed.** Found by a model that tested `41cb1156`.

**How it showed.** A Go node reached three servers only by three forwarded ports. The server behind the one that it had joined by was killed, and 7 s later so was the node. In two runs of two the coroner gave up after 10 s, and the leases had to run out. When another server was killed they were released in 0.05 s.

**Cause.** `Node.Will` added to the members' addresses only the one that was then in use, and the coroner gets a new will only when the members change. The watchdog of `hold` uses `Will` too.

**Fix.** Unless the node is renewing at a member's own address, its will ends with the rest of `Cluster.Servers`. In the finder's script the leases are now released in 0.31 s.
They come last, and only then, because that list may name servers that were replaced long ago, and each silent one delays the next try.

**Cost.** The members' addresses are tried before the other ports, which takes seconds if they are silent. A port that only `Cluster.Discovery` names is in the will only while it is in use.

**Test.** `TestAWillHasEveryForwardedPortOfItsNode` in `client` fails without the fix.
