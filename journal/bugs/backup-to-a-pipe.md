# backup-to-a-pipe: a backup reported success, and went nowhere

**Fixed.** Found by a model that tested e5991674.

**How it showed.** `tenure backup` to a link like `/dev/stdout` exited with 0 and moved the metric. The pipe got only the summary, and the link became a plain file. A backup through a link to a file left that file stale.

**Cause.** A rename replaces whatever has the name. Four pieces of code wrote files that way: backups, certificates, state files and published lists.

**Fix.** Package `plainfile` follows links, and refuses anything but a plain file or a free name. All four use it. To stream into a pipe was not built: the backup could not be read back, and success would mean less.

**Tests.** `TestOnlyPlainFilesAreReplaced` in `internal/process/plainfile`, and `TestABackupFollowsALinkAndRefusesAPipe` in `verify/e2e`.

**Cost.** None was found.

**Wrong step.** A link to a file that was yet to be made was at first refused. A tester found that a node with such a state file ran on and saved nothing. The target is now made.
