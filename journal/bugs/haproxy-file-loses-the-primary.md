# haproxy-file-loses-the-primary: the shipped HAProxy file closed a sound primary's connections, and missed a new address

**Fixed.** A model tester found it on the real programs.

**How it showed.** A loss of packets for 0.4 s closed every connection to a sound primary. A machine that was replaced under its name was never reached, since names were looked up once.

**The fix.** A server is down after twenty failed checks, 5 ms apart, and not after two. An answer of 503 comes at once and a lost check takes 100 ms, so a demotion shows in about 0.1 s and a silence in 2 s. Names are followed in DNS, and the last address is kept while that fails.

HAProxy's resolver reads neither `/etc/hosts` nor the search domains, and in the end disables a server that it cannot resolve. So each machine is listed again as a backup, at the address that it had at the start.

**Cost.** Twice as many checks. Connections to a demoted primary are closed about 80 ms later, and twenty round trips later on a long link.

**Test.** `TestAcceptanceHAProxyKeepsWritersFromStandbysAcrossAReload` in `verify/e2e` has a primary that fails eight checks in a row. The change of address was tried only by the tester's script, which needs a name server.
