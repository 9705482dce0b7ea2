# prune-deletes-the-newest-after-a-loss: after a loss of history, `backup --keep` kept only one new backup

**Fixed.** Found by a model that tested the fixes to e5991674.

**How it showed.** With `--keep 3`, three backups were taken, the volumes were put back, and five more were taken. The second, the third and the last were left.

**Cause.** Pruning [goes by revision](prune-keeps-the-future.md), and a loss takes that back.

**Fix.** A backup that is ahead of the one just written is left, with a warning, and is not counted. To keep the newest by date as well would keep more than was asked for whenever a clock had been wrong.

That left half of the bug. Once the cluster's revision had passed theirs they counted again, and took the places of newer backups. So the run that finds one ahead now notes it in the folder's `tenure-CLUSTER-lost`.
From then on it counts as just older than that run's backup. A lost one that no run finds ahead needs no note, since its revision already puts it before every later backup of the series.

| other ways | why not |
|---|---|
| Rename the file | Whatever copies the folder away, or has been told the name, would lose it |
| Put a stamp in each backup, and ask the cluster whether it has that history | Backups that exist have none |
| Take a later date with a lower revision for a loss | A wrong clock looks the same |

**Test.** `TestPruningKeepsTheNewestBackupsAfterALossOfHistory` in `verify/e2e`.

**Cost.** The folder holds up to twice as many until the cluster has passed them, and one small file until they are gone. If that file is damaged, the command takes its backup, deletes nothing, and fails.
