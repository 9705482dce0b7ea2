# one-name-no-start: a name with several addresses counted as one server

**Fixed.** A model that tested e5991674 found it.

**How it showed.** `hold --servers NAME` did not lead in 30 s if the name's first address was a frozen server or a spare, though the other two served.

**The cause.** A dial keeps the first address that accepts the connection, and every dial begins with the same one. For the same reason a node with no id heard only one of the name's servers say which cluster was meant.

**The fix.** Each address of such a name is a place to look, beside the name itself (`Cluster.behind`). That holds for a node, a `Conn`, the poll for the cluster's id, a name that a source of discovery gives, and the survey of `cluster status` and `accept-risk`.
A name that the configuration lists is still one server. The addresses come from the dials' own look-ups, so there are no more queries than before.

| what else was considered | why not |
|---|---|
| begin each dial at the next address | a frozen server keeps a handshake for 8 s, and a command has 2 s. And the poll would still hear one server |
| replace the name by its addresses at the start | `Dial` would wait for a name server, and a record that changes would not be followed |

**The test** is `TestANameWithSeveralAddressesIsSeveralServers`.

**The cost.** A frozen first address delays a start by about a second. A `Cluster.Dialer` is given names as they are, and so gains nothing. Nor does a `Cluster.TLS` that verifies host names, unless it sets `ServerName`.
