# download-is-never-deleted: part of a snapshot stayed on disk

**Fixed.** Found by a model that tested e5991674.

**How it showed.** A voter was killed during a download, and caught up from the log of another leader. The 40 MiB that had arrived stayed, and came out of its room for puts.

**Cause.** Only an install, or the next download, deleted it.

**Fix.** A server that is ready calls off any download, and deletes the directory. To delete it at each start would be simpler, but a download of gigabytes could then never be resumed.

**Test.** `TestAServerThatIsReadyDeletesWhatIsLeftOfADownload` in `internal/server`.

**Cost.** None that we know of.
