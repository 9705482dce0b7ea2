# prune-deletes-the-newest-after-a-loss: after a loss of history, `backup --keep` kept only one new backup

**Partly fixed.** Found by a model that tested the fixes to e5991674.

**How it showed.** With `--keep 3`, three backups were taken, the volumes were put back, and five more were taken. The second, the third and the last were left.

**Cause.** Pruning [goes by revision](bug-prune-keeps-the-future.md), and a loss takes that back.

**Fix.** A backup that is ahead of the one just written is left, with a warning, and is not counted. To keep the newest by date as well would keep more than was asked for whenever a clock had been wrong.

**Test.** `TestPruningKeepsTheNewestBackupsAfterALossOfHistory` in `verify/e2e`.

**Cost.** The folder holds up to twice as many meanwhile. When the cluster's revision passes theirs they count again, and for one turn of the series take the places of newer backups.
