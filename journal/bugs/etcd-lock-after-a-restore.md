# etcd-lock-after-a-restore: a restore gave a lock to a second holder, and an import lowered revisions

**Fixed.** Found by a model that read the pages of e5991674, which admitted both.

A lease of etcd's API that was granted after the backup was gone at once, while its holder could work on for a ttl. An import gave keys revisions below etcd's, so fencing tokens could repeat.

**The cause.** The embargo of a restored cluster covered only shards, and nothing could raise the keyspace's revision but a restore.

**The fix.** During the embargo the leader refuses whatever could tell a caller that it holds a lock: grants, keep-alives, puts on a lease and conditional puts. It ends no lease until then.
To refuse only grants was the first idea. But the backup may name a holder that has since given way and kept its lease, as Patroni does at a switchover, and a read and a keep-alive would make it lead again.

The wait is 60 s. etcd's ttls have no bound, and a backup cannot show those that were granted after it, so no wait covers them all. The longest ttl in the backup would be no bound either, and one key of a day would close the port for a day.
For longer leases the operator waits out the excess.

An import first has the revision raised to its source's, by a new command of version 9. The window and the feed go on across the gap. To empty the window was simpler, but one team's import would have ended every team's watches.
The revision is never raised past the wall clock in microseconds, from which a later restore counts.

**The test.** `TestARestoredClusterGivesNobodyEtcdsLocksUntilTheOldLeasesHaveEnded` and `TestAnImportRepeatsNoRevisionAndDisturbsNoWatch`, in `verify/e2e`. With `-embargo` the first waits for the end.

**The cost.** After a restore Patroni has no primary for 60 s, and a dead holder's lock lasts a ttl more. An import into a cluster at version 8 fails if etcd's revision is the higher.
