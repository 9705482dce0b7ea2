# kubectl-deletes-backups: `kubectl delete -k` deleted the claim that had the backups

**Fixed.** Found by a model that read the pages of `e5991674`, which warned of it.

**How it showed.** It was read, and not run. The usual way to uninstall left the servers' volumes, and deleted the only copies of every backup.

**Cause.** The claim was in the same file as the CronJob, and so among the kustomization's resources.

**Fix.** The claim has a file of its own, which is applied once by itself, like the secrets.

**Other ways.** A finalizer would make the deletion hang. A storage class that retains volumes differs with each provider. `kubectl` has no annotation that spares an object.

**Test.** `TestTheKustomizationNamesNothingThatHoldsData` in `verify/lint`.

**Cost.** One more command to install. Deleting the namespace still deletes everything in it.
