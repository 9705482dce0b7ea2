# unfit-node-acquires: a Go node won a new lease after it had stood as unfit

**Fixed.** Found by a model that tested e5991674.

**How it showed.** A node accepted an invitation, stood as unfit, and was paused for a ttl. When it thawed it was given a new token, and promoted.

**Cause.** A grant that comes too late to use is renewed by an acquire, which was sent whether or not the node still wanted the shard.

**Fix.** A node that is no longer fit gives the token back instead. To refuse on the server would have stopped programs that acquire what they do not stand for. It costs nothing.

**Test.** The story `unfit_since_its_accept` in `internal/core/holder`.
