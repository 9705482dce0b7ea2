# routers-never-catch-up: routers on a shared link asked for the same news for ever

**Fixed.** Found by a model that tested 6091f358. e5991674 has it too.

**How it showed.** Sixty routers shared a link of 100 Mbit/s, and 60,000 shards were released at once. That is 64 MiB in all, or 5.4 s of the link. After 47 s and 560 MiB, 56 routers still named the dead node. Their age was truthful.

**The cause.** A stream counted as silent until a whole message had come, and a page of news can be 600 KB. So each stream was cancelled after 2 s, and the next began at the same page. `Conn.Watch` had the same mistake.
[An earlier cure](router-stays-with-a-slow-list.md) doubled the wait, but only for lists.

**The fix** (`client/channel.go`). Silence counts from the last full packet on the stream's connection, and a connection on which those arrive is not dropped because a question waits behind them. The doubling was removed, which was [a mistake](router-never-fills-on-a-link-that-stalls.md).
The sixty routers were then current after 13.6 s and 154 MiB, in one run.

**What was left as it is.** A router still asks other servers after 0.6 s with no whole message, which is why the link carries over twice the news. It cannot tell its own thin link from its server's.

**The tests.** `TestARouterCatchesUpThoughEachPageOfNewsIsSecondsOnItsWay` and `TestAWatchGoesOnThoughEachPageIsSecondsOnItsWay` in `client`.

**The cost.** A look at the clock for each large read. A plain watch that its server neither feeds nor ends is given up later, if the same `Conn` is getting large answers from that server meanwhile.
