# database-passes-for-a-launcher: a database that starts its own `hold` can be left off the fuse

**Open.** The model that fixed [hold-kills-its-parent](bug-hold-kills-its-parent.md) found it by reading. e5991674 has the first of the two cases.

An ancestor of `hold` is left out in silence if its command line has the text of the pids hook, or if it is a shell whose command line has the word `hold` and the hook uses `grep` or `pgrep`. At first any shell was, and a model that tested it made two primaries with a script. If that ancestor is the database, and the hook also names one of its workers, the database is promoted with its main process untied.
It can then lead beside its successor if `hold` and the watchdog both die.

To refuse all such ancestors would stop every `pgrep -f` that runs under a wrapper or a script, which the manual allows. Start `hold` from another process than the database.

**The test.** One case of `TestNoAncestorIsTiedToTheFuse` is expected to fail.
