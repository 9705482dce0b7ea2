# hold-kills-its-parent: the fuse killed the shell that had started `hold`

**Fixed.** A model that tested e5991674 found it.

**How it showed.** One shell started a database and `hold`, with `pgrep -f` in `TENURE_PIDS`. When `hold` was killed, the kernel killed the shell too, in 3 of 3 runs.

**The cause.** [A bystander](pids-names-a-bystander.md) was known only by the hook's text in its command line, which a variable, a configuration file or other quoting hides.

**The fix.** Ancestors are found from `/proc`, and none is ever tied to the fuse. One that is a shell, `sudo` or a like launcher with `hold` in its command line, and was found by `grep` or `pgrep`, or that has the hook there, is left out, as is any other `tenure hold`. If the hook names any other ancestor, nothing is promoted, and the log says why.

| what else was considered | why not |
|---|---|
| leave out every ancestor | a database can start its own `hold`. If the hook named its workers too, it would be promoted with its main process untied |
| leave out one that has the word `hold` in its command line | it was built. A model that tested it made two primaries, with a database that starts its sidecar from an argument |
| kill an ancestor that may be the database | the manual promises that no ancestor is killed |

**The test** is `TestNoAncestorIsTiedToTheFuse`.

**The cost.** A database that is itself the parent of `hold` is no longer promoted with `--pids`. At first it could [pass for a launcher](database-passes-for-a-launcher.md), and that page has the present rule. Nor is one whose `pgrep` also finds the script that started `hold`, which cannot be told from a database that is a script.
