# old-restore-takes-a-new-backup: the `restore` of `6f57596e` accepted a later backup, and dropped its bans

**Fixed from version 9.** Found by a model that tested `e5991674`.

**How it showed.** It restored a backup of version 8 that had a ban, and exited with 0.

**Cause.** The bans and the version were added to the header while the file's format stayed at 5, and that program looks only at the format.

**Fix.** From version 9 the file says format 6. Both are read.

**Test.** `TestOnlyABackupOfVersion8BeginsAsTheOldestReadersExpect` in `internal/storage/backup`.

**Cost.** `e5991674` refuses a backup of version 9 for its format, where it would have named the version.

**What is left.** A backup of version 8 must keep format 5, or a cluster in the middle of an upgrade could not go back to `e5991674` with it. No test here can show that, since the fault is in the old program.
