# misspelt-shard-leads-beside-its-primary: one typing mistake made two primaries

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** One machine's file said `Orders`. Its standby was promoted at once, beside the primary of `orders`.

**Cause.** A new shard took any epoch up to the revision.

**Fix.** A shard with no record waits if an offer has another shard's live token. The leader remembers that token until the other shard is retired, as it is in a split.

**Cost.** A first choice with epochs above zero is made by name. A new leader does not know a token that has died meanwhile, and replicas that have never been led cannot be told apart.

**Test.** `TestAReplicaOfAnotherShardGetsNoFirstGrant` in `internal/core/placement`.
