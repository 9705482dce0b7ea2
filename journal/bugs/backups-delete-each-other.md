# backups-delete-each-other: two runs of `backup --keep 1` at once left no backup

**Fixed.** Found by reading, and shown with real commands.

The lock on the unfinished file ended when that got its name. A run that was held up between then and its pruning let a second write a file and delete the first's.
It then deleted the second's, and counted its own, which was gone. Both reported success.

A run now holds a lock on the cluster's series until it has pruned, and a second is refused. To check that one's own file is still there would only have narrowed the race.

The test is `TestTwoScheduledBackupsAtOnceLeaveOne`.
