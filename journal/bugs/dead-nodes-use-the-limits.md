# dead-nodes-use-the-limits: dead candidates, one node's candidacies or dead names shut others out for good

**Fixed.** One node has only a share of the table, and a call that finds no room has dead nodes evicted and is tried again. Found by a reviewer of `e249da6`.

**How it showed.** After 64 candidates of a shard had died, no other could stand for it, and `tenure hold` exited. One node stood for all 4,194,304 shards, and nobody got a new one, even after its death. With 131,072 dead
names nobody could register.

**The cause.** Only a node's own certificate could withdraw its candidacies, and nothing ever removed a name.

**The fix.** The share is that of [costly-command](costly-command.md). For the rest, a leader that sees a call refused for a limit proposes an `Evict`, and tries the call again behind it (`lease/evict.go`).
A node is *dead* if the log suspects it or has ended it, and it has no lease. The longest silent go first, and drained ones last. Every server checks that each is still dead when it applies the command.

- For candidacies or shards, the node's incarnation is ended. It keeps its name, its drain and its registrations.
- For a name, it is forgotten. Tokens and incarnations are revisions, so none is issued again. A late registration must still do nothing (`lease/forgotten.go`): one with a date is refused if that is below
  the last registration of any forgotten node (a late drain likewise), and the last 262,144 request ids of the rest are kept.

| option | |
|---|---|
| let an operator deregister a node | The shard is unled until somebody wakes, and names are not freed |
| forget every dead node after a day | A fleet far from any limit would lose its drains, and its nodes that were cut off would have to register again |
| evict inside the command that needs the room | One stand could withdraw 4,096 nodes' shares, in one command |
| drop only the one candidacy | Nothing would tell a node that was merely cut off, and it would believe for ever that it stood |

**The tests** are in `internal/core/lease/evict_test.go`, and `TestDeadCandidatesMakeRoomForALiveOne` in `internal/core/replica`. In the simulator's crowded runs every dead node is evicted at once, and the spec
checks that none had a lease. Two bugs are planted against them.

**What it cost.** A new command and a new record. At a limit, and only there, a node that is cut off until its leases have ended may come back to `STALE_INCARNATION`, and must start again as a superseded one does. If it was forgotten it
is no longer drained. A call that makes room waits for two more commits, and a search of the nodes.

**A forgotten node's receipts** go with it. No write acts twice for that, and none is answered wrongly: see [the suspicions](../proof/suspicions.md#a-forgotten-nodes-receipts).

**What is left.** Thirty-two live nodes can fill the table between them. The metadata of a shard that nobody holds stays.
