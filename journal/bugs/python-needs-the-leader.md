# python-needs-the-leader: a node without a session needed a way to the leader itself

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** Nodes were cut off from the leader alone. A Go node kept its lease, and a Python node's shard stayed unled.

**Cause.** A follower relayed only a session's calls.

**Fix.** With `tenure-any-server` it relays a node's unary calls too. It gives them a session number that no session has, and so the leader keeps the node's notices for its next heartbeat.

| other ways | why not |
|---|---|
| Sessions in Python | they need protobuf, and other JSON callers would gain nothing |
| Relay only heartbeats | the node would be live and unable to bid, so its shards would wait for it |
| Relay without the header | callers that follow redirects to find the leader would stop finding it |

**Cost.** One more hop for most Python nodes. It waits for version 9, since an older leader would send the notices nowhere. Until then the package tries each server in turn.

**Tests.** The story `followers_relay_unary_calls`, with the planted bug `relayed-unary-call-has-a-session`; `TestAUnaryCallIsRelayedOnlyFromVersion9`; and `TestAPythonNodeJoinsAndLeadsWithNoWayToTheLeader`.
