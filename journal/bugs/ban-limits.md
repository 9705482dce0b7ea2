# ban-limits: a ban can be forgotten, or fail to apply

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Ban a certificate after the last backup, and restore: it works again. A banned node is still answered on other nodes' [failsafe ports](../leases/peers.md). The Kubernetes steps give all servers one certificate.

**Cause.** Bans are kept in the replicated state, and only servers read them.

**A cure to try.** Give nodes the list with their heartbeats' answers, and issue a certificate for each pod.

**Test.** `TestABanOutlastsARestoreOfAnOlderBackup` in `verify/e2e` is expected to fail.
