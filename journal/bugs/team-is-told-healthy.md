# team-is-told-healthy: `tenure health` took the counts that a team may not see for zero

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** With one certificate, `lease list --unled` named a shard, and `health --strict` said `healthy`.

**Cause.** The status leaves out its totals for a certificate with prefixes, and says so. The command did not look at that.

**Fix.** The command then seeks the unled shards under each of its prefixes. A team is also told that history is lost, though not whose nodes are barred.

**Other ways.** A refusal to judge would have left teams with no check of their own.

**Test.** `TestATeamIsToldOfItsOwnUnledShardsAndOfNoOthers` in `verify/e2e`.

**Cost.** One search of the table for each prefix.
