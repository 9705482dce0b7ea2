# old-restore-takes-a-new-backup: the `restore` of `6f57596e` accepted a later backup, and dropped its bans

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** It restored a backup of version 8 that had a ban, and exited with 0.

**Cause.** The bans and the version were added to the header while the file's format stayed at 5, and that program looks only at the format.

**Fix.** From version 9 the file says format 6. Both are read.

A backup of version 8 must keep format 5, or a cluster in the middle of an upgrade could not go back to `e5991674` with it. We first took that for the end of the matter. But the two old programs differ in
one more thing: `6f57596e` refuses any record of etcd's keyspace. So a backup of version 8 that has bans now begins with the record of an untouched keyspace.

**Tests.** `TestOnlyABackupOfVersion8BeginsAsTheOldestReadersExpect` and `TestTheOldestReadersRefuseABackupThatHasBans` in `internal/storage/backup`.

**Cost.** `e5991674` refuses a backup of version 9 for its format, where it would have named the version. `6f57596e` calls one with bans altered. Files that were written earlier are as they were.
