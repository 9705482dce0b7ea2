# python-takes-a-bad-certificate: a botched renewal cost a node its leases at the next election

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** Another node's files were delivered, or a certificate without its key. At the next election the node ended with `FORBIDDEN`, or lapsed.

**Cause.** The folder was loaded for each connection, with no check and nothing to go back to.

**Fix.** New files are on trial until the cluster has served the node under them. If they cannot be loaded, or are refused, it logs why, goes on with the old, and tries again in 30 s.
The Go client checks them itself instead. Python's standard library cannot parse a certificate, and a trial also catches one that is banned or of another authority.

**Cost.** The folder is read every second. As in Go, a certificate that no longer covers the node's shards ends it, since that is how a team's reach is narrowed.

**Tests.** `TestAPythonNodeTakesOnlyARenewalThatWorks` delivers four kinds of bad files, and then good ones.
