# reload-verifies-nothing: one wrong line stopped its shard at once, or every shard at the next start

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** A wrong password was taken up at SIGHUP, and each primary in turn was demoted. A shard outside the certificate's prefixes was accepted too, and at the next restart every `hold` exited. If that shard was a Redis in use, it was demoted first.

**Cause.** The inspection dropped a refused login, and never looked at the certificate. The start stood for all shards in one call, and ended if any database was unsuitable.

**The fix.** A reload is refused if a running database refuses its login, or the certificate does not cover a shard. The start leaves out or declines only the shards that have a mistake, and fails if that is all of them. A new quorum has each database examined again.

**Tests.** `TestAcceptanceAReloadDoesNotTakeUpAWrongPassword` and `TestAShardOutsideTheCertificateCostsOnlyItself` in `verify/e2e`.
