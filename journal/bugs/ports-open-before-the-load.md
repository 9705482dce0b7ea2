# ports-open-before-the-load: nodes waited at a server that was still loading its state

**Fixed.** Found in runs of the lab, when a zone came back together with its server. Some shards were unled for 0.64 and 0.69 s, where others took 0.37.

**Cause.** A server listened before it loaded its state, which takes seconds. A node whose connection the kernel has accepted waits for up to a second before it tries another server.

**Fix.** The ports open after the load, so such a node is refused at once.

**Test.** `TestNoPortIsOpenWhileTheStateIsLoaded` in `internal/server`.

**Cost.** A port that is taken is reported only after the load.
