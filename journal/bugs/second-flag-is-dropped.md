# second-flag-is-dropped: three commands succeeded though they had dropped a part of what was typed

**Fixed.** Found by typing the commands of version 10 as a person might.

| what was typed | what happened | now |
|---|---|---|
| `node can-stop --zone a --zone b`, or the same with `node drain` | Only the last zone counted. The command succeeded though stopping both would have stopped a shard | refused |
| `lease policy P --never-zone a,b` | That was one zone, so nothing was forbidden. There was a warning, but the table prints two zones in just that way | refused, unless a node has such a zone |
| `cluster accept-loss --leases-ended --had-sponsors` | Grants began at once, though the second flag promises a wait. An old holder may still have been leading on promises | refused |

The help of `--leases-ended` also asked only that the lost history had been stopped for a ttl. A holder with sponsors leads for longer, so that word could be true and still make two holders. The help and the manual now say so.

**Tests.** `TestASecondZoneIsRefusedAndNotTakenInPlaceOfTheFirst`, `TestAListOfZonesInOneWordIsRefusedUnlessItIsAZone` and `TestTheWaitForOldNodesIsNotDroppedInSilenceBesideTheWordThatLeasesHaveEnded` in `internal/cli`.
