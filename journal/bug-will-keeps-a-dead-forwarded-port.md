# will-keeps-a-dead-forwarded-port: a coroner knows only one of its node's forwarded ports

**Open.** Found by a model that tested `41cb1156`.

**How it shows.** A Go node reached three servers only by three forwarded ports. The server behind the one that it had joined by was killed, and 7 s later so was the node. In two runs of two the coroner gave up after 10 s, and the leases had to run out. When another server was killed they were released in 0.05 s.

**Cause,** by reading. `Node.Will` adds to the members' addresses only the one that is then in use, and the coroner gets a new will only when the members change. The watchdog of `hold` uses `Will` too.

**Not yet tried.** End the will's list with the rest of `Cluster.Servers`. There is no test yet.
