# python-behind-one-address: a Python node behind a forwarded port was passed over

**Fixed.** Found by a model that tested `6091f358`; `e5991674` did not have it. A node reached five servers only by the address that it was given, and the members' own dropped its packets.
With a ttl of 1 s it counted as silent, and a standby at position 5 was promoted in place of it, at 1,000,000.

**Cause.** Members came before all other addresses, so that [replaced ones cost nothing](python-waits-at-silent-servers.md). So every call waited at each member before it went to the address that had answered the last.

**Fix.** A given address that has answered, and has never been a member's under any name, comes before the members whose last call failed or was overtaken.

| Option, not built | Why not |
|---|---|
| The last to answer comes first | a node stays with a server that has been removed |
| Any given address comes before a member that has failed | after a swap of seven servers, seven silent addresses come before one that was slow once |

**What it costs.** A call still tries each silent member once when the node starts, and when the forwarded port has just failed it. A node that reaches both may stay with the forwarded port until that fails.

**Beside it.** If one address of a name refused the certificate while the others were down, the constructor raised `UNAUTHENTICATED`. The same model read that. Now every address must refuse it.

**Tests.** `it_has_only_a_forwarded_port` and `a_stranger_has_one_address_of_a_name_in_an_outage` in `verify/e2e/testdata/python_servers.py`. No story there had had an address that serves and is no member's.
