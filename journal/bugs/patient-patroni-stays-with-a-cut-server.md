# patient-patroni-stays-with-a-cut-server: one cut-off server demoted a primary whose `retry_timeout` was 20 s

**Fixed.** Found by a model that tested the fix of [one-name-demotes-patroni](one-name-demotes-patroni.md).

The server that Patroni used was cut off from its peers. Patroni never tried another, demoted its primary after 30 s, and was still read-only after 70 s.

**The cause.** Patroni moves on only when a request times out or its connection fails. After any answer, 503 included, it asks the same server again. It gives each of three names a third of `retry_timeout`, and the server says "no leader" after 5 s.

**The fix.** Where a server would tell Patroni that it has no leader, has timed out or is out of date, it closes the connection. Patroni is known by its `User-Agent`.
To do so for every caller would take a documented error from the other users of JSON. To wait longer before answering would only move the bound.

**The test.** `TestAServerWithNoLeaderHangsUpOnPatroniAlone` in `internal/server/etcd`.

**The cost.** Patroni's log shows a closed connection, and not its reason. `/health` still gives that.
