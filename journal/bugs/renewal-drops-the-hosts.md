# renewal-drops-the-hosts: the runbook's renewal of a certificate locked every JSON caller out

**Fixed.** A renewed server certificate keeps its hosts. Found by a reviewer of `e249da6`.

**How it showed.** After `tenure certs issue server NAME`, curl, browsers and JSON nodes failed within a second, while the status was green.

**The cause.** The first certificate had been made with `--hosts`, the runbook left that out, and nothing remembered it. Tenure's own programs ignore hosts.

**The fix.** Without `--hosts`, a server's certificate takes those of the one that it replaces, or else of the shared one that `certs init` made. Only correcting the page would have left the trap for every script already written from it.

**The test** is `TestARenewedServerCertificateKeepsItsHosts`. **It cost** nothing, but that a certificate for loopback alone now needs `--hosts localhost` once there have been others.
