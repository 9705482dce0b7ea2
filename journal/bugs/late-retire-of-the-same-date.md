# late-retire-of-the-same-date: a delayed retirement undoes a `--keep-metadata` that follows it at once

**Fixed.** It was what remained of [a bug](late-retire-undoes-keep-metadata.md) that a model found in testing `671975ec`. In each case the keys go that the first command was told to delete, though the second has said that it kept them.

| case | cause |
|---|---|
| Nothing is written between the starts of the two commands | Both read the same revision, and a date is all that tells one command's calls from another's. `--force` sends just these two requests, and must succeed. The model's script with no write in between still shows this on an idle cluster |
| The deletion reaches the leader while the `--keep-metadata` is in the log, and not yet applied | The leader judges by what it has applied. This case was found by reading the code |

**Fix.** The first step of `--force` now says that a deletion follows (`before_deleting`, of version 10). Every other `keep_metadata` outdates each deletion that is dated before it was applied.
The leader holds a deletion back while a keeping of the same shard is on its way to the log. It also refuses a deletion with no date, or with one that the cluster has not reached, which stopped no late copy.

| option | why not |
|---|---|
| Store when the metadata was last kept, and judge in the log | It was the plan, and is not needed. The revision of each retirement is stored already, and a leader that does not know which kind it was takes it for a keeping. So no record changes, and a plain `retire` is safe at version 9 |
| `--force` dates its deletion by the answer to its first step | A delayed first step would then overtake a `--keep-metadata`, and delete what that had kept |
| The leader strips the new field, and remembers it alone | `--force` would work at version 9, but any election in the minute for which it waits would end it |
| Require a date of `resume`, an undone drain or an unban too | A late one undoes an order, which can be given again. No data is lost, and scripts that follow the manual would break |

**Cost.** `--force` is refused until the cluster is at version 10. That of an older command ends the grants, and is then `TOO_OLD` before it has revoked anything.

**Tests.** `retire_test.go` in `verify/sim/world`. The simulator's specification now requires these refusals: a deletion that commits with no date, or after a keeping, breaks a promise.
