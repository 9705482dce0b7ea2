# pg-replay-outlasts-the-promotion: a standby with a minute of WAL to replay was killed, and the shard then waited for good

**Fixed.** A model tester found it. Reading positions from [the files](../databases/postgres-files.md) had caused it.

**How it showed.** The primary was lost while both standbys were far behind in replay. The winner was killed after `--promote-time`. It had then restarted, so the quorum waited for the dead primary.

**The cause.** A reading used to wait for the replay. That wait had moved into the promotion, which cannot be taken back once it has been requested.

**The fix.** A promotion waits for the replay before it changes anything. After three quarters of its time it fails, and leaves the standby running for the next grant.

**The cost.** One query in each promotion. Each such failure counts against the node.

**The test.** `TestAcceptanceAStandbyThatIsSlowToReplayIsNotKilledInItsPromotion`.
