# members-lack-their-urls: etcd's list of members had no client URLs just after a founding

**Fixed.** Found by a run of the end-to-end tests on crowded cores, in which `TestEtcdsGatewaySpeaksAsPatroniExpects` failed. So it could fail the gate by chance, and a Patroni that asked just then was given no server.

**Cause.** A replica learned its door's address from a report that comes with each round of gossip. A founding makes a new replica, which could be elected before the next report.

**Fix.** The host gives each replica the address before it runs.

**Test.** That one, in `verify/e2e`. Without the fix it fails only now and then.

**Cost.** None was found.
