# many-watches-stop-a-connection: after 1,024 streams a connection's calls hung

**Fixed.** Found by a model that tested e5991674.

The next watch hung, and a put got neither an answer nor a refusal. etcd serves both.

**The cause.** The port had the limit on HTTP/2 streams of Tenure's own, at which a gRPC client waits in silence.

**The fix.** A connection may have 4,096 streams of watches and keep-alives, and one more is refused. HTTP/2's limit is 1,024 higher, so calls always have room.
With no limit, a flood of calls would end in a closed connection, where it now waits at its client.

**The test.** `TestAConnectionWithOverAThousandWatchesIsStillServed` in `verify/e2e`, and `TestAStreamPaysAsItGoesAndOneTooManyIsRefused` in `internal/server/etcd`.

**The cost.** One connection can hold five times as much of the memory for callers.
