# silent-watch-stops-failover: Patroni's standby was never promoted

**Fixed.** Found by a model that tested e5991674.

The server that had a standby's watch was cut off from its peers. The primary died, and 90 s later the standby still followed it.

**The cause.** A watch at a leaderless server ended only if its caller had asked for a leader. Patroni does not ask, and reads nothing but its watch.

**The fix.** While anybody watches, the door asks for the leader's revision each second. Unless it gets that, and its feed reaches it, within 5 s, every watch ends with `Unavailable`. The standby now takes over after 31 s, at a ttl of 30.
To end them only when a read of events fails would have missed a server that falls further and further behind.

No server can end a watch while it is frozen. Patroni closes its own when its calls move to another server, but 3.0.2 fails to under TLS if pyOpenSSL is installed. The page therefore asks for a Python without it.

**The test.** `TestAWatchEndsWhenItsServerCannotVouchForIt`, in `internal/server/etcd`. `make failover FLAGS=patroni-sick` has real Patroni.

**The cost.** In an outage of over 5 s watches end, where etcd's would wait. etcd's Go client and Patroni resume by themselves. A door with watchers makes one more read each second.
