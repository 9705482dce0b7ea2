# backups-need-a-key: a backup is neither encrypted nor signed by default

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Take a backup with no `--backup-key`. Whoever has the file can read every value, and can forge one that `restore` takes. With a key, an old backup still passes in a newer one's place.

**Cause.** [A key is optional](../serving/backup-keys.md), since a lost key loses the backup.

**A cure to try.** Require a key or an explicit refusal of one, as for TLS.

**Test.** `TestADefaultBackupShowsNoValue` in `verify/e2e` is expected to fail.
