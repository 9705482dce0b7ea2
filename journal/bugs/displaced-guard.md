# displaced-guard: a Guard whose directory had been replaced lowered another's token

**Fixed.** A tester who had not written the code suspected it, and a test confirmed it.

**How it showed.** A shard's directory is renamed or removed while its `Guard` is open, and another takes its place, as when a replica is rebuilt. The new directory's Guard saves token 9. A request with token 7 reaches the old Guard, which admits it and
writes 7 over the 9. After a restart token 8 is admitted too. And a process that opened the renamed directory was given the old Guard, which went on saving where the data no longer was.

**Cause.** The lock belongs to a file, and the token was saved to a path.

**Fix.** The token is saved through the directory that has the lock (`tokenFile`). Before and after, the path must still lead to both, or the token is refused. A Guard is given out again only under a name that it saves to.
A second tester switched a symbolic link to the directory, which had been resolved only once. Each path that the Guard was opened by is now followed afresh (`TestAGuardTakesNoTokenOnceALinkThatItWasOpenedByLeadsElsewhere`).
A third opened `../token` from a directory that was a link. The `..` was taken off as text, so the token was kept apart from the data, and a lower one was honoured later. It now leads where the kernel would go, and afresh each time, which a fourth found that it did not at first (`TestAGuardsPathLeadsWhereTheKernelWouldGo`).

**Tests.** `TestAGuardThatHasBeenDisplacedLowersNoToken` and `TestAGuardIsNotGivenOutUnderANameThatItDoesNotSaveTo` in `client`, and the planted bug `displaced-guard-saves`.

**Cost.** A second descriptor for each Guard. One that has been displaced must be closed and opened again.

**What it cannot do.** Writes under the token that is saved already are not held up by a look at the disk. And a token's file that is deleted while no Guard is open looks like that of a new shard.

**A wrong guess.** To follow the directory, and refuse nothing. A program that writes its data by path would then have its token in one directory and its rows in another.
