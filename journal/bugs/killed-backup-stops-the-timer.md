# killed-backup-stops-the-timer: what root's killed backup left stopped every later one

**Fixed.** Found by a model that tested e5991674.

**How it showed.** Root took a backup into the timer's folder, and its terminal hung up. Each later backup of the timer's user failed with "permission denied".

**Cause.** A leftover had to be opened to learn that nobody held its lock, and only root could open root's.

**Fix.** The lock is an empty file of its own, and is given to the folder's owner. Its holder removes an unfinished backup without opening it. To give away the backup too would have shown the data to whoever owns the folder.

**Test.** `TestAKilledBackupOfRootsDoesNotShutOutTheFoldersOwner` in `verify/e2e`.

**Cost.** None was found.
