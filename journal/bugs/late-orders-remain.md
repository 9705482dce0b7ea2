# late-orders-remain: a delayed order can still undo a later one of another kind

**Fixed.** Found by a model that tested [the dates of orders](late-undo-revives-a-retired-shard.md). e5991674 has each case too.

| the late order | what it undoes | cause |
|---|---|---|
| a move | It makes a laggard the heir of a lease that has since been revoked | A revocation does not outdate moves |
| a move by a command that is still running | It promotes a laggard through a pause | `Conn.Invoke` takes `TOO_OLD`, reads a new date and sends it again |
| a retirement | It deletes keys that a later holder wrote | It is compared only with undos |
| a drain or a rebalance | Later moves | Each is compared only with its own kind |
| a pause, a reshape or a transfer | A resume or a cancel that found nothing, or a transfer to the sitting leader | Those renew no date |

**Fix.** A revocation outdates moves, and no longer turns one that was made earlier into the acceptance of a loss. A move outdates drains of its node, and rebalancing. A resume that finds nothing outdates pauses.
A retirement that deletes is outdated by whatever outdates a move of the shard. `Conn` gives no new date to that, nor to a move that does not say whether it accepts a loss.

**Cost.** A retirement fails if one of its shards loses a lease while the command runs, and must be run again.

**Test.** `dates_test.go` in `internal/core/state`.

Reshapes and transfers have [a page of their own](late-reshape-or-transfer.md).

## A shard that has left the table

A shard with no holder and no candidate is not in the table, so the log has no date for it. Every server now remembers when the last 65,536 or more of those were last held.
The leader keeps a dated retirement that deletes out of the log if one of its shards is held, or has been since. No entry or record has changed, and it works at version 8 too.

| other ways | why not |
|---|---|
| Read every key's revision first | Built, and removed. It missed a whole lease between the check and the entry, and [outlasted the timeout](large-shard-outlasts-the-retire-check.md) |
| One date for all such shards | It would refuse every retirement in a fleet that acquires and releases all the time |
| Store the dates, and judge in the log | Servers that had applied the same entries with an earlier build would lack them, and judge differently |
| Check each page as it is deleted | Earlier pages would be gone by then |

**Cost.** A leader that loaded its state after the date, or has forgotten a name that left after it, refuses a retirement that may be harmless: run the command again. Each server keeps up to 131,072 names.
A held or outdated shard gives the reason even if a mistyped name comes before it. Shards that are retired already have [a page of their own](late-retire-undoes-keep-metadata.md).

**Tests.** `retire_test.go` in `verify/sim/world` replaces three tests in `internal/core/state`, which has no leader. The simulator now fails any dated retirement that takes effect over a newer key.
It does not know when a leader loaded its state, so it allows `TOO_OLD` for any past date; `TestLeasesOfOtherShardsOutdateNoRetirement` covers that.
