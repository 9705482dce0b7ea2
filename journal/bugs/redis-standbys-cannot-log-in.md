# redis-standbys-cannot-log-in: under TLS or dual channels, no Redis standby ever followed

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** With `tls-replication` and no quorum, a standby asked for its login in plain text. Valkey's `dual-channel-replication-enabled` needs `SYNC`, which the logins lacked.

**The fix.** The driver speaks to the holder as its server would, with the certificates that the server's settings name. The logins have `SYNC`.

**What it leaves.** A key that has a password cannot be read, so such a standby follows only under a quorum, where the primary makes its login.

**Test.** `TestAStandbyGetsItsLoginOverTLS` in `internal/database/redis`.
