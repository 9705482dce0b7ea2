# two-builds-empty-a-backup: overlapping backups by two builds left an empty file

**Fixed.** Found by a model that tested [the cure of a killed backup](killed-backup-stops-the-timer.md), which had brought it in. No release had it.

**How it showed.** A backup by e5991674 was under way. The new build began one to the same path, and was killed. The first then exited with 0, and the file had no bytes.

**Cause.** The cure had moved the lock to a file of its own, and removed any unfinished backup. The older program locks only the unfinished one, and renamed whatever had that name.

**Fix.** The unfinished file is locked again. It is removed unseen only if it is another user's, and cannot be opened.

**Test.** `TestOverlappingWritersLeaveOneWholeFile` in `internal/cli`.

**Cost.** None was found. Two builds that overlap under two users are still not kept apart.
