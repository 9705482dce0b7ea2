# large-shard-outlasts-the-retire-check: a very large shard is never retired within the timeout

**Fixed.** Found by a model that tested `73d4836b`. It came with `90974bec`.

**How it shows.** With 1,200 MiB of metadata and `--timeout 400ms`, `tenure lease retire` gave up in 6 tries of 6, and said to check that the servers are running. `6091f358` retired the shard with that timeout. With the default of 5 s it takes 3.3 s.

**Cause.** `checkRetire` reads every key and value within one request, and each retry starts again. That took about 1 s here, so the default would be reached at about 6 GiB. No shard so large was tried.

**Fix.** The scan is gone: [the leader remembers when the shard was last held](late-orders-remain.md#a-shard-that-has-left-the-table). The case of 1,200 MiB was not run again.

**Test.** `TestTheCheckOfARetirementTakesOneReadHoweverLargeTheShard` in `internal/core/state`.
