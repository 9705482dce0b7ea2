# watchdog-reads-a-bad-certificate: a watchdog could not release while the certificate was half replaced

**Fixed.** A model that tested the operator's tools found it.

**How it showed.** `tls.crt` was new and `tls.key` old. `hold` led on, and logged nothing. When it was killed, the failover took the whole ttl of 10 s, and not 0.1 s.

**The cause.** The watchdog first read the directory when it needed it, and so had no last good copy. So did the Go client's coroner. And `hold` looked at the files only in a handshake.

**The fix.** `hold` passes the certificates that it has in use down the watchdog's pipe. Both read the directory every 2 s and keep the last whole files, and `hold` logs a bad replacement. A coroner does the same from its start.
To have the watchdog load them as it starts would not do: a standby may be promoted long after the harm. Nor are they in a `Will`, which programs pass around as JSON.

**The tests** are `TestAWatchdogReleasesThoughTheCertificateIsHalfReplaced` and `TestACoronerReleasesThoughTheCertificateIsHalfReplaced`.

**The cost.** Each of those processes reads three small files every 2 s. A coroner that replaces a dead one while the files are bad has no copy until they are mended.
