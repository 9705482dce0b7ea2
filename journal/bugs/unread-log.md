# unread-log: a server died when its log's reader did, and one whose reader hung read no new certificate

**Fixed.** Both were found by a tester who had not written the code. No data was lost.

**How they showed.** With `tenure serve 2>&1 | shipper` and the shipper gone, every server died of SIGPIPE at its next line, and so all together at the next election. With the shipper hung, the handshake that noticed a renewed certificate
never ended, and no later renewal was read. When that certificate expired, nobody new could connect.

**Causes.** `tenure hold` withstood SIGPIPE, and `tenure serve` did not. And the certificates were given the log before the queue had been put in front of it, and wrote to it under the lock that each rereading takes.

**Fix.** `serve` withstands the signal, and the certificates' lines are queued too.

**Test.** `TestAServerWhoseLogIsNotReadGoesOnRenewingItsCertificate` in `verify/e2e`. The tester's two cases were run again.

**Cost.** A server whose reader has gone logs nothing until it is restarted. One whose reader has hung may take a second longer to stop.
