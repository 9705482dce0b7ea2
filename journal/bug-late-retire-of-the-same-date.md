# late-retire-of-the-same-date: a delayed retirement undoes a `--keep-metadata` that follows it at once

**Open.** It is what remains of [a bug](bug-late-retire-undoes-keep-metadata.md) that a model found in testing `671975ec`. In each case the keys go that the first command was told to delete, though the second has said that it kept them.

| case | cause |
|---|---|
| Nothing is written between the starts of the two commands | Both read the same revision, and a date is all that tells one command's calls from another's. `--force` sends just these two requests, and must succeed. The model's script with no write in between still shows this on an idle cluster |
| The deletion reaches the leader while the `--keep-metadata` is in the log, and not yet applied | The leader judges by what it has applied. This case is from reading the code, and has no test |

**Not tried.** For the first, a field in which `--force` says that a deletion will follow; commands of earlier builds would not send it. Or `--keep-metadata` could repeat its request with its date plus one, which would cure it for the command alone. For the second, judging in the log, which needs the dates stored.

**Test.** `TestALateRetirementUndoesNoKeepingOfItsOwnDate` in `verify/sim/world` is expected to fail.
