# python-client: the page's client lost the cluster in a full swap, and leases to one frozen server

**Fixed.** It asks for the configuration every second, and after a failure tries the other servers in turn. Found by a reviewer of `e249da6`.

It knew only the addresses that it was given, so the first failure after a full swap sent it back to servers that were gone. And it drew the next server at random, the one that had just failed
included: with the leader frozen and a ttl of 5 s, a third of the nodes drew it again, waited another 2 s, and lapsed.

It also names its cluster in each call, since an old address may be another cluster's by now; dates its registration; and draws its request id from `secrets`, which no `random.seed` can repeat.

`TestThePythonClientFollowsAReshapeAndLeavesAServerThatFails` shows it. It cost 25 lines, and a description a second for each node.

**Later.** An answer that was cut short within its headers looked whole, with an empty body. A success then killed the client, and `WRONG_CLUSTER` was taken for final. Only a body that parses now counts.
`TestThePythonClientOutlivesAnAnswerThatIsCutShortAnywhere` in `verify/e2e` cuts three answers at every byte.
