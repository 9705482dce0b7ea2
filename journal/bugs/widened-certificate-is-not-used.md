# widened-certificate-is-not-used: a node's old sessions were refused its new shards, and could end it

**Fixed.** Found by a model tester on 699a9561, as one case of changed-credentials-are-not-used.

**How it showed.** A node got a certificate with one more prefix, and was still refused a shard under it. Once it had stood for that shard by a new session, a heartbeat by its old spare was told `STALE_INCARNATION`, and every primary was demoted.

**Cause.** A session keeps the certificate that it began with, so one node spoke with two sets of rights.

**Fix.** `FORBIDDEN` and `STALE_INCARNATION` are believed only from a session that has shown the present certificate. Otherwise the session ends, and its calls go by another, as after `UNAUTHENTICATED`.

**Not chosen: opening every session again at each renewal.** That needs a look at the disk every second, and costs a fleet its handshakes for nothing.

**Cost.** One handshake, at the first such refusal on each old session.

**Test.** `TestOnlyARefusalOfThePresentCertificateIsBelieved` in `client`.
