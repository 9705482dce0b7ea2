# health-port-is-open: the shipped health port answers anybody

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Install the shipped unit, and ask port 8008 from any other machine for `/primary/SHARD`. It answers with no certificate.

**Cause.** `deploy/hold.env` listens on every interface, since proxies must reach the port, and HAProxy's checks have no certificate.

**A cure to try.** Listen only on the node's own address.

**Test.** `TestTheShippedHealthPortIsNotOnEveryInterface` in `verify/e2e` is expected to fail.
