# backups-in-the-clear: whoever has a backup can read it, or make another

**Open.** A backup has every team's values as they are stored. Its checksums catch damage, and anybody can compute them.

**Not tried.** A cure needs a key that outlives the cluster, and a way to give it to `restore`. Until then, encrypt the file where it is kept.

**Test.** `TestABackupShowsNoValueToWhoeverHasTheFile` in `internal/storage/backup` is expected to fail. It does not try a forgery.
