# late-orders-remain: a delayed order can still undo a later one of another kind

**Partly fixed.** Found by a model that tested [the dates of orders](bug-late-undo-revives-a-retired-shard.md). e5991674 has each case too.

| the late order | what it undoes | cause |
|---|---|---|
| a move | It makes a laggard the heir of a lease that has since been revoked | A revocation does not outdate moves |
| a move by a command that is still running | It promotes a laggard through a pause | `Conn.Invoke` takes `TOO_OLD`, reads a new date and sends it again |
| a retirement | It deletes keys that a later holder wrote | It is compared only with undos |
| a drain or a rebalance | Later moves | Each is compared only with its own kind |
| a pause, a reshape or a transfer | A resume or a cancel that found nothing, or a transfer to the sitting leader | Those renew no date |

**Fix.** A revocation outdates moves, and no longer turns one that was made earlier into the acceptance of a loss. A move outdates drains of its node, and rebalancing. A resume that finds nothing outdates pauses.
A retirement that deletes is outdated by whatever outdates a move of the shard, and by a key that is newer than its date. `Conn` gives no new date to that, nor to a move that does not say whether it accepts a loss.

**Cost.** A retirement fails if one of its shards loses a lease while the command runs, and must be run again.

**Test.** `dates_test.go` in `internal/core/state`.

**What is left.** A shard with no holder and no candidate is not in the table, so only its keys date it. A call once read only a page of them. It now reads them all, which costs a second pass over what it deletes, and a third in `tenure lease retire` (`TestALateRetirementFindsALaterWriteBehindManyOthers` in `verify/e2e`).
A whole lease that falls between that check and the entry is still missed, and `TestARetirementSparesAShardThatIsUsedAndLeftAfterItsCheck` is expected to fail. One date for all such shards would refuse every retirement in a fleet that acquires and releases all the time.
Reshapes and transfers are [fixed](bug-late-reshape-or-transfer.md).

The check of every key's date at first came after the check of every name, which changed the reason that a request with both faults is given. The simulator found that, in seed 7928 at `21fd8fb1`.
The first shard that is refused gives the reason again: `TestTheFirstShardThatIsRefusedGivesARetirementsReason`.
