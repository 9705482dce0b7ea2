# unusable-certificate-is-reloaded: a bad renewal failed every new connection

**Fixed.** A server's certificate was renewed with one that allowed only client authentication, or had the role `node`. The server took it up, and once connections had been cut the holder lost its lease, though the old certificate was good for a month.

The role was checked only at the start, and use as a server only by peers. Now a start and a reload share one check, which has all that a peer checks: the chain and its dates, both usages, the prefixes, and a key that TLS 1.3 can sign with.
A reload must also keep the role, and a node's name. Otherwise the old files stay in use, and the log says why. Nodes and commands use the same code.

`TestAReplacementThatCouldNotBeUsedIsPassedOver` shows it. One case cannot be told from the files: a whole directory from an authority that the peers do not trust.
