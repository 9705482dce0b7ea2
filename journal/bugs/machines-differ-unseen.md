# machines-differ-unseen: a copied address goes unseen until a failover stops all writes

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** Start three Redis `hold`s under a quorum, and give db-2 the address of db-1. `health --strict` passes, and `can-stop` approves db-1. When db-1 crashes, db-2 wins, nobody can follow it, and it keeps the shard. No write was taken for 40 s. The tester's other case, a shards file that had missed its reload, is reported since candidacies declare their quorums.

**Cause.** An address is checked only for its form, and is first used at a failover.

**A cure to try.** Report two candidates of a shard with one address, and have standbys try each other's.

**Test.** `TestAStandbyWithAnothersAddressIsReported` in `internal/core/placement` is expected to fail.
