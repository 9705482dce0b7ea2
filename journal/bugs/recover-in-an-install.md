# recover-in-an-install: `recover` called a sound log damaged

**Fixed.** Found by a model that tested the fixes to e5991674.

**How it showed.** A voter was killed while it installed a snapshot. `recover` wrote a whole file, but said that the log was damaged.

**Cause.** It rightly took the incoming state, and then looked for that state's last entry in a log which the install had yet to reset.

**Fix.** A log that opens, and lacks an incoming state's entry, is not judged.

**Test.** `TestALogThatAnUnfinishedInstallHasOvertakenIsNotCalledDamaged` in `internal/storage/backup`.

**Cost.** None that we know of.
