# hosts-file-goes-stale: `cluster publish --hosts-file` kept the servers' old IP addresses

**Fixed.** After three servers had moved, a new node found none. A name that failed to resolve once was left out for good, and nothing was logged.

**The cause.** The publisher compared names, but wrote IP addresses.

**The cure.** It looks the names up at every turn, even when no leader answers, and compares both. A change of either runs `--on-change`, which may be what
reloads dnsmasq. Rewriting the file at every turn was simpler, but would have dnsmasq reload twice a second, and a failed look-up would drop a healthy server.
A name now keeps its last address through a failure, and is dropped, with a message, only when it is said not to exist.

**The test.** `TestTheHostsFileFollowsTheServersNames`.
