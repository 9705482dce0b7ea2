# late-follower-passes-for-current: a router was 1.2 s behind, with an age of 0.01 s

**Fixed.** Found by a model that tested e5991674.

**How it showed.** Messages took 1.2 s to reach one follower. Its routers stayed with it, and said that they were current.

**Cause.** The age counted from when the server sent a message, and not from when it had asked the leader.

**Fix.** Each message carries the age of the server's confirmation. One that took over a second does not count, so routers leave that server.

**Test.** `TestARoutersAgeIncludesItsServers` and `TestRoutersLeaveAServerThatHearsLate` in `client`.

**Cost.** A few bytes in each message, and ages that are higher and true.
