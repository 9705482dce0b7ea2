# silence-counts-as-late: a node that had recovered from two short outages was revoked

**Fixed.** A gap in a late node's heartbeats counts towards its 3 s only until the node would be taken for silent, which is a second by default. Found by a reviewer of `e249da6`.

A node's cable failed twice, with under a second between. The last that the leader had heard was `late`, and the 3 s ran on through the second outage, so the first heartbeat after it
had the lease revoked. To start the count again after a silence would spare a node that hears nothing and whose heartbeats come in bursts, so the time is added up instead.

The story `late_after_silence` shows it. Such a node is revoked a little later than before.

A second of any silence counts, however short the node's interval. One whose answers are late sends heartbeats only a round trip apart, and was revoked 1.5 s too late without that.
