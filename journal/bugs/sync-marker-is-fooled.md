# sync-marker-is-fooled: an old volume can pass for the current one

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Stop a server, and run it where its sync marker does not see it, as in another container. Then roll its volume back to just before that run, while it stays mounted, and start it in the first place. It [votes as if it had lost nothing](old-disk-votes.md). On ZFS, overlayfs or NFS it does so even after [a remount](btrfs-remount-unseen.md).

**Cause.** The disk is exactly as the marker left it. Only a change of mount would show that it has been away, and here the kernel shows none.

**A cure to try.** Distrust the marker on file systems that show no mount, so that each restart there counts as a reboot. Until then, clear the marker's folder after any run that did not use it.

**Test.** `TestASyncMarkerDoesNotVouchForAVolumeThatHasRunElsewhereAndBeenPutBack` in `internal/storage/datadir` is expected to fail.
