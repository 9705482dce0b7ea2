# router-never-fills-on-a-link-that-stalls: each stall began the list again

**Fixed.** Found by a model that tested b901e3b0, which brought it back. e5991674 has it, and 6091f358 does not.

**How it showed.** With 30,000 shards, on a link of 1 Mbit/s that was dark for 2 s in every 6, a router had not filled after 60 s, in 4 runs of 4. 6091f358 took 27 to 34 s.

**The cause.** [Counting silence from the last packet](routers-never-catch-up.md) was wrongly thought to make the doubling of a list's wait needless. Any 2 s without a packet then threw the whole list away.

**The fix** (`patience` in `client/watch.go`). The silence that is borne in the midst of a list, or of changes that take several pages, doubles each time that it ends one, up to 16 s. A revision resets it. `Conn.Watch` has the same rule.
The router then filled in 31 s, with and without TLS.

**What failed.** The doubling alone did not help `Conn.Watch`: its `Conn` asks the leader about the cluster each second, and hung up when a stall held back the answer. It now leaves that to a stream whose wait has been doubled.

**The test** is `TestAListEndsOnALinkThatStalls` in `client`.

**The cost.** After lists have fallen silent, a server that is lost during the next one is noticed after up to 16 s.
