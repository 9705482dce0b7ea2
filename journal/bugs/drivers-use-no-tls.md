# drivers-use-no-tls: replication under a driver is not encrypted

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Capture the traffic between a MariaDB standby and its primary. The rows are in the clear, and the standby does not check whom it follows.

**Cause.** The driver's `CHANGE MASTER` asks for no TLS, and its URL has no setting for that.

**A cure to try.** Ask for TLS, and verify the primary, whenever the server has a certificate.

**Test.** It has none yet.
