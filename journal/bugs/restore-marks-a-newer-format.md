# restore-marks-a-newer-format: a restore in the midst of an upgrade closed the way back

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** A backup of version 8 was restored by the next build. The cluster stayed at version 8, but the old build refused that directory.

**Cause.** The directory was marked with the build's version.

**Fix.** It is marked with the backup's. From then on it follows the cluster's, as any other does. It costs nothing.

**Test.** `TestARestoreLeavesTheDirectoryAtTheBackupsVersion`.
