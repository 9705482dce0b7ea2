# database-passes-for-a-launcher: a database that starts its own `hold` could be left off the fuse

**Fixed.** The model that fixed [hold-kills-its-parent](hold-kills-its-parent.md) found it by reading. e5991674 has the first of the two cases.

**How it showed.** A process was left out in silence if its command line had the text of the pids hook, or if it was an ancestor and a shell, with the word `hold` there, and the hook used `grep` or `pgrep`.
If that was the database, and the hook also named one of its workers, it was promoted with its main process untied. It could then lead beside its successor if `hold` and the watchdog both died.
The first case needed no ancestry, so the manual's own advice, `(tenure hold ... &)`, did not help a database that was given that command as an argument.

**The cause.** A command line says why a search may have found a process. It does not say that the process is no database.

**The fix** (`bystanders.go`). That must now be seen too. Either the program is ours or a wrapper such as `sudo`, which can be no database. Or it is a shell that the kernel shows to be asleep in a wait for its children, the last of which is `hold`.
A script that serves is running, reading, or waiting for a later command. This is looked at before and after the promotion, and twice a second from then on. Any other ancestor is refused, and any other process is tied.

| what else was considered | why not |
|---|---|
| refuse every ancestor | it stops every `pgrep -f` under `sudo` or `sh -c`, which the manual allowed |
| kill such an ancestor only if the watchdog dies too | no ancestor may be killed |
| have the fuse send it SIGSTOP | a frozen launcher never restarts `hold`, and nothing notices |
| let a shell wait for any child that is tied | it was built. A script that forks for each request would pass |

**The tests.** Three cases of `TestNoAncestorIsTiedToTheFuse` failed without the fix, as did `TestASearchOfCommandLinesNamesOnlyTheDatabase`. The latter's launcher was a shell that read its input, which is just what a database may be. It is now a `timeout`, and that shell must be tied.

**The cost.** Nothing is promoted if the search also finds [a launcher that may be serving](hold-refuses-documented-launchers.md). The log says to narrow it. At first a launcher that was tied could also [pass for the database](launcher-passes-for-the-database.md).
What a waiting shell does once `hold` has died is not covered, as with any supervisor that starts a database again.
