# copies-of-a-registration-differ: two copies of one registration got different answers

**Fixed.** The audit's `repeats-act-once` saw two copies of a `Register` get the same incarnation, with `kept` at 0 in one answer and at 8 in the other.

**Cause.** The incarnation was remembered, but `kept` was counted afresh for each copy. The count changes when the node stands, deregisters or registers again. So a late copy was told of a later incarnation's candidacies, or of its own.

**Harm.** It could cost only time. A node that is told too few names its shards in full. One that is told too many sends a digest, which is checked against what is really kept. If that is refused, it names its shards.
A superseded incarnation can stand for nothing either way.

| option | verdict |
|---|---|
| call `kept` a hint, and have the audit ignore it | a weaker check, and an exception to the rule that a copy gets the first answer |
| tell every copy 0 | the answers still differ, and a node whose first answer was lost would name its shards during a mass return |
| remember the count beside the incarnation | chosen. It costs up to four bytes for each of a node's last 16 registrations |

The node's record changes, so this takes rules 6. A log of earlier rules replays to the same state as before, and copies of its registrations are told 0.

**Test.** `TestEveryCopyOfARegistrationIsToldTheSame` in `internal/core/lease`, which failed before the change.
