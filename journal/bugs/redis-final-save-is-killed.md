# redis-final-save-is-killed: a Redis that was saving its only copy was taken for hung, and killed

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** SIGTERM makes Redis save in the foreground, and it answers nobody meanwhile. With snapshots alone and no current standby, `hold` killed it, and everything since the last snapshot was gone.

**Cause.** A demotion that is late ends in a kill, and nothing told a save from a hang.

**The fix.** Before any demotion, a reign keeps its lease for as long as the driver sees a save get on. Redis's driver goes by the temporary file's time, and by `shutdown_in_milliseconds` while the server waits for its standbys before the save.
That covers a `hold` that gets SIGTERM at the same moment, as at a shutdown. A server with an append-only file is not waited for, since killing it loses nothing.

**Rejected.** To wait only while no other replica is current needs the standbys' positions, which the primary cannot give while it saves. `/proc/PID/cwd` would have found the file with no setting, but another user namespace hides it, as under Debian's unit.

**The cost.** Such a shard fails over only when the save has ended. If the lease lapses meanwhile, the server is still killed, since it might take writes afterwards.

**Tests.** `TestAServerThatSavesItsOnlyCopyIsSeenToDoSo` in `internal/database/redis`, and `TestAcceptanceAPrimaryThatSavesIsNotKilled` in `verify/e2e`.
