# if-config-across-a-restore: a number from before a restore matched another configuration after it

**Fixed.** A restored cluster numbers its configurations from a random number of thirteen digits. Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

**How it showed.** A script read configuration 1. The cluster was lost, and restored on other servers. `reshape --if-config=1` then removed one of those, from a configuration that the script had never seen.
The id of a change, as given to a cancellation, is a configuration's number and could match in the same way.

**The cause.** Every cluster counted from 1, and the guard is a bare number. Each command finds its cluster anew, so the id in its header is that of whichever answers.

| option | |
|---|---|
| a flag for the cluster's id | Scripts that pass only the number, as the manual tells them to, would stay wrong |
| count on from the backup's number | The old cluster went on after the backup, and one file may be restored twice |
| the wall clock, as for tokens | Two operators who race to `init` must agree on the first configuration. Raising it later, in the log, would leave a gap, and a moment with number 1 |
| **a digest of the founders' ids** | chosen. The cluster's id is made in the same way, and the ids are random |

Five places knew a first configuration by its number. They now ask `Configuration.First`.

**The tests** are `TestAConfigurationNumberFromBeforeARestoreGuardsAReshape`, with real servers and two restores of one file, and `TestRestoredClustersAreNumberedApart`. The planted bug is `restore-counts-from-one`.

**What it cost.** A field in `Configuration`, and long numbers in a restored cluster's status. They rise within a cluster, and not from one to the next. A cluster that is founded with no backup is nobody's successor, and
begins at 1 as its tokens do.
