# one-node-stops-grants: one node's false stamp stops grants

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** A node sends a stamp of a history that the cluster never had. It is barred, and no shard within its certificate's prefixes is granted until `cluster accept-loss`. With `--all-shards` that is every shard.

**Cause.** The servers cannot tell a false stamp from proof that they have lost history, and [the safe reading](lost-history-goes-unseen.md) is the second.

**A cure to try.** Sign stamps with a key that only servers have. Until then, give certificates narrow prefixes.

**Test.** `TestAFalseStampStopsNoOtherNodesGrant` in `verify/sim/world` is expected to fail.
