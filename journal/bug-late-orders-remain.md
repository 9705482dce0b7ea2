# late-orders-remain: a delayed order can still undo a later one of another kind

**Open.** Found by a model that tested [the dates of orders](bug-late-undo-revives-a-retired-shard.md). e5991674 has each case too. The causes were read, and not proved.

| the late order | what it undoes | cause |
|---|---|---|
| a move | It makes a laggard the heir of a lease that has since been revoked | A revocation does not outdate moves |
| a move by a command that is still running | It promotes a laggard through a pause | `Conn.Invoke` takes `TOO_OLD`, reads a new date and sends it again |
| a retirement | It deletes keys that a later holder wrote | It is compared only with undos |
| a drain or a rebalance | Later moves | Each is compared only with its own kind |
| a pause, a reshape or a transfer | A resume or a cancel that found nothing, or a transfer to the sitting leader | Those renew no date |

**Test.** `TestALateDrainUndoesNoNewerMove` in `internal/core/state` shows the drain, and is expected to fail.
